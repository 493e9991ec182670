// What the page says about private calls.
import { readClock } from "../core/base/clock";
import { isCallGroup, type OpenCall } from "../core/group/call_groups";
import { CALL_ANSWER_TIMEOUT_MS } from "../core/group/talk_group";
import type { Session } from "../core/session";
import { formatGroupName } from "./fallback_view";

/** Returns the name by which the user knows group, which may be a private call. */
export function describeGroupName({ membership, names }: Session, group: string): string {
  if (!isCallGroup(group)) return formatGroupName(group);
  const { current, unanswered, recent } = membership.calls;
  const peer = [current, ...unanswered, ...recent].find((call) => call?.group === group)?.peer;
  return peer ? `Call with ${names.lookUp(peer)}` : formatGroupName(group);
}

export function describeCurrentCall(session: Session, call: OpenCall): { text: string; detail: string } {
  const name = session.names.lookUp(call.peer);
  const { talkGroup = "", membership, transmitter } = session;
  if (talkGroup !== call.group) {
    const detail = `This press stays in ${describeGroupName(session, talkGroup)}; the next goes only to ${name}.`;
    return { text: `Private call from ${name}`, detail };
  }
  const group = membership.talk.groupAfterCall;
  const target = group === "" ? "The call ends" : `Talk returns to ${formatGroupName(group)}`;
  const seconds = transmitter.isButtonDown ? CALL_ANSWER_TIMEOUT_MS / 1000 : countSecondsUntil(call.endsAt);
  return {
    text: call.isUnreached
      ? `${name} may not hear you now, and then gets a missed call.`
      : `Talk goes only to ${name}.`,
    detail: `${target} in ${seconds} s.`,
  };
}

/** Returns undefined unless a call is being started, or has just failed to. */
export function describeCallAttempt(session: Session): { text: string; detail?: string } | undefined {
  const { attempt } = session.privateCalls;
  if (!attempt) return undefined;
  const name = session.names.lookUp(attempt.peer);
  if (!attempt.failure) return { text: `Calling ${name}…` };
  const group = describeGroupName(session, session.talkGroup ?? "your group");
  return {
    text: `No call with ${name}. ${attempt.failure.text}`,
    detail: `Talk returns to ${group} in ${countSecondsUntil(attempt.failure.endsAt)} s.`,
  };
}

function countSecondsUntil(time: number): number {
  return Math.max(Math.ceil((time - readClock()) / 1000), 0);
}
