import { saveAccount, type Account } from "./account";
import type { MissedBurst, RecordingInfo } from "./protocol";

/** Older entries remain in the group's history. */
const MAX_MISSED_BURSTS = 500;
const MAX_REMEMBERED_BURSTS = 5000;
/** A burst counts as heard if this share of its frames was played. */
const MIN_PLAYED_FRACTION = 0.99;
const MIN_SAVE_INTERVAL_MS = 1000;

type BurstName = Pick<RecordingInfo, "group" | "token">;

/** Why a recording cannot be played, however often that is tried. */
export type ReplayRefusal = "forbidden" | "not_found" | "undecodable";

export type MissedEntry = MissedBurst & { refusal?: ReplayRefusal; wasReplayed?: boolean };

export function getBurstKey({ group, token }: BurstName): string {
  return `${token} ${group}`;
}

/**
 * The bursts that this page did not play whole. Each gateway reports what its own handset missed, but only
 * the page knows what the other gateway delivered and what reached the speaker.
 */
export class CatchUp {
  /** The number of frames played of each recent burst. Infinity once it has been replayed or dismissed. */
  private readonly playedCounts = new Map<string, number>();
  private readonly lastTokens: Map<string, string>;
  private saved: Pick<Account, "lastTokens" | "missedBursts"> = {};
  private nextSaveAt = 0;

  constructor(private readonly account: Account) {
    this.lastTokens = new Map(account.lastTokens);
  }

  /** Newest first. */
  get missedBursts(): MissedEntry[] {
    return this.account.missedBursts ?? [];
  }

  /** Stores the last tokens and the missed bursts, because a phone can end the page without a "pagehide" event. */
  saveChanges(now: number): void {
    const { lastTokens, missedBursts } = this.account;
    const hasChanged = lastTokens !== this.saved.lastTokens || missedBursts !== this.saved.missedBursts;
    if (!hasChanged || now < this.nextSaveAt) return;
    [this.saved, this.nextSaveAt] = [{ lastTokens, missedBursts }, now + MIN_SAVE_INTERVAL_MS];
    saveAccount(this.account);
  }

  /** Prefers a complete recording, because an incomplete one stays missed after its replay. */
  findOldestPlayable(): MissedEntry | undefined {
    const playable = this.missedBursts.filter((burst) => burst.isAvailable && !burst.refusal);
    return playable.findLast((burst) => burst.isComplete) ?? playable.findLast((burst) => !burst.wasReplayed);
  }

  /** Records the result of a replay of burst, if that is a missed one. */
  markReplay(burst: BurstName, result: Pick<MissedEntry, "refusal" | "wasReplayed">): void {
    this.account.missedBursts = this.missedBursts.map((missed) =>
      getBurstKey(missed) === getBurstKey(burst) ? { ...missed, ...result } : missed,
    );
  }

  getPlayedCount(burst: BurstName): number {
    return this.playedCounts.get(getBurstKey(burst)) ?? 0;
  }

  countPlayedFrames(burst: BurstName, change: number): void {
    this.playedCounts.set(getBurstKey(burst), this.getPlayedCount(burst) + change);
    const [oldestKey = ""] = this.playedCounts.keys();
    if (this.playedCounts.size > MAX_REMEMBERED_BURSTS) this.playedCounts.delete(oldestKey);
  }

  isHeard(burst: BurstName, frameCount: number): boolean {
    return this.getPlayedCount(burst) >= Math.max(1, MIN_PLAYED_FRACTION * frameCount);
  }

  hasLastToken(group: string): boolean {
    return this.lastTokens.has(group);
  }

  /** Records that a gateway that is dialed later need not report the bursts of group up to token. */
  advanceLastToken(group: string, token: bigint): void {
    if (token <= BigInt(this.lastTokens.get(group) ?? -1)) return;
    this.account.lastTokens = [...this.lastTokens.set(group, String(token))];
  }

  /** Forgets the groups that the user no longer listens to, whose bursts are not missed. */
  retainGroups(isMonitored: (group: string) => boolean): void {
    for (const group of this.lastTokens.keys()) {
      if (!isMonitored(group)) this.lastTokens.delete(group);
    }
    this.account.lastTokens = [...this.lastTokens];
  }

  applyReport(recording: RecordingInfo, reason: string): void {
    this.advanceLastToken(recording.group, BigInt(recording.token));
    if (recording.talker === this.account.name || this.isHeard(recording, recording.frameCount)) return;
    const known = this.missedBursts.find((burst) => getBurstKey(burst) === getBurstKey(recording));
    if (known?.isComplete) return;
    const missed = {
      ...recording,
      reason,
      playedFrameCount: known?.playedFrameCount ?? this.getPlayedCount(recording),
    };
    this.account.missedBursts = [missed, ...this.missedBursts.filter((burst) => burst !== known)]
      .sort((a, b) => Date.parse(b.startedAt) - Date.parse(a.startedAt))
      .slice(0, MAX_MISSED_BURSTS);
  }

  dismissBursts(bursts: BurstName[]): void {
    for (const burst of bursts) this.countPlayedFrames(burst, Infinity);
    this.removeHeardBursts();
  }

  removeHeardBursts(): void {
    this.account.missedBursts = this.missedBursts.filter((burst) => !this.isHeard(burst, burst.frameCount));
  }
}
