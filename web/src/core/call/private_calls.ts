import { saveAccount } from "../account/account";
import type { Account } from "../account/account_format";
import { readClock } from "../base/clock";
import { CallError, type Connection } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import { isCallGroup, type CallGroups } from "../group/call_groups";
import type { PrivateCall } from "../protocol/protocol";
import type { OpenTokens } from "../recording/open_tokens";
import type { RecordingPage } from "../recording/recordings";

/** Equals state.MaxRecentCalls. A shorter list of a profile has every call whose recordings may exist. */
const MAX_RECENT_CALLS = 32;
/** The bursts of a call that the page has forgotten count as missed if that call is repeated within their retention. */
const MAX_TRACKED_CALLS = 256;
const RETRY_INTERVAL_MS = 3000;
/** A user who has chosen to call presses Talk within this time, whether or not the call has started. */
const FAILURE_TIMEOUT_MS = 5000;

const REFUSAL_TEXTS: Record<string, string> = {
  not_permitted: "You may not call this handset.",
  no_such_handset: "This handset does not exist, or has no access.",
  no_dispatcher: "No dispatcher is set for this handset.",
  upgrade_pending: "Private calls work once every server is upgraded.",
  overloaded: "The network is busy. Try again in a moment.",
  no_quorum: "The call did not start, because some servers are down. Try again.",
};

type StartReply = { group: string; peer: string; isPeerReached: boolean } | { refusal: string };

/** Starts private calls, and finds the bursts that the page has missed of them. */
export class PrivateCalls {
  /** The call that is being started, or that has failed to. Meanwhile speech is meant for peer, and so goes nowhere. */
  attempt: { peer: string; failure?: { text: string; endsAt: number } } | undefined;
  private nextCheckAt = 0;
  private nextResumeAt = 0;

  constructor(
    private readonly account: Account,
    private readonly groups: CallGroups,
    private readonly tokens: OpenTokens,
    private readonly pool: Pick<ConnectionPool, "sendCall">,
  ) {}

  /** Moves Talk to the call with peer. Resolves to false if endCall or another call has replaced this one. */
  async startCall(peer: string): Promise<boolean> {
    const attempt: PrivateCalls["attempt"] = (this.attempt = { peer });
    try {
      const reply = await this.requestCall(peer).catch((error: unknown) => {
        if (error instanceof CallError && [403, 404].includes(error.status ?? 0))
          return { refusal: "upgrade_pending" };
        throw error;
      });
      if (attempt !== this.attempt) return false;
      if ("refusal" in reply) throw new Error(REFUSAL_TEXTS[reply.refusal] ?? reply.refusal);
      this.attempt = undefined;
      this.groups.startCall({ group: reply.group, peer, isUnreached: !reply.isPeerReached });
      return true;
    } catch (error) {
      attempt.failure = { text: (error as Error).message, endsAt: readClock() + FAILURE_TIMEOUT_MS };
      throw error;
    }
  }

  /** Call it repeatedly while the user hears a recording of the call with peer, whose floor may accept no press any more. */
  resumeCall(peer: string): void {
    if (readClock() < this.nextResumeAt) return;
    this.nextResumeAt = readClock() + RETRY_INTERVAL_MS;
    // A press in a call that has not resumed is refused.
    this.requestCall(peer).catch((error: unknown) => console.warn("Resuming a call failed:", error));
  }

  private requestCall(peer: string): Promise<StartReply> {
    return this.pool.sendCall({ type: "call", method: "POST", path: "/browser/private-call", body: peer });
  }

  /** Returns whether it has ended a failed attempt. That outlasts each press. */
  expireFailure(isButtonDown: boolean): boolean {
    const failure = this.attempt?.failure;
    if (failure && isButtonDown) failure.endsAt = readClock() + FAILURE_TIMEOUT_MS;
    if (!failure || readClock() < failure.endsAt) return false;
    this.attempt = undefined;
    return true;
  }

  /** Returns Talk to where it was before the failed attempt, which can be another call. */
  dismissFailure(): void {
    if (this.attempt?.failure) this.attempt = undefined;
  }

  /** Returns Talk to the user's group, also from a call that is being started. */
  endCall(): void {
    this.attempt = undefined;
    this.groups.endCall();
  }

  /** Returns the groups that have become active, whose bursts since their last tokens the gateway must report. */
  applyCalls(calls: PrivateCall[]): string[] {
    const activated = calls.filter(({ group, isActive }) => isActive && !this.groups.isActive(group));
    this.groups.recent = calls;
    const checked = new Map(this.account.checkedCalls);
    const unlisted = [...checked].filter(([group]) => !calls.some((call) => call.group === group));
    const tracked = new Map([
      ...(calls.length < MAX_RECENT_CALLS ? [] : unlisted.slice(calls.length - MAX_TRACKED_CALLS)),
      ...calls.map(({ group }): [string, number] => [group, checked.get(group) ?? 0]),
    ]);
    if (tracked.size + checked.size === 0) return [];
    this.account.checkedCalls = [...tracked];
    this.tokens.retainGroups((group) => !isCallGroup(group) || tracked.has(group));
    for (const { group } of calls) this.tokens.startGroup(group, 0n);
    saveAccount(this.account);
    return activated.map(({ group }) => group);
  }

  /** Opens the tokens of one call that has ended, which no gateway may have seen while the page was away. */
  async checkEndedCall(primary: Connection): Promise<void> {
    const checked = new Map(this.account.checkedCalls);
    const unchecked = this.groups.recent.filter(
      ({ group, isActive, openedAt }) => !isActive && checked.get(group) !== openedAt,
    );
    // A range without a majority must not delay the calls of the others.
    const call = unchecked[Math.floor(Math.random() * unchecked.length)];
    if (!call || readClock() < this.nextCheckAt || primary.mode !== "primary") return;
    const { group, openedAt } = call;
    this.nextCheckAt = Infinity;
    const page = (await primary
      .sendCall({ type: "list_recordings", group, token: "0" })
      .catch((error: unknown) =>
        error instanceof CallError && error.status === 403 ? { recordings: [] } : { isPartial: true },
      )) as Partial<RecordingPage>;
    this.nextCheckAt = page.isPartial ? readClock() + RETRY_INTERVAL_MS : 0;
    const [afterToken, lastToken] = [this.tokens.getLastToken(group), page.recordings?.[0]?.token];
    if (afterToken !== undefined && lastToken !== undefined && BigInt(afterToken) < BigInt(lastToken)) {
      this.tokens.observeToken(group, BigInt(lastToken));
      primary.send({ type: "mode", mode: primary.mode, openRanges: [[group, afterToken, lastToken]] });
    }
    if (!page.isPartial)
      this.account.checkedCalls = [...new Map(this.account.checkedCalls).set(group, openedAt)];
    saveAccount(this.account);
  }
}
