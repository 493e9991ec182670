import type { Speaker } from "../audio/speaker";
import type { Account } from "./account";
import { CatchUp } from "./catch_up";
import { readClock } from "./clock";
import { GroupReceiver, type Burst } from "./group_receiver";
import type { Membership } from "./membership";
import type { Floor, Frame, HandsetEvent, PageMessage } from "./protocol";

/** The volume of a console's unselected groups, relative to the selected one. */
const UNSELECTED_GAIN = 0.4;
/** Covers the other gateway's copy of a burst's last frames, and the jitter buffer. */
const BURST_SETTLE_MS = 500;

/** Decides which received frames reach the speaker, and accounts for those that do not. */
export class Reception {
  readonly catchUp: CatchUp;
  /** The group of the latest frame that was played. */
  lastHeardGroup: string | undefined;
  private readonly receivers = new Map<string, GroupReceiver>();

  constructor(
    account: Account,
    private readonly membership: Membership,
    private readonly speaker: Speaker,
    private readonly broadcast: (message: PageMessage) => void,
  ) {
    this.catchUp = new CatchUp(account);
    speaker.onFrameDropped = ({ group, token }) =>
      this.catchUp.countPlayedFrames({ group, token: String(token) }, -1);
  }

  getReceiver(group: string): GroupReceiver {
    const receiver =
      this.receivers.get(group) ?? new GroupReceiver((burst) => this.settleBurst(group, burst));
    this.receivers.set(group, receiver);
    return receiver;
  }

  /** Ends the bursts of the groups that no gateway receives any more. */
  endInterruptedBursts(isJoined: (group: string) => boolean): void {
    for (const [group, receiver] of this.receivers) {
      if (receiver.activeBurst && !isJoined(group)) receiver.endBurst();
    }
  }

  /** expiry is a local time. isTalking says whether the microphone is open. */
  handleFrame(frame: Frame, expiry: number, isTalking: boolean): void {
    const burst = this.getReceiver(frame.group).acceptFrame(frame, expiry);
    if (!burst) return;
    const gain = this.selectGain(frame.group, burst, isTalking);
    burst.wasMuted ||= gain === 0;
    if (gain === 0 || this.speaker.isBlocked) return;
    this.lastHeardGroup = frame.group;
    burst.lastPlayedAt = readClock();
    this.catchUp.countPlayedFrames({ group: frame.group, token: String(frame.token) }, 1);
    this.speaker.playFrame(frame, expiry, gain);
  }

  handleEvent(event: HandsetEvent): void {
    const receiver = this.getReceiver(event.group);
    switch (event.type) {
      case "joined":
      case "join_refused":
        receiver.refusalReason = event.reason;
        break;
      case "burst_started":
        if (receiver.startBurst(event)?.isEmergency) this.speaker.playTone("emergency");
        break;
      case "burst_ended":
        receiver.endBurst(BigInt(event.token));
        if (this.membership.isMonitored(event.group))
          this.catchUp.advanceLastToken(event.group, BigInt(event.token));
        break;
      case "burst_missed":
        if (event.recording) this.catchUp.applyReport(event.recording, event.reason ?? "");
    }
  }

  /** The first floor of a group tells from which token onward a silent group's bursts can be missed. */
  handleFloor({ group, isAvailable, token, holder }: Floor): void {
    if (!isAvailable || !this.membership.isMonitored(group) || this.catchUp.hasLastToken(group)) return;
    this.catchUp.advanceLastToken(group, BigInt(token) - (holder ? 1n : 0n));
  }

  private selectGain(group: string, burst: Burst, isTalking: boolean): number {
    const { selected, mixesAudio } = this.membership.selection;
    if (group === selected || burst.isEmergency) return 1;
    // Some tile of a large console is always active, so its replays take precedence over unselected groups.
    if (mixesAudio) return this.speaker.replay.current ? 0 : UNSELECTED_GAIN;
    // A handset is half-duplex: scanned groups must not reach the open microphone.
    return isTalking ? 0 : 1;
  }

  /** Tells the gateways if they delivered frames that the page did not play. A "burst_missed" event follows. */
  private settleBurst(group: string, burst: Burst): void {
    const name = { group, token: String(burst.token) };
    setTimeout(() => {
      // The faster gateway may have reported a miss of frames that the other one delivered afterwards.
      this.catchUp.removeHeardBursts();
      if (burst.frameCount === 0 || this.catchUp.isHeard(name, burst.frameCount)) return;
      this.broadcast({ type: "unheard", ...name, reason: burst.wasMuted ? "other_group" : "frames_lost" });
    }, BURST_SETTLE_MS);
  }
}
