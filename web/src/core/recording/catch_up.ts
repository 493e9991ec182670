import { CATCH_UP_FIELDS, saveAccount } from "../account/account";
import type { Account, MissedEntry } from "../account/account_format";
import { readClock } from "../base/clock";
import type { RecordingInfo } from "../protocol/protocol";
import { OpenTokens } from "./open_tokens";

/** Older entries remain in the group's history. */
const MAX_MISSED_BURSTS = 500;
const MAX_REMEMBERED_BURSTS = 5000;
const MIN_SAVE_INTERVAL_MS = 1000;
/** Covers the lifetime of a frame and the delay of the audio thread's count. */
const MAX_COUNT_DELAY_MS = 1500;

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
  /** The bursts whose counts can still rise, each with the readClock() of its latest frame. */
  private readonly playing = new Map<string, { burst: BurstName; lastFrameAt: number }>();
  /** The bursts that another page load was playing at its last save. */
  private interrupted: BurstName[];
  private readonly interruptedKeys: Set<string>;
  /** Whether a page of the previous release, which stores no such bursts, has ended without being closed. */
  private readonly mayLackInterrupted: boolean;

  constructor(private readonly account: Account) {
    this.tokens = new OpenTokens(account);
    this.playedCounts = new Map(account.playedCounts);
    this.interrupted = account.playingBursts ?? [];
    this.interruptedKeys = new Set(this.interrupted.map(getBurstKey));
    this.mayLackInterrupted = account.playedCountsSavedAt !== account.closedAt;
    account.playedCountsSavedAt = account.closedAt = undefined;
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
    for (const [key, { lastFrameAt }] of this.playing) {
      if (readClock() - lastFrameAt > MAX_COUNT_DELAY_MS) this.hasNewCounts = this.playing.delete(key);
    }
    if ((!hasChanged && !this.hasNewCounts) || now < this.nextSaveAt) return;
    this.nextSaveAt = now + MIN_SAVE_INTERVAL_MS;
    this.saveState();
  }

  /** Call it before a frame of burst goes to the speaker. */
  prepareFrame(burst: BurstName): void {
    const isNew = !this.playing.has(getBurstKey(burst));
    this.playing.set(getBurstKey(burst), { burst, lastFrameAt: readClock() });
    if (isNew) this.saveState();
  }

  /** isClosing says that no further frame is played. */
  saveState(isClosing = false): void {
    if (isClosing) this.playing.clear();
    this.interrupted = this.interrupted.filter(({ group, token }) =>
      this.tokens.isOpen(group, BigInt(token)),
    );
    this.account.playingBursts = [
      ...this.interrupted,
      ...[...this.playing.values()].map(({ burst }) => burst),
    ];
    const isOpen = (key: string) => {
      const index = key.indexOf(" ");
      return this.tokens.isOpen(key.slice(index + 1), BigInt(key.slice(0, index)));
    };
    for (const key of this.openKeys) {
      if (!isOpen(key) || !Number.isFinite(this.playedCounts.get(key))) this.openKeys.delete(key);
    }
    this.account.playedCounts = [...this.openKeys].map((key) => [key, this.playedCounts.get(key) ?? 0]);
    [this.saved, this.hasNewCounts] = [{ ...this.account }, false];
    saveAccount(this.account);
  }

  isMissed(burst: BurstName): boolean {
    return this.missedBursts.some((missed) => getBurstKey(missed) === getBurstKey(burst));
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

  /** Returns false if another page load may have played more of burst than it has stored. */
  isPlayedCountKnown(burst: BurstName & { startedAt?: string }): boolean {
    const precedesLoad = Date.parse(burst.startedAt ?? "") <= performance.timeOrigin;
    return !this.interruptedKeys.has(getBurstKey(burst)) && !(this.mayLackInterrupted && precedesLoad);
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
