import type { Speaker } from "../../audio/speaker";
import type { Account } from "../account/account_format";
import { readClock } from "../base/clock";
import { SuspensionLog } from "../base/suspension";
import type { Connection } from "../connection/connection";
import { isCallGroup } from "../group/call_groups";
import type { Membership } from "../group/membership";
import {
  FRAME_DURATION_MS,
  MAX_FRAME_LIFETIME_MS,
  Priority,
  type Frame,
  type HandsetEvent,
  type RecordingInfo,
} from "../protocol/protocol";
import { CatchUp } from "../recording/catch_up";
import { MonitoredTokens } from "../recording/monitored_tokens";
import { GroupReceiver, type Burst } from "./group_receiver";
import { PlayoutReports } from "./playout_reports";

/** The volume of a console's unselected groups, relative to the selected one. */
const UNSELECTED_GAIN = 0.4;

type FrameSource = Pick<Connection, "send" | "activeGroups" | "frameAt"> & {
  link: Pick<Connection["link"], "usesDatagrams">;
};

/** Decides which received frames reach the speaker, and accounts for those that do not. */
export class Reception {
  readonly catchUp: CatchUp;
  /** The burst of the latest frame that was played, until the selected group changes. */
  lastHeard: { group: string; burst: Burst; selected: string | undefined } | undefined;
  readonly monitoredTokens: MonitoredTokens;
  readonly reports: PlayoutReports;
  readonly suspensions = new SuspensionLog();
  private readonly receivers = new Map<string, GroupReceiver>();
  /** For each group, the gateways that wait until the speaker has played the burst of token. */
  private readonly endRequests = new Map<string, { token: bigint; recipients: Set<FrameSource> }>();

  constructor(
    private readonly account: Account,
    private readonly membership: Membership,
    private readonly speaker: Speaker,
  ) {
    this.catchUp = new CatchUp(account);
    this.reports = new PlayoutReports(account, this.catchUp);
    this.monitoredTokens = new MonitoredTokens(account, this.catchUp.tokens, membership);
    speaker.onFramePlayed = ({ group, token }) =>
      this.catchUp.countPlayedFrames({ group, token: String(token) }, 1);
    speaker.onBurstEnded = ({ group, token }) => this.confirmEnd(group, token);
  }

  getReceiver(group: string): GroupReceiver {
    const receiver =
      this.receivers.get(group) ??
      new GroupReceiver((burst) => this.reports.scheduleReport(group, String(burst.token), burst));
    this.receivers.set(group, receiver);
    return receiver;
  }

  /** Ends the bursts that none of connections delivers any more, and sends the reports that are due. */
  handleTick(connections: Connection[], primary: Connection | undefined): void {
    this.suspensions.recordTick();
    if (this.lastHeard?.selected !== this.membership.selection.selected) this.lastHeard = undefined;
    for (const [group, receiver] of this.receivers) {
      if (receiver.activeBurst && !connections.some(({ activeGroups }) => activeGroups.has(group)))
        receiver.endBurst();
    }
    this.reports.sendDueReports(primary);
  }

  /** Reports and stores what the page has played. isFinal is false if the browser may restore the page. */
  handleUnload(primary: Connection | undefined, isFinal: boolean): void {
    if (isFinal) {
      for (const receiver of this.receivers.values()) receiver.endBurst();
      this.reports.sendLastReports(primary);
    }
    this.catchUp.saveState(isFinal);
  }

