import type { Tone } from "../../audio/tones";
import { readClock } from "../base/clock";
import type { PrivateCall } from "../protocol/protocol";

/** Equal client.CallAnswerTimeout and client.CallStartTimeout. */
const CALL_ANSWER_TIMEOUT_MS = 10_000;
export const CALL_START_TIMEOUT_MS = 20_000;
/** A dispatcher may have to finish another conversation before it answers. */
const UNANSWERED_TIMEOUT_MS = 30_000;
export const CALL_PREFIX = "_call-";

/** Equals wire.IsCallGroup. */
export function isCallGroup(group: string): boolean {
  return group.startsWith(CALL_PREFIX);
}

/** A call in which the user has just talked or heard a burst, until the readClock() of endsAt. */
export interface OpenCall {
  group: string;
  peer: string;
  endsAt: number;
  /** Whether the servers could not confirm that the peer hears it. */
  isUnreached?: boolean;
}

/** The private calls of the latest profile, and the one that Talk goes to. Equals the Go client's callState. */
export class CallGroups {
  /** Oldest first. */
  recent: PrivateCall[] = [];
  current: OpenCall | undefined;
  /** The heard calls that have not moved Talk. */
  unanswered: OpenCall[] = [];
  private readonly heardTokens = new Map<string, bigint>();

  constructor(private readonly playTone: (tone: Tone) => void) {}

  get activeGroups(): string[] {
    return this.recent.filter(({ isActive }) => isActive).map(({ group }) => group);
  }

  isActive(group: string): boolean {
    return this.recent.some((call) => call.isActive && call.group === group);
  }

  enterCall(call: OpenCall): void {
    this.current = call;
    this.unanswered = this.unanswered.filter(({ group }) => group !== call.group);
  }

  /** Call it repeatedly while a burst of a call plays. A second caller does not take Talk, even with mayMoveTalk. */
  noteHeardBurst(group: string, peer: string, token: bigint, mayMoveTalk: boolean): void {
    const call = { group, peer, endsAt: readClock() + CALL_ANSWER_TIMEOUT_MS };
    const isNewBurst = this.heardTokens.get(group) !== token;
    const index = this.unanswered.findIndex((other) => other.group === group);
    this.heardTokens.set(group, token);
    if (this.current?.group === group) {
      this.enterCall(call);
      return;
    }
    if (isNewBurst && index < 0) this.playTone("privateCall");
    if (isNewBurst && mayMoveTalk && !this.current) this.enterCall(call);
    else if (isNewBurst || index >= 0)
      this.unanswered.splice(index < 0 ? Infinity : index, 1, {
        ...call,
        endsAt: readClock() + UNANSWERED_TIMEOUT_MS,
      });
  }

  /** pressGroup is that of the open press, if any. */
  checkTimeouts(pressGroup: string | undefined): void {
    const now = readClock();
    if (this.current && this.current.group === pressGroup) this.current.endsAt = now + CALL_ANSWER_TIMEOUT_MS;
    if (this.current && now >= this.current.endsAt) this.endCall();
    this.unanswered = this.unanswered.filter(({ endsAt }) => now < endsAt);
    if (!this.current && this.unanswered.length === 0 && this.activeGroups.length === 0)
      this.heardTokens.clear();
  }

  endCall(): void {
    if (this.current) this.playTone("callEnded");
    this.current = undefined;
  }
}
