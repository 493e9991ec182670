import { saveAccount } from "../account/account";
import type { Account, BurstOutcome } from "../account/account_format";
import { getBurstKey } from "../recording/catch_up";
import { MAX_KEPT_BURSTS } from "./own_bursts";

/** Only the outcomes of stored bursts are dropped beyond this. */
const MAX_OUTCOMES = 100;
/** The states that need no notice, if the whole burst went out live. */
const ORDINARY_STATES = ["storing", "stored", "recording_off"];

export function needsNotice({ storage, wasDelayed, isTruncated, hasGap = false }: BurstOutcome): boolean {
  return wasDelayed || isTruncated || hasGap || !ORDINARY_STATES.includes(storage);
}

/** Keeps the outcome of each burst that had a problem, in the account, until the user has dismissed it. */
export class BurstOutcomes {
  /** A dismissed burst is listed again only if its outcome changes. */
  private dismissed: BurstOutcome[] = [];

  constructor(private readonly account: Account) {}

  /** Oldest first. */
  get unseen(): BurstOutcome[] {
    return this.account.burstOutcomes ?? [];
  }

  applyOutcome(outcome: BurstOutcome): void {
    const index = this.unseen.findIndex((known) => getBurstKey(known) === getBurstKey(outcome));
    const dismissed = this.dismissed.findLast((known) => getBurstKey(known) === getBurstKey(outcome));
    const isNew = dismissed ? JSON.stringify(dismissed) !== JSON.stringify(outcome) : needsNotice(outcome);
    if (index >= 0) this.saveOutcomes(this.unseen.with(index, outcome));
    else if (isNew) {
      const dropped = this.unseen.filter(({ storage }) => storage === "stored").slice(0, 1 - MAX_OUTCOMES);
      this.saveOutcomes([...this.unseen.filter((other) => !dropped.includes(other)), outcome]);
    }
  }

  dismissOutcomes(outcomes: BurstOutcome[]): void {
    this.dismissed = [...this.dismissed, ...outcomes].slice(-MAX_KEPT_BURSTS);
    this.saveOutcomes(this.unseen.filter((other) => !outcomes.includes(other)));
  }

  private saveOutcomes(outcomes: BurstOutcome[]): void {
    this.account.burstOutcomes = outcomes;
    saveAccount(this.account);
  }
}
