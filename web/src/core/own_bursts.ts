import { encodeBase64 } from "./bytes";
import { readClock } from "./clock";
import type { Press, PressConnection } from "./press";
import type { HandsetEvent } from "./protocol";

/** A gateway that received all frames confirms a burst within about a second of its end. */
const UPLOAD_DELAY_MS = 3000;
/** After this long without a confirmation, the user is told that there is none. The page keeps trying. */
const CONFIRMATION_TIMEOUT_MS = 10_000;
const MAX_PENDING_BURSTS = 100;
/** Three minutes, which keeps the message within the gateway's limit. Of a longer burst, the end is uploaded. */
const MAX_UPLOADED_FRAMES = 9000;
/** The outcomes that the page's own copy can improve. */
const PENDING_STATES = ["storing", "unknown", "incomplete", "offline"];

export interface OwnBurst {
  press: Press;
  /** Whether some of it did not go out live. */
  wasDelayed: boolean;
  /** "storing" until a gateway reports "stored" or the reason why it is not; "unknown" if none does in time. */
  storage: string;
  uploadedThrough?: PressConnection;
}

/** Keeps the page's bursts until they are stored, and uploads those whose frames did not all reach a gateway. */
export class OwnBursts {
  latest: OwnBurst | undefined;
  private pending: OwnBurst[] = [];

  addBurst(press: Press): void {
    this.latest = { press, wasDelayed: false, storage: "storing" };
    this.pending = [...this.pending, this.latest].slice(-MAX_PENDING_BURSTS);
  }

  handleEvent({ type, group, token, frameCount = 0, reason = "unknown" }: HandsetEvent): void {
    const burst = this.pending.find(({ press }) => press.group === group && String(press.token) === token);
    if (!burst) return;
    if (type === "burst_stored")
      burst.storage = frameCount >= burst.press.frames.length ? "stored" : "incomplete";
    // The report for a short burst arrives after its end, when the press no longer follows it.
    if (type === "live_lost" && !burst.press.isOpen) burst.wasDelayed = true;
    if (type === "burst_not_stored") burst.storage = reason;
    if (!PENDING_STATES.includes(burst.storage))
      this.pending = this.pending.filter((other) => other !== burst);
  }

  /** Uploads at most one burst. connection is undefined while there is none, or while the user is talking. */
  uploadNextBurst(connection: PressConnection | undefined): void {
    const computeAge = ({ press }: OwnBurst) => readClock() - (press.frames.at(-1)?.capturedAt ?? 0);
    for (const burst of this.pending) {
      if (burst.storage === "storing" && computeAge(burst) > CONFIRMATION_TIMEOUT_MS)
        burst.storage = "unknown";
    }
    const burst = this.pending.find(
      (candidate) => !candidate.uploadedThrough?.isUsable && computeAge(candidate) > UPLOAD_DELAY_MS,
    );
    if (!burst || !connection || burst.uploadedThrough === connection) return;
    burst.uploadedThrough = connection;
    const { group, token, frames } = burst.press;
    const nextSequence = Math.max(0, frames.length - MAX_UPLOADED_FRAMES);
    const payloads = frames.slice(nextSequence).map(({ payload }) => encodeBase64(payload));
    connection.send({ type: "upload", group, token: String(token), nextSequence, frames: payloads });
  }
}
