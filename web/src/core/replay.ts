import { decodeBase64 } from "./base/bytes";
import type { BurstChunk } from "./floor/burst_store";
import { Priority, type RecordingInfo } from "./protocol/protocol";
import {
  listRecordings,
  RecordingError,
  throwRecordingError,
  UNAVAILABLE_TEXT,
  type RecordedFrames,
} from "./recording/recordings";
import type { Session } from "./session";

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

/** Returns what replayRecording needs of a read-back, of which only a receipt is known. */
export function describeReadBack(
  group: string,
  token: string,
  talker: string,
  startedAt: string,
): RecordingInfo {
  return {
    group,
    token,
    talker,
    startedAt,
    priority: Priority.normal,
    frameCount: 0,
    isComplete: false,
    isAvailable: true,
  };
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

/** Plays the latest finished burst of another talker in group. */
export async function replayLatestRecording(session: Session, group: string): Promise<void> {
  const isReplayable = ({ token, talker }: RecordingInfo) =>
    talker !== session.account.name &&
    BigInt(token) !== session.reception.getReceiver(group).activeBurst?.token;
  let token = "0";
  do {
    const page = await listRecordings(session.pool, group, token);
    const latest = page.recordings.find(isReplayable);
    if (latest) return replayRecording(session, latest);
    if (page.isPartial) throw new Error(UNAVAILABLE_TEXT);
    token = page.nextToken;
  } while (token !== "0");
  throw new Error(`${group} has no recordings of other talkers.`);
}

export type OwnSpeech = Pick<BurstChunk, "group" | "startedAt" | "payloads">;

const replayedSpeech = new WeakSet<OwnSpeech>();

/** Plays the device's copy of one of candidates: each in turn, with repeated calls. */
export async function replayOwnSpeech(session: Session, candidates: OwnSpeech[]): Promise<void> {
  if (candidates.every((candidate) => replayedSpeech.has(candidate)))
    candidates.forEach((candidate) => replayedSpeech.delete(candidate));
  const speech = candidates.find((candidate) => !replayedSpeech.has(candidate));
  if (!speech) return;
  replayedSpeech.add(speech);
  const { group, startedAt, payloads } = speech;
  const name = { group, token: "0", talker: session.account.name, startedAt, priority: Priority.normal };
  const recording = { ...name, frameCount: payloads.length, isComplete: true, isAvailable: true };
  await session.speaker.replay.start(recording, Promise.resolve([...payloads]), () => undefined);
}
