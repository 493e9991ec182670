import { ignoreLastTokens, saveAccount } from "../account/account";
import type { Account } from "../account/account_format";
import { readClock } from "../base/clock";
import { CallError, type Connection } from "../connection/connection";
import { isCallGroup } from "../group/call_groups";
import type { Membership } from "../group/membership";
import { FALLBACK_PREFIX, type Floor, type Profile } from "../protocol/protocol";
import type { OpenTokens } from "./open_tokens";
import type { RecordingPage } from "./recordings";

/** Equals slowJoinDuration of the Go client. A burst can start and end unseen during a longer join. */
const SLOW_JOIN_MS = 700;
const RETRY_INTERVAL_MS = 3000;

interface PendingJoin {
  /** Both are readClock() values. */
  selectedAt: number;
  leftAt?: number;
  retryAt: number;
  /** Whether the membership began and ended between two profiles. */
  isUnseen?: boolean;
}

/**
 * Makes the open tokens cover the time during which each group was monitored. The page may have been without
 * coverage at a change of selection, so it uses a floor only once the gateway has confirmed that change.
 */
export class MonitoredTokens {
  private readonly pendingJoins = new Map<string, PendingJoin>();
  /** The latest primary gateway that had each group in its selection. It reports the bursts that it missed itself. */
  private readonly monitoringGateways = new Map<string, Connection>();
  private isListing = false;
  /** For each fallback group that has ended, the readClock() of the next request for its last token. */
  private readonly fallbackRetryTimes = new Map<string, number>();

  constructor(
    private readonly account: Account,
    private readonly tokens: OpenTokens,
    private readonly membership: Membership,
  ) {
    const belongsToOtherTab = (group: string) =>
      !account.departedGroups?.includes(group) && !FALLBACK_PREFIX.test(group);
    ignoreLastTokens(account, this.listDepartedGroups().filter(belongsToOtherTab));
    const offset = readClock() - Date.now();
    for (const { group, selectedAt, leftAt, isUnseen } of account.pendingJoins ?? []) {
      // Any other belongs to another tab's selection.
      if (leftAt !== undefined || membership.isMonitored(group))
        this.pendingJoins.set(group, {
          selectedAt: selectedAt + offset,
          leftAt: leftAt && leftAt + offset,
          retryAt: 0,
          isUnseen,
        });
    }
  }

  /** The groups that are no longer monitored, and whose floor must still say up to which token they were. */
  listDepartedGroups(): string[] {
    return this.listGroups().filter((group) => !this.membership.isMonitored(group));
  }

  /** isLocal says that the page made the change. */
  handleSelectionChange(isLocal: boolean): void {
    const { groups } = this.membership;
    this.tokens.retainGroups(
      (group) =>
        groups.includes(group) ||
        this.membership.isMonitored(group) ||
        isCallGroup(group) ||
        FALLBACK_PREFIX.test(group),
    );
    this.account.departedGroups = this.listDepartedGroups();
    for (const group of isLocal ? groups : []) {
      const isNew = this.membership.isMonitored(group) && this.tokens.getLastToken(group) === undefined;
      if (isNew && !this.pendingJoins.has(group))
        this.pendingJoins.set(group, { selectedAt: readClock(), retryAt: 0 });
    }
    for (const [group, join] of this.pendingJoins) {
      join.leftAt = this.membership.isMonitored(group) ? undefined : (join.leftAt ?? readClock());
      this.setJoin(group, join);
    }
  }

  /** Treats a membership that began and ended between two profiles as a join that lasted from one to the other. */
  handleProfile({ version, groups, endedGroups = [] }: Profile): void {
    const previous = this.account.latestProfile;
    if (previous && version <= previous.version) return;
    const endedAt = Math.max(previous?.endedAt ?? 0, ...endedGroups.map(([, time]) => time));
    this.account.latestProfile = { version, groups, endedAt, receivedAt: Date.now() };
    const leftAt = readClock();
    for (const [group, time] of endedGroups) {
      if (!previous || time <= previous.endedAt || previous.groups.includes(group) || groups.includes(group))
        continue;
      const selectedAt = leftAt - (Date.now() - previous.receivedAt);
      this.setJoin(group, { selectedAt, leftAt, retryAt: 0, isUnseen: true });
    }
    saveAccount(this.account);
  }

  applyFloors(primary: Connection): void {
    if (!primary.isUsable || !primary.hasConfirmedSelection) return;
    for (const group of this.listGroups()) {
      const floor = primary.floors.get(group);
      if (this.membership.isMonitored(group)) this.monitoringGateways.set(group, primary);
      else if (FALLBACK_PREFIX.test(group)) void this.endFallbackGroup(primary, group);
      else if (!floor?.isAvailable) continue;
      else if (this.monitoringGateways.get(group) === primary)
        this.endGroup(primary, group, BigInt(floor.token));
      else if (!this.isListing) void this.endGroupAfterOutage(primary, group, BigInt(floor.token));
    }
    for (const [group, join] of this.pendingJoins) {
      if (this.membership.isMonitored(group)) {
        const floor = primary.floors.get(group);
        if (!floor?.isAvailable) continue;
        this.handleFloor(floor);
      }
      if ((join.leftAt ?? readClock()) - join.selectedAt <= SLOW_JOIN_MS) this.setJoin(group, undefined);
      else if (!this.isListing && readClock() >= join.retryAt) void this.openSlowJoin(primary, group, join);
    }
  }

