import { convertToDate, readClock } from "../base/clock";
import { FRAME_DURATION_MS, Priority, type Frame, type HandsetEvent } from "../protocol/protocol";

/** A burst of which nothing has been played for this long is not shown as audible. */
const AUDIBLE_TIMEOUT_MS = 700;
/** Equals subscription.PlayoutDeadline. */
const FRAME_LIFETIME_MS = 385;

export class Burst {
  talker = "";
  isEmergency = false;
  isOrder = false;
  isActive = false;
  /** Whether the talker has stated its end, so that frameCount is final. */
  hasEnded = false;
  /** One more than the highest sequence that arrived, in time or not. */
  frameCount = 0;
  /** The frames that arrived in order. Scan makes a gateway omit others. */
  arrivedCount = 0;
  /** Whether frames arrived in time, but another group or a replay had precedence. */
  wasMuted = false;
  /** Set if the page's own state kept a frame from the speaker. */
  inaudibleReason: "sound_off" | "suspended" | undefined;
  /** For display only. It follows from the first frame's expiry, since a suspended page reads its messages late. */
  startedAt = new Date();
  lastPlayedAt = readClock();

  constructor(readonly token: bigint) {}

  get isAudible(): boolean {
    return this.isActive && readClock() - this.lastPlayedAt < AUDIBLE_TIMEOUT_MS;
  }
}

/** Merges what the gateways deliver for one group: token fence, order, deduplication and expiry. */
export class GroupReceiver {
  /** The burst with the highest token, or undefined if that is this page's own. */
  burst: Burst | undefined;
  /** Why the servers refuse to let this handset join, if they do. */
  refusalReason: string | undefined;
  highestToken = 0n;
  private nextSequence = 0;

  /** onBurstEnd is called when an announced burst ends or is superseded. */
  constructor(private readonly onBurstEnd: (burst: Burst) => void) {}

  get activeBurst(): Burst | undefined {
    return this.burst?.isActive ? this.burst : undefined;
  }

  /** Returns the burst of frame if that may be played until expiry, a local time. */
  acceptFrame(frame: Frame, expiry: number): Burst | undefined {
    const burst = this.resolveBurst(frame.token);
    if (!burst) return undefined;
    if (burst.frameCount === 0)
      burst.startedAt = convertToDate(expiry - FRAME_LIFETIME_MS - frame.sequence * FRAME_DURATION_MS);
    if (frame.sequence >= burst.frameCount) burst.arrivedCount++;
    burst.frameCount = Math.max(burst.frameCount, frame.sequence + 1);
    if (frame.sequence < this.nextSequence || readClock() >= expiry) return undefined;
    this.nextSequence = frame.sequence + 1;
    return burst;
  }

  /** Returns the burst if event is the first to announce it. */
  startBurst(event: HandsetEvent): Burst | undefined {
    const burst = this.resolveBurst(BigInt(event.token));
    if (!burst) return undefined;
    const isFirstAnnouncement = burst.talker === "";
    burst.talker = event.talker ?? "";
    burst.isEmergency = event.priority === Priority.emergency;
    burst.isOrder = event.isOrder ?? false;
    burst.isActive = true;
    return isFirstAnnouncement ? burst : undefined;
  }

  endBurst(token = this.highestToken): void {
    const burst = this.activeBurst;
    if (burst?.token !== token) return;
    burst.isActive = false;
    this.onBurstEnd(burst);
  }

  /** Rejects all further frames of token unless one before awaitedCount may still play, and returns whether it does. */
  tryCloseBurst(token: bigint, awaitedCount: number): boolean {
    if (token !== this.highestToken || this.nextSequence < awaitedCount) return false;
    this.nextSequence = Infinity;
    return true;
  }

  /** Rejects the bursts before this page's own, and its own frames, which the standby gateway may deliver. */
  fenceOwnToken(token: bigint): void {
    if (token >= this.highestToken) this.raiseFence(token, undefined);
  }

  /** Raises the fence to token and returns its burst, or undefined if the fence rejects token. */
  private resolveBurst(token: bigint): Burst | undefined {
    if (token > this.highestToken) this.raiseFence(token, new Burst(token));
    return token === this.highestToken ? this.burst : undefined;
  }

  private raiseFence(token: bigint, burst: Burst | undefined): void {
    this.endBurst();
    this.highestToken = token;
    this.nextSequence = 0;
    this.burst = burst;
  }
}
