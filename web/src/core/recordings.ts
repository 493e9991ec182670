import { decodeBase64 } from "./bytes";
import { CallError } from "./connection";
import type { Call, RecordingInfo } from "./protocol";
import type { Session } from "./session";

const UNAVAILABLE_TEXT = "The recordings cannot be reached right now. Try again shortly.";
const TEXTS_BY_STATUS: Record<number, string> = {
  403: "Only those who were members then, and still are, may hear this.",
  404: "This recording has expired, or was not stored.",
};

/** In base64. A missing frame is null. */
export interface RecordedFrames {
  frames: (string | null)[] | null;
}

export interface RecordingPage {
  recordings: RecordingInfo[];
  /** "0" on the last page. */
  nextToken: string;
  /** Whether some server with recordings of the group did not answer. */
  isPartial: boolean;
}

/** Returns the recordings of group before token that this handset may hear, newest first. "0" is the newest. */
export function listRecordings(session: Session, group: string, token: string): Promise<RecordingPage> {
  return sendRecordingCall(session, { type: "list_recordings", group, token });
}

/** Plays recording from download, which by default is fetched with the entitlement of a member. */
export function replayRecording(
  session: Session,
  recording: RecordingInfo,
  download?: Promise<RecordedFrames>,
): Promise<void> {
  const { group, token } = recording;
  download ??= sendRecordingCall(session, { type: "fetch_recording", group, token });
  const frames = download.then((reply) =>
    (reply.frames ?? []).map((frame) => (frame ? decodeBase64(frame) : null)),
  );
  return session.speaker.replay.start(recording, frames, () => {
    session.pool.broadcast({ type: "replayed", group, token });
    // The rest of an incomplete recording may still be uploaded, so it stays missed.
    if (recording.isComplete) session.reception.catchUp.dismissBursts([recording]);
  });
}

export async function replayLatestRecording(session: Session, group: string): Promise<void> {
  const { recordings, isPartial } = await listRecordings(session, group, "0");
  const latest = recordings.find(
    ({ token }) => BigInt(token) !== session.reception.getReceiver(group).activeBurst?.token,
  );
  if (latest) return replayRecording(session, latest);
  throw new Error(isPartial ? UNAVAILABLE_TEXT : `${group} has no recordings.`);
}

function sendRecordingCall<Result>(session: Session, call: Call): Promise<Result> {
  return session.pool.sendCall<Result>(call, true).catch((error: unknown) => {
    const status = error instanceof CallError ? error.status : undefined;
    throw new Error(TEXTS_BY_STATUS[status ?? 0] ?? UNAVAILABLE_TEXT, { cause: error });
  });
}