  /** The first floor of a group tells from which token onward a silent group's bursts can be missed. */
  handleFloor({ group, isAvailable, token, holder }: Floor): void {
    if (isAvailable) this.startGroup(group, BigInt(token) - (holder ? 1n : 0n));
  }

  startGroup(group: string, lastToken: bigint): void {
    if (this.membership.isMonitored(group)) this.tokens.startGroup(group, lastToken);
  }

  /** The tokens of private calls stay open while those are not monitored. */
  private listGroups(): string[] {
    return this.tokens.listGroups().filter((group) => !isCallGroup(group));
  }

  /** Also changes the account, which is saved together with its open tokens. */
  private setJoin(group: string, join: PendingJoin | undefined): void {
    this.account.pendingJoins = this.account.pendingJoins?.filter((other) => other.group !== group) ?? [];
    if (!join) return void this.pendingJoins.delete(group);
    this.pendingJoins.set(group, join);
    const { selectedAt, leftAt, isUnseen } = join;
    const offset = Date.now() - readClock();
    this.account.pendingJoins.push({
      group,
      selectedAt: selectedAt + offset,
      leftAt: leftAt && leftAt + offset,
      isUnseen,
    });
  }

  private endGroup(primary: Connection, group: string, lastToken: bigint): void {
    this.openRange(primary, group, BigInt(this.tokens.getLastToken(group) ?? lastToken), lastToken);
    this.tokens.retainGroups((other) => other !== group);
    this.monitoringGateways.delete(group);
    this.account.departedGroups = this.listDepartedGroups();
  }

  /** A gateway's first report of a floor can be seconds old, so a recording may have a later token. */
  private async endGroupAfterOutage(primary: Connection, group: string, floorToken: bigint): Promise<void> {
    this.isListing = true;
    const listing = primary.sendCall({
      type: "list_recordings",
      group,
      token: "0",
    }) as Promise<RecordingPage>;
    const recordedToken = BigInt((await listing.catch(() => undefined))?.recordings[0]?.token ?? 0);
    this.isListing = false;
    if (!primary.isClosed && !this.membership.isMonitored(group))
      this.endGroup(primary, group, recordedToken > floorToken ? recordedToken : floorToken);
  }

  /** A gateway reports no floor of a fallback group that it has left or never joined, so the recordings end it. */
  private async endFallbackGroup(primary: Connection, group: string): Promise<void> {
    if (readClock() < (this.fallbackRetryTimes.get(group) ?? 0)) return;
    this.fallbackRetryTimes.set(group, Infinity);
    const page = (await primary
      .sendCall({ type: "list_recordings", group, token: "0" })
      .catch((error: unknown) => ({
        isPartial: !(error instanceof CallError && error.status === 403),
      }))) as Partial<RecordingPage>;
    this.fallbackRetryTimes.set(group, readClock() + RETRY_INTERVAL_MS);
    const afterToken = this.tokens.getLastToken(group);
    if (primary.isClosed || this.membership.isMonitored(group) || afterToken === undefined) return;
    const recordedToken = BigInt(page.recordings?.[0]?.token ?? 0);
    this.endGroup(primary, group, recordedToken);
    if (page.isPartial)
      this.tokens.startGroup(group, recordedToken > BigInt(afterToken) ? recordedToken : BigInt(afterToken));
  }

  /** Opens the tokens of the bursts that started between the selection of group and its first floor. */
  private async openSlowJoin(primary: Connection, group: string, join: PendingJoin): Promise<void> {
    this.isListing = true;
    try {
      const found =
        join.isUnseen || this.membership.groups.includes(group)
          ? await listTokensDuring(primary, group, join)
          : [];
      this.openRange(primary, group, (found.at(-1) ?? 1n) - 1n, found[0] ?? 0n);
      this.setJoin(group, undefined);
    } catch (error) {
      if (join.isUnseen && error instanceof CallError && error.status === 403) this.setJoin(group, undefined);
      join.retryAt = readClock() + RETRY_INTERVAL_MS;
    }
    this.isListing = false;
  }

  private openRange(primary: Connection, group: string, afterToken: bigint, lastToken: bigint): void {
    if (afterToken >= lastToken) return;
    const openRanges = [this.tokens.addRange(group, String(afterToken), String(lastToken))];
    if (primary.mode === "primary") primary.send({ type: "mode", mode: "primary", openRanges });
  }
}

/** Resolves to the tokens of the recordings of group that started from selectedAt to leftAt, newest first. */
async function listTokensDuring(
  connection: Connection,
  group: string,
  { selectedAt, leftAt = Infinity }: PendingJoin,
): Promise<bigint[]> {
  const tokens: bigint[] = [];
  for (let token = "0"; ;) {
    const page = (await connection.sendCall({ type: "list_recordings", group, token })) as RecordingPage;
    if (page.isPartial) throw new Error(`the list of recordings of group ${group} is partial`);
    const clockOffset = Date.parse(page.listedAt) - readClock();
    const convertToLocal = (date: string) => Date.parse(date) - clockOffset;
    const recent = page.recordings.filter(({ startedAt }) => convertToLocal(startedAt) >= selectedAt);
    tokens.push(
      ...recent
        .filter(({ startedAt }) => convertToLocal(startedAt) <= leftAt)
        .map((recording) => BigInt(recording.token)),
    );
    token = page.nextToken;
    if (token === "0" || recent.length < page.recordings.length) return tokens;
  }
}