  /** expiry is a local time. isTalking says whether the microphone is open. */
  handleFrame(frame: Frame, expiry: number, isTalking: boolean): void {
    const receiver = this.getReceiver(frame.group);
    const burst = receiver.acceptFrame(frame, expiry);
    if (!burst) {
      if (receiver.burst?.token === frame.token && this.suspensions.overlapsPeriod(expiry))
        receiver.burst.inaudibleReason ??= "suspended";
      return;
    }
    if (this.speaker.isBlocked) burst.inaudibleReason ??= "sound_off";
    const gain = this.selectGain(frame.group, burst, isTalking);
    burst.wasMuted ||= gain === 0;
    if (gain === 0 || this.speaker.isBlocked) return;
    this.lastHeard = { group: frame.group, burst, selected: this.membership.selection.selected };
    burst.lastPlayedAt = readClock();
    // Nothing moves the talk button of a console.
    if (isCallGroup(frame.group) && burst.talker)
      this.membership.calls.noteHeardBurst(
        frame.group,
        burst.talker,
        frame.token,
        !this.membership.isDispatcher,
      );
    this.catchUp.prepareFrame({ group: frame.group, token: String(frame.token) });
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
        this.monitoredTokens.startGroup(event.group, BigInt(event.token) - 1n);
        if (receiver.startBurst(event)?.isEmergency) this.speaker.playTone("emergency");
        break;
      case "burst_ended":
        if (receiver.burst?.token === BigInt(event.token) && event.frameCount)
          Object.assign(receiver.burst, { hasEnded: true, frameCount: event.frameCount });
        receiver.endBurst(BigInt(event.token));
        break;
      case "burst_missed":
        if (event.recording) this.handleMissedBurst(event.recording, event.reason ?? "");
    }
  }

  /**
   * Tells sender when the burst that event ends has played, so that the next talker need not wait for its expiry. Those
   * of connections that have sent frames recently are told too, since one that is a standby again requests nothing.
   */
  handleEndRequest(sender: FrameSource, event: HandsetEvent, connections: FrameSource[]): void {
    const [group, token] = [event.group, BigInt(event.token)];
    const others = connections.filter((other) => other !== sender);
    const mayGetFrames = others.some(({ activeGroups }) => activeGroups.has(group));
    if (!this.getReceiver(group).tryCloseBurst(token, mayGetFrames ? (event.frameCount ?? 0) : 0)) return;
    // A gateway of protocol version 3 has no datagrams, and disconnects a page for a confirmation.
    const recentSources = others.filter(
      ({ frameAt, link }) => readClock() - frameAt < MAX_FRAME_LIFETIME_MS && link.usesDatagrams,
    );
    const earlier = this.endRequests.get(group);
    const recipients = [...(earlier?.token === token ? earlier.recipients : []), sender, ...recentSources];
    this.endRequests.set(group, { token, recipients: new Set(recipients) });
    this.speaker.endBurst({ group, token });
  }

  handleOwnHold(group: string, token: bigint): void {
    this.getReceiver(group).fenceOwnToken(token);
    this.catchUp.tokens.closeToken(group, token);
  }

  private confirmEnd(group: string, token: bigint): void {
    const request = this.endRequests.get(group);
    if (request?.token !== token) return;
    this.endRequests.delete(group);
    for (const connection of request.recipients)
      connection.send({ type: "confirm_end", group, token: String(token) });
  }

  private selectGain(group: string, burst: Burst, isTalking: boolean): number {
    const { talk, selection } = this.membership;
    const talkGroup = isTalking ? talk.group : this.membership.talkGroup;
    if (group === talkGroup || burst.isEmergency || this.membership.isBroadcast(group)) return 1;
    if ((burst.isOrder || isCallGroup(group)) && !isTalking) return 1;
    // Some tile of a large console is always active, so its replays take precedence over unselected groups.
    if (selection.mixesAudio) return this.speaker.replay.current ? 0 : UNSELECTED_GAIN;
    // A handset is half-duplex: scanned groups must not reach the open microphone.
    return isTalking ? 0 : 1;
  }

  private handleMissedBurst(recording: RecordingInfo, reason: string): void {
    if (this.reports.isRepetition(recording)) return; // The user may have replayed or dismissed the burst since.
    this.monitoredTokens.startGroup(recording.group, BigInt(recording.token) - 1n);
    const start = readClock() - (Date.now() - Date.parse(recording.startedAt));
    const wasSuspended = this.suspensions.overlapsPeriod(
      start,
      start + recording.frameCount * FRAME_DURATION_MS,
    );
    const wasListed = this.catchUp.isMissed(recording);
    this.catchUp.applyReport(recording, wasSuspended ? "suspended" : reason);
    if ((recording.isOrder || isCallGroup(recording.group)) && !wasListed && this.catchUp.isMissed(recording))
      this.speaker.playTone(recording.isOrder ? "order" : "privateCall");
    if (recording.capturedAt) {
      if (!wasListed && this.catchUp.isMissed(recording))
        this.speaker.playTone(recording.priority === Priority.emergency ? "emergency" : "order");
      return; // It had no live audio to report.
    }
    if (recording.talker !== this.account.name && this.catchUp.isPlayedCountKnown(recording))
      this.reports.scheduleFirstReport(recording, wasSuspended);
  }
}
