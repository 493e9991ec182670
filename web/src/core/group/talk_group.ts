// Decides which group gets the user's speech. It equals package internal/handset/talkgroup, which states the rule, and
// passes the same test vectors. An empty string is no group, and each parameter now is a readClock() value.

export const CALL_ANSWER_TIMEOUT_MS = 10_000;
const CALL_START_TIMEOUT_MS = 20_000;
const READ_BACK_TIMEOUT_MS = 120_000;
const EMERGENCY_TIMEOUT_MS = 120_000;

export interface HeardBurst {
  group: string;
  token: string;
  isReplay?: boolean;
}

/** A reason to talk in group. */
interface Claim {
  readonly group: string;
  readonly expiresAt: number;
}

function isSameBurst(a: HeardBurst, b: HeardBurst | undefined): boolean {
  return a.group === b?.group && a.token === b.token && (a.isReplay ?? false) === (b.isReplay ?? false);
}

export class TalkGroupState {
  /** The group that the user was last shown or told. Only an action of the user or confirmMove changes it. */
  group = "";
  /** In descending precedence. */
  readonly claims: { call?: Claim; emergency?: Claim; readBack?: Claim } = {};
  private selected = "";
  private fallback = { group: "", unavailableGroups: [] as string[] };
  /** The latest bursts heard. Their further frames do not undo an action of the user. */
  private lastCall: HeardBurst | undefined;
  /** From this time on lastCall is a new burst, as in a second replay. */
  private lastCallEnd = 0;
  private lastOrder: HeardBurst | undefined;
  private isTransmitting = false;

  get awaitedOrder(): HeardBurst | undefined {
    return this.claims.readBack && this.lastOrder;
  }

  /** The group that the owner must announce, and then pass to confirmMove. */
  get pendingMove(): string | undefined {
    const target = this.findTarget();
    return target === this.group || this.isTransmitting ? undefined : target;
  }

  /** The group that Talk would go to without a private call. */
  get groupAfterCall(): string {
    return this.applyFallback(this.replacedGroup);
  }

  /** The group for which speech in the fallback group is meant. */
  get replacedGroup(): string {
    const { emergency, readBack } = this.claims;
    return (emergency ?? readBack)?.group ?? this.selected;
  }

  /** The group of an emergency that awaits its acknowledgement. */
  get openEmergencyGroup(): string | undefined {
    const { emergency } = this.claims;
    return emergency?.expiresAt === Infinity ? emergency.group : undefined;
  }

  /** Returns the fallback group if speech for group belongs there, and otherwise group. */
  applyFallback(group: string): string {
    const isReplaced = group === "" || this.fallback.unavailableGroups.includes(group);
    return isReplaced && this.fallback.group !== "" ? this.fallback.group : group;
  }

  confirmMove(group: string): void {
    if (this.pendingMove === group) this.group = group;
  }

  selectGroup(group: string): void {
    this.selected = group;
    this.removeGroups(() => true);
    this.applyUserAction();
  }

  startCall(now: number, group: string): void {
    this.claims.call = { group, expiresAt: now + CALL_START_TIMEOUT_MS };
    this.applyUserAction();
  }

  endCall(): void {
    if (!this.claims.call) return;
    this.claims.call = undefined;
    this.applyUserAction();
  }

  /** It enters the fallback group without an announcement. */
  startEmergency(group: string): void {
    this.selected = group;
    this.continueEmergency(group);
  }

  /** Is startEmergency for an alarm that is already open in group. It keeps the selected group. */
  continueEmergency(group: string): void {
    this.removeGroups(() => true);
    if (group !== "") this.claims.emergency = { group, expiresAt: Infinity };
    this.group = this.findTarget();
  }

  acknowledgeEmergency(now: number): void {
    const { emergency } = this.claims;
    if (emergency?.expiresAt !== Infinity) return;
    this.claims.emergency = { ...emergency, expiresAt: now + EMERGENCY_TIMEOUT_MS };
    this.setSelected(this.selected);
  }

  withdrawEmergency(): void {
    this.claims.emergency = undefined;
  }

  moveEmergency(group: string): void {
    this.claims.emergency &&= { ...this.claims.emergency, group };
  }

  /** A change of the selected group that the user has not made, as by an incident or a profile. */
  setSelected(group: string): void {
    const { emergency } = this.claims;
    this.selected = group;
    if (emergency?.expiresAt !== Infinity && emergency?.group !== group) this.withdrawEmergency();
  }

  /** group is empty unless the site is cut off. */
  setFallback(group: string, unavailableGroups: string[]): void {
    this.fallback = { group, unavailableGroups };
  }

  removeGroups(isRemoved: (group: string) => boolean): void {
    this.removeClaims(({ group }) => isRemoved(group));
  }

  hearCall(now: number, burst: HeardBurst): void {
    // An emergency's speech pauses a replay.
    const isReplayedAgain = now >= this.lastCallEnd && this.openEmergencyGroup === undefined;
    const isNewBurst = !isSameBurst(burst, this.lastCall) || isReplayedAgain;
    this.lastCall = burst;
    this.lastCallEnd = now + CALL_ANSWER_TIMEOUT_MS;
    if (isNewBurst || burst.group === this.claims.call?.group)
      this.claims.call = { group: burst.group, expiresAt: this.lastCallEnd };
  }

  hearOrder(now: number, burst: HeardBurst): void {
    if (isSameBurst(burst, this.lastOrder) && !this.claims.readBack) return;
    this.lastOrder = burst;
    this.claims.readBack = { group: burst.group, expiresAt: now + READ_BACK_TIMEOUT_MS };
  }

  /** Keeps Talk in its group until endTransmission. Returns the order that the speech from now on reads back. */
  beginTransmission(isEmergency: boolean): HeardBurst | undefined {
    this.isTransmitting = true;
    return !isEmergency && this.group === this.claims.readBack?.group ? this.lastOrder : undefined;
  }

  endTransmission(now: number): void {
    if (this.isTransmitting && this.claims.call?.group === this.group)
      this.claims.call = { group: this.group, expiresAt: now + CALL_ANSWER_TIMEOUT_MS };
    this.isTransmitting = false;
  }

  completeReadBack({ group, token }: HeardBurst): void {
    if (group === this.lastOrder?.group && token === this.lastOrder.token) this.claims.readBack = undefined;
  }

  /** Applies the timeouts, except those of the group of a transmission in progress. */
  expireClaims(now: number): void {
    this.removeClaims(
      ({ group, expiresAt }) => now >= expiresAt && !(this.isTransmitting && group === this.group),
    );
  }

  private removeClaims(isRemoved: (claim: Claim) => boolean): void {
    for (const name of ["call", "emergency", "readBack"] as const) {
      const claim = this.claims[name];
      if (claim && isRemoved(claim)) this.claims[name] = undefined;
    }
  }

  private findTarget(): string {
    return this.claims.call?.group ?? this.groupAfterCall;
  }

  /** It does not enter the fallback group, which the user has not asked for. */
  private applyUserAction(): void {
    if (this.group !== this.findTarget()) this.group = this.claims.call?.group ?? this.replacedGroup;
  }
}
