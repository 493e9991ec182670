import { readClock } from "./clock";
import { Priority, type Frame, type HandsetEvent } from "./protocol";

/** Replay keeps the first 60 s of a burst. */
const MAX_RECORDED_PACKETS = 3000;

export interface Burst {
  token: bigint;
  talker: string;
  isEmergency: boolean;
  isActive: boolean;
  /** Wall clock time, for display only. */
  startedAt: Date;
  packets: Uint8Array[];
}

/** Merges what the gateways deliver for one group: token fence, order, deduplication, expiry and recording. */
export class GroupReceiver {
  /** The latest burst of which a frame was played. */
  recording: Burst | undefined;
  /** Why the servers refuse to let this handset join, if they do. */
  refusalReason: string | undefined;
  private highestToken = 0n;
  /** The burst with highestToken, or undefined if that is this page's own. */
  private burst: Burst | undefined;
  private nextSequence = 0;

  get activeBurst(): Burst | undefined {
    return this.burst?.isActive ? this.burst : undefined;
  }

  /** Returns whether frame may be played until expiry, a local time. */
  acceptFrame(frame: Frame, expiry: number): boolean {
    const burst = this.resolveBurst(frame.token);
    if (!burst || frame.sequence < this.nextSequence || readClock() >= expiry) return false;
    this.nextSequence = frame.sequence + 1;
    if (burst.packets.length < MAX_RECORDED_PACKETS) burst.packets.push(frame.payload);
    this.recording = burst;
    return true;
  }

  /** Returns the burst if event is the first to announce it. */
  startBurst(event: HandsetEvent): Burst | undefined {
    const burst = this.resolveBurst(BigInt(event.token));
    if (!burst) return undefined;
    const isFirstAnnouncement = burst.talker === "";
    burst.talker = event.talker ?? "";
    burst.isEmergency = event.priority === Priority.emergency;
    burst.isActive = true;
    return isFirstAnnouncement ? burst : undefined;
  }

  endBurst(token = this.highestToken): void {
    if (this.burst?.token === token) this.burst.isActive = false;
  }

  /** Rejects the bursts before this page's own, and its own frames, which the standby gateway may deliver. */
  fenceOwnToken(token: bigint): void {
    if (token < this.highestToken) return;
    this.highestToken = token;
    this.burst = undefined;
  }

  /** Raises the fence to token and returns its burst, or undefined if the fence rejects token. */
  private resolveBurst(token: bigint): Burst | undefined {
    if (token > this.highestToken) {
      this.highestToken = token;
      this.nextSequence = 0;
      this.burst = {
        token,
        talker: "",
        isEmergency: false,
        isActive: false,
        startedAt: new Date(),
        packets: [],
      };
    }
    return token === this.highestToken ? this.burst : undefined;
  }
}
