import type { Tone } from "../../audio/tones";
import { readClock } from "../base/clock";
import type { PrivateCall } from "../protocol/protocol";
import { TalkGroupState } from "./talk_group";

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

/** The private calls of the latest profile, and the one that Talk goes to. */
export class CallGroups {
  /** Oldest first. */
  recent: PrivateCall[] = [];
  /** The heard calls that have not moved Talk. */
  unanswered: OpenCall[] = [];
  /** The latest call that the user has started and talked in, if it timed out before the peer said anything. */
  withoutAnswer: Omit<OpenCall, "endsAt"> | undefined;
  /** The call that the user has started, until the peer talks. Each transmission moves endsAt. */
  private awaitingAnswer: (OpenCall & { hasTalked?: boolean }) | undefined;
  private readonly heardTokens = new Map<string, bigint>();
  private latest: Omit<OpenCall, "endsAt"> | undefined;

  /** onUnanswered gets each burst that has not moved Talk, and undefined once the user has answered the call. */
  constructor(
    private readonly playTone: (tone: Tone) => void,
    private readonly talk = new TalkGroupState(),
    private readonly onUnanswered?: (group: string, burst?: { talker: string; token: string }) => void,
  ) {}

  /** The call that has Talk, or gets it after the present transmission. */
  get current(): OpenCall | undefined {
    const { call } = this.talk.claims;
    return call && this.latest && { ...this.latest, endsAt: call.expiresAt };
  }

  get activeGroups(): string[] {
    return this.recent.filter(({ isActive }) => isActive).map(({ group }) => group);
  }

  isActive(group: string): boolean {
    return this.recent.some((call) => call.isActive && call.group === group);
  }

  startCall(call: Omit<OpenCall, "endsAt">): void {
    const isAnswer = this.unanswered.some(({ group }) => group === call.group);
    this.talk.startCall(readClock(), call.group);
    this.noteAnswer(call);
    this.awaitingAnswer = isAnswer ? undefined : this.current;
    this.withoutAnswer = undefined;
  }

  /** Call it repeatedly while a burst of a call plays. A second caller does not take Talk, even with mayMoveTalk. */
  noteHeardBurst(group: string, peer: string, token: bigint, mayMoveTalk: boolean): void {
    const isNewBurst = this.heardTokens.get(group) !== token;
    const index = this.unanswered.findIndex((other) => other.group === group);
    const { current } = this;
    this.heardTokens.set(group, token);
    if (this.awaitingAnswer?.group === group) this.awaitingAnswer = undefined;
    if (this.withoutAnswer?.group === group) this.withoutAnswer = undefined;
    if (isNewBurst && index < 0 && current?.group !== group) this.playTone("privateCall");
    if (current ? current.group === group : isNewBurst && mayMoveTalk) {
      this.talk.hearCall(readClock(), { group, token: String(token) });
      this.noteAnswer({ group, peer });
    } else if (isNewBurst || index >= 0) {
      const call = { group, peer, endsAt: readClock() + UNANSWERED_TIMEOUT_MS };
      this.unanswered.splice(index < 0 ? Infinity : index, 1, call);
      if (isNewBurst) this.onUnanswered?.(group, { talker: peer, token: String(token) });
    }
  }

  /** Call it repeatedly while a recording plays. Returns the peer if it is of a call that then has Talk. */
  noteReplay(group: string, token: string, mayMoveTalk: boolean): string | undefined {
    const peer = this.recent.find((call) => call.group === group)?.peer;
    if (peer === undefined || !(mayMoveTalk || this.current?.group === group)) return undefined;
    this.talk.hearCall(readClock(), { group, token, isReplay: true });
    if (this.talk.claims.call?.group !== group) return undefined;
    this.noteAnswer({ group, peer });
    return peer;
  }

  checkTimeouts(): void {
    this.checkAnswer();
    this.unanswered = this.unanswered.filter(({ endsAt }) => readClock() < endsAt);
    if (!this.current && this.unanswered.length === 0 && this.activeGroups.length === 0)
      this.heardTokens.clear();
  }

  endCall(): void {
    if (this.current) this.playTone("callEnded");
    this.talk.endCall();
  }

  private checkAnswer(): void {
    const { awaitingAnswer: awaited, current } = this;
    if (!awaited) return;
    if (current?.group === awaited.group) {
      awaited.hasTalked ||= current.endsAt !== awaited.endsAt;
      awaited.endsAt = current.endsAt;
      return;
    }
    if (awaited.hasTalked && readClock() >= awaited.endsAt) this.withoutAnswer = awaited;
    this.awaitingAnswer = undefined;
  }

  private noteAnswer(call: Omit<OpenCall, "endsAt">): void {
    this.latest = call;
    this.unanswered = this.unanswered.filter(({ group }) => group !== call.group);
    this.onUnanswered?.(call.group);
  }
}
