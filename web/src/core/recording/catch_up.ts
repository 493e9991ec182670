import { CATCH_UP_FIELDS, saveAccount } from "../account/account";
import type { Account, MissedEntry } from "../account/account_format";
import { FRAME_DURATION_MS, type RecordingInfo } from "../protocol/protocol";
import { OpenTokens } from "./open_tokens";

/** Older entries remain in the group's history. */
const MAX_MISSED_BURSTS = 500;
const MAX_REMEMBERED_BURSTS = 5000;
const MIN_SAVE_INTERVAL_MS = 1000;
/** Covers the start of the talker's microphone and the lifetime of a frame. */
const MAX_PLAYOUT_DELAY_MS = 3500;

type BurstName = Pick<RecordingInfo, "group" | "token">;

export function getBurstKey({ group, token }: BurstName): string {
  return `${token} ${group}`;
}

/**
 * The bursts that this page did not play whole. Each gateway reports what its own handset missed, but only
 * the page knows what the other gateway delivered and what reached the speaker.
 */
export class CatchUp {
  readonly tokens: OpenTokens;
  /** The number of frames played of each recent burst. Infinity once it has been replayed or dismissed. */
  private readonly playedCounts: Map<string, number>;
  /** The keys of playedCounts whose tokens may be open. Their counts are stored. */
  private readonly openKeys: Set<string>;
  private hasNewCounts = false;
  private saved: Partial<Account> = {};
  private nextSaveAt = 0;
  private readonly previousSaveTime: number;
  private readonly wasClosedAtSave: boolean;

  constructor(private readonly account: Account) {
    this.tokens = new OpenTokens(account);
    this.playedCounts = new Map(account.playedCounts);
    this.previousSaveTime = account.playedCountsSavedAt ?? 0;
    this.wasClosedAtSave = account.closedAt === this.previousSaveTime;
    this.openKeys = new Set(this.playedCounts.keys());
    this.setMissedBursts(this.missedBursts); // Those of several tabs are in no order.
  }

  /** Newest first. */
  get missedBursts(): MissedEntry[] {
    return this.account.missedBursts ?? [];
  }

  /** Stores what was heard and missed, because a phone can end the page without a "pagehide" event. */
  saveChanges(now: number): void {
    const hasChanged = CATCH_UP_FIELDS.some((field) => this.account[field] !== this.saved[field]);
    if ((!hasChanged && !this.hasNewCounts) || now < this.nextSaveAt) return;
    this.nextSaveAt = now + MIN_SAVE_INTERVAL_MS;
    this.saveState();
  }

  saveState(isClosing = false): void {
    const isOpen = (key: string) => {
      const index = key.indexOf(" ");
      return this.tokens.isOpen(key.slice(index + 1), BigInt(key.slice(0, index)));
    };
    for (const key of this.openKeys) {
      if (!isOpen(key) || !Number.isFinite(this.playedCounts.get(key))) this.openKeys.delete(key);
    }
    this.account.playedCounts = [...this.openKeys].map((key) => [key, this.playedCounts.get(key) ?? 0]);
    this.account.playedCountsSavedAt = Date.now();
    if (isClosing) this.account.closedAt = this.account.playedCountsSavedAt;
    [this.saved, this.hasNewCounts] = [{ ...this.account }, false];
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

  /** Returns false if an earlier page load may have played recording after its last save. */
  isPlayedCountKnown({ startedAt, frameCount }: RecordingInfo): boolean {
    const startTime = Date.parse(startedAt);
    const endTime = startTime + frameCount * FRAME_DURATION_MS + MAX_PLAYOUT_DELAY_MS;
    const followsClose = this.wasClosedAtSave && startTime > this.previousSaveTime;
    return startTime > performance.timeOrigin || followsClose || endTime < this.previousSaveTime;
  }

  getPlayedCount(burst: BurstName): number {
    return this.playedCounts.get(getBurstKey(burst)) ?? 0;
  }

  countPlayedFrames(burst: BurstName, change: number): void {
    this.playedCounts.set(getBurstKey(burst), this.getPlayedCount(burst) + change);
    this.openKeys.add(getBurstKey(burst));
    this.hasNewCounts = true;
    const [oldestKey = ""] = this.playedCounts.keys();
    if (this.playedCounts.size > MAX_REMEMBERED_BURSTS) this.playedCounts.delete(oldestKey);
  }

  isHeard(burst: BurstName, frameCount: number): boolean {
    return this.getPlayedCount(burst) >= Math.max(1, frameCount);
  }

  applyReport(recording: RecordingInfo, reason: string): void {
    const { group, token, isComplete } = recording;
    const isOwn = recording.talker === this.account.name;
    // The talker can still upload the rest of an incomplete recording.
    if (isComplete || isOwn) this.tokens.closeToken(group, BigInt(token));
    else this.tokens.observeToken(group, BigInt(token));
    if (isOwn || this.isHeard(recording, recording.frameCount)) return;
    const known = this.missedBursts.find((burst) => getBurstKey(burst) === getBurstKey(recording));
    if (known?.isComplete) return;
    const missed = {
      ...(isComplete ? undefined : known),
      ...recording,
      reason: known?.reason ?? reason,
      playedFrameCount: known?.playedFrameCount ?? this.getPlayedCount(recording),
    };
    this.setMissedBursts([missed, ...this.missedBursts.filter((burst) => burst !== known)]);
  }

  dismissBursts(bursts: BurstName[]): void {
    for (const burst of bursts) {
      this.countPlayedFrames(burst, Infinity);
      this.tokens.closeToken(burst.group, BigInt(burst.token));
    }
    this.removeHeardBursts();
  }

  removeHeardBursts(): void {
    this.account.missedBursts = this.missedBursts.filter((burst) => !this.isHeard(burst, burst.frameCount));
  }

  private setMissedBursts(bursts: MissedEntry[]): void {
    this.account.missedBursts = bursts
      .toSorted((a, b) => Date.parse(b.startedAt) - Date.parse(a.startedAt))
      .slice(0, MAX_MISSED_BURSTS);
  }
}
