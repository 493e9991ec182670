// What the page says about private calls.
import { readClock } from "../core/base/clock";
import { isCallGroup, type OpenCall } from "../core/group/call_groups";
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
  const group = session.groupAfterCall;
  const target = group === undefined ? "The call ends" : `Talk returns to ${formatGroupName(group)}`;
  const seconds = Math.max(Math.ceil((call.endsAt - readClock()) / 1000), 0);
  return {
    text: call.isUnreached
      ? `${name} may not hear you now, and then gets a missed call.`
      : `Talk goes only to ${name}.`,
    detail: `${target} in ${seconds} s.`,
  };
}
