import { decodeBase64 } from "./bytes";
import type { ReplayRefusal } from "./catch_up";
import { CallError } from "./connection";
import type { RecordingInfo } from "./protocol";
import { RejectionError } from "./rejection";
import type { Session } from "./session";

const UNAVAILABLE_TEXT = "The recordings cannot be reached right now. Try again shortly.";
const REFUSALS_BY_STATUS: Record<number, ReplayRefusal> = { 403: "forbidden", 404: "not_found" };

export const REFUSAL_TEXTS: Record<ReplayRefusal, string> = {
  forbidden: "Only those who were members then, and still are, may hear this.",
  not_found: "This recording has expired, or was not stored.",
  undecodable: "This recording has no audio that the page can play.",
};

/** refusal is undefined if a later attempt may succeed. */
class RecordingError extends Error {
  constructor(
    readonly refusal: ReplayRefusal | undefined,
    cause: unknown,
  ) {
    const outageText = cause instanceof RejectionError ? cause.message : UNAVAILABLE_TEXT;
    super(refusal ? REFUSAL_TEXTS[refusal] : outageText, { cause });
  }
}

/** In base64. A missing frame is null. */
export interface RecordedFrames {
  frames: (string | null)[] | null;
}

export interface RecordingPage {
  /** The gateway's wall clock. One of the previous release omits it. */
  listedAt?: string;
  recordings: RecordingInfo[];
  /** "0" on the last page. */
  nextToken: string;
  /** Whether some server with recordings of the group did not answer. */
  isPartial: boolean;
}

/** Returns the recordings of group before token that this handset may hear, newest first. "0" is the newest. */
export function listRecordings(session: Session, group: string, token: string): Promise<RecordingPage> {
  return session.pool
    .sendCall<RecordingPage>({ type: "list_recordings", group, token }, true)
    .catch(throwRecordingError);
}

/** Plays recording from download, which by default is fetched with the entitlement of a member. */
export async function replayRecording(
  session: Session,
  recording: RecordingInfo,
  download?: Promise<RecordedFrames>,
): Promise<void> {
  const { group, token } = recording;
  const { catchUp } = session.reception;
  download ??= session.pool.sendCall({ type: "fetch_recording", group, token }, true);
  let frameCount = 0;
  const frames = download.then((reply) => {
    frameCount = (reply.frames ?? []).filter((frame) => frame !== null).length;
    return (reply.frames ?? []).map((frame) => (frame ? decodeBase64(frame) : null));
  }, throwRecordingError);
  const finishReplay = () => {
    session.reception.reports.reportReplay({ group, token, frameCount });
    // The rest of an incomplete recording may still be uploaded, so it stays missed.
    if (recording.isComplete) catchUp.dismissBursts([recording]);
    else catchUp.markReplay(recording, { refusal: undefined, wasReplayed: true });
  };
  try {
    await session.speaker.replay.start(recording, frames, finishReplay);
  } catch (cause) {
    const error = cause instanceof RecordingError ? cause : new RecordingError("undecodable", cause);
    if (error.refusal) catchUp.markReplay(recording, { refusal: error.refusal });
    throw error;
  }
}

/** Plays the oldest missed burst that can be played. Returns a text for the user if it skipped any. */
export async function replayOldestMissedBurst(session: Session): Promise<string | undefined> {
  const oldest = session.reception.catchUp.findOldestPlayable();
  try {
    if (oldest) await replayRecording(session, oldest);
    return undefined;
  } catch (error) {
    if (!(error instanceof RecordingError && error.refusal)) throw error;
    await replayOldestMissedBurst(session);
    return "Skipped what cannot be played. History says why.";
  }
}

export async function replayLatestRecording(session: Session, group: string): Promise<void> {
  const { recordings, isPartial } = await listRecordings(session, group, "0");
  const latest = recordings.find(
    ({ token }) => BigInt(token) !== session.reception.getReceiver(group).activeBurst?.token,
  );
  if (latest) return replayRecording(session, latest);
  throw new Error(isPartial ? UNAVAILABLE_TEXT : `${group} has no recordings.`);
}

function throwRecordingError(cause: unknown): never {
  throw new RecordingError(
    cause instanceof CallError ? REFUSALS_BY_STATUS[cause.status ?? 0] : undefined,
    cause,
  );
}
