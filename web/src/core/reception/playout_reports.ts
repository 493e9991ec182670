import { saveAccount } from "../account/account";
import type { Account, Replay } from "../account/account_format";
import { readClock } from "../base/clock";
import type { Connection } from "../connection/connection";
import { getBurstKey, type CatchUp } from "../recording/catch_up";
import type { Burst } from "./group_receiver";

/** Covers the other gateway's copy of a burst's last frames, the jitter buffer and the audio thread's count. */
const SETTLE_DELAY_MS = 600;
/** A gateway can take this long to pass a report on, so a new primary gateway gets the reports of this period. */
const REPEAT_WINDOW_MS = 30_000;
const MAX_REPORTS = 2000;

interface Report {
  group: string;
  token: string;
  /** Undefined if nothing of the burst arrived. */
  burst: Burst | undefined;
  /** If set, the report is about this instead of the live audio. */
  replay?: Replay;
  /** Whether the page was suspended during the burst. */
  wasSuspended?: boolean;
  /** Set once the token is closed. No gateway names the burst again, so the report must outlast a reload. */
  closedFrameCount?: number;
  dueAt: number;
  sentThrough?: ReportConnection;
}

type ReportConnection = Pick<Connection, "isUsable" | "send">;

/** Tells the servers how much of each burst the audio thread has played. A gateway cannot know that. */
export class PlayoutReports {
  private readonly reports = new Map<string, Report>();

  constructor(
    private readonly account: Account,
    private readonly catchUp: CatchUp,
  ) {
    account.unreportedReplays?.forEach((replay) => this.scheduleReplay(replay));
    for (const { frameCount, ...name } of account.unreportedPlayouts ?? [])
      this.reports.set(getBurstKey(name), {
        ...name,
        burst: undefined,
        closedFrameCount: frameCount,
        dueAt: 0,
      });
  }

  /** Keeps replay in the account until it is reported. */
  reportReplay(replay: Replay): void {
    this.scheduleReplay(replay);
    this.saveReplays();
  }

  scheduleReport(group: string, token: string, burst?: Burst, wasSuspended = false): void {
    const key = getBurstKey({ group, token });
    this.reports.set(key, { group, token, burst, wasSuspended, dueAt: readClock() + SETTLE_DELAY_MS });
    const [oldestKey = ""] = this.reports.keys();
    if (this.reports.size > MAX_REPORTS) this.reports.delete(oldestKey);
  }

  /** A report may be what made a gateway name the burst, so one is repeated only to add wasSuspended. */
  scheduleFirstReport({ group, token }: Pick<Report, "group" | "token">, wasSuspended: boolean): void {
    const earlier = this.reports.get(getBurstKey({ group, token }));
    if (!earlier || (wasSuspended && !earlier.wasSuspended))
      this.scheduleReport(group, token, earlier?.burst, wasSuspended);
  }

  /** Returns whether the report of burst only repeats the count of an earlier page load, which has closed its token. */
  isRepetition(burst: Pick<Report, "group" | "token">): boolean {
    const report = this.reports.get(getBurstKey(burst));
    return report?.closedFrameCount !== undefined && !report.burst;
  }

  /** Sends every count that primary lacks, also of the bursts in progress, and says that the page plays no more. */
  sendLastReports(primary: ReportConnection | undefined): void {
    if (!primary?.isUsable) return;
    this.sendDueReports(primary, true);
    primary.send({ type: "mode", mode: "primary", isClosing: true });
  }

  /** A "burst_missed" event follows the report of a burst that was not played whole. */
  sendDueReports(primary: ReportConnection | undefined, isClosing = false): void {
    const now = readClock();
    let hasChangedPlayouts = false;
    for (const [key, report] of this.reports) {
      if (!isClosing && (now < report.dueAt || report.burst?.isActive)) continue;
      if (this.tryClosePartialCount(report)) hasChangedPlayouts = true;
      if (!primary?.isUsable) continue;
      if (report.sentThrough !== primary) {
        Object.assign(report, { dueAt: now, sentThrough: primary });
        if (report.replay) primary.send({ ...report.replay, type: "replayed" });
        else this.sendReport(report, primary);
        hasChangedPlayouts ||= report.closedFrameCount !== undefined;
      } else if (now - report.dueAt > REPEAT_WINDOW_MS) {
        this.reports.delete(key);
        if (report.replay) this.saveReplays();
        hasChangedPlayouts ||= report.closedFrameCount !== undefined;
      }
    }
    // CatchUp saves this list together with the tokens.
    if (hasChangedPlayouts)
      this.account.unreportedPlayouts = [...this.reports.values()].flatMap(
        ({ group, token, closedFrameCount }) =>
          closedFrameCount === undefined ? [] : { group, token, frameCount: closedFrameCount },
      );
  }

  /** Keeps the count of a missed burst once its token is closed, after which CatchUp no longer stores it. */
  private tryClosePartialCount(report: Report): boolean {
    if (report.replay || report.closedFrameCount !== undefined) return false;
    const frameCount = this.catchUp.getPlayedCount(report);
    const isKnown = frameCount > 0 && Number.isFinite(frameCount) && this.catchUp.isPlayedCountKnown(report);
    if (!isKnown || this.catchUp.tokens.isOpen(report.group, BigInt(report.token))) return false;
    if (!this.catchUp.isMissed(report)) return false;
    report.closedFrameCount = frameCount;
    return true;
  }

  private scheduleReplay(replay: Replay): void {
    this.reports.set(`replay ${getBurstKey(replay)}`, { ...replay, replay, burst: undefined, dueAt: 0 });
  }

  private saveReplays(): void {
    this.account.unreportedReplays = [...this.reports.values()].flatMap(({ replay }) => replay ?? []);
    saveAccount(this.account);
  }

  private sendReport(report: Report, connection: ReportConnection): void {
    const { group, token, burst } = report;
    const name = { group, token };
    if (burst && this.catchUp.isHeard(name, burst.frameCount)) {
      // One gateway may have reported a miss of frames that the other one delivered.
      this.catchUp.removeHeardBursts();
      if (burst.hasEnded) {
        this.catchUp.tokens.closeToken(group, burst.token);
        if (Number.isFinite(this.catchUp.getPlayedCount(name))) report.closedFrameCount = burst.frameCount;
      }
    } else {
      const reason = explainMiss(report, this.catchUp.getPlayedCount(name));
      if (reason) connection.send({ type: "unheard", ...name, reason });
    }
    this.catchUp.tokens.observeToken(group, BigInt(token));
    // The count of a burst that was replayed or dismissed is no longer known.
    const frameCount = report.closedFrameCount ?? this.catchUp.getPlayedCount(name);
    const isKnown = this.catchUp.isPlayedCountKnown(name) || report.closedFrameCount !== undefined;
    if (Number.isFinite(frameCount) && isKnown) connection.send({ type: "played", ...name, frameCount });
  }
}

/** Returns undefined if only the gateway knows the reason, because each frame that arrived was played. */
function explainMiss({ burst, wasSuspended }: Report, playedCount: number): string | undefined {
  if (wasSuspended) return "suspended";
  if (!burst || playedCount >= burst.arrivedCount) return undefined;
  return burst.inaudibleReason ?? (burst.wasMuted ? "other_group" : "frames_lost");
}
