// What the page says about the orders that it has heard or given.
import type { GivenOrder, HeardOrder } from "../core/account/account_format";
import { FALLBACK_PREFIX } from "../core/protocol/protocol";
import type { OrderMember } from "../core/order/given_orders";
import { hasUnsentAnswer } from "../core/order/heard_orders";
import type { Session } from "../core/session";
import { formatGroupName } from "./fallback_view";
import { formatTime } from "./text";

const MAX_NAMED_MEMBERS = 3;

const OUTCOME_TEXTS: Record<string, string> = {
  live: "Heard it",
  replayed: "Replayed it",
  offline: "Was offline",
  other_group: "Was on another group",
  frames_lost: "Lost a part of it",
  sound_off: "Had the sound off",
  suspended: "Had the page suspended",
};

export function hasHeard({ outcome }: OrderMember): boolean {
  return outcome === "live" || outcome === "replayed";
}

export function describeOrderMember(member: OrderMember): string {
  const acknowledgement = member.acknowledgedAt && `acknowledged at ${formatTime(member.acknowledgedAt)}`;
  return [OUTCOME_TEXTS[member.outcome] ?? "No report yet", acknowledgement].filter(Boolean).join(", ");
}

export function viewGivenOrder(
  { givenOrders, names }: Session,
  order: GivenOrder,
): { text: string; detail: string; isComplete?: boolean } {
  const { status, isOutdated, isUnrecorded } = givenOrders.getProgress(order);
  const title = `Order in ${formatGroupName(order.group)} at ${formatTime(order.startedAt)}`;
  if (!order.isOrder) {
    const detail = "Your priority in this group is limited, or a server has not been upgraded yet.";
    return { text: `${title}: it went out as ordinary speech, without receipts`, detail };
  }
  if (!status) {
    const detail = isUnrecorded ? "It has no recording, so it has no receipts." : "Waiting for the servers…";
    return { text: `${title}: not known who heard it`, detail };
  }
  const { memberCount, heardCount, acknowledgedCount, readBackCount, isPartial } = status;
  const formatNumber = (count: number) => count.toLocaleString("en");
  const missing = status.members.filter((member) => !hasHeard(member)).slice(0, MAX_NAMED_MEMBERS);
  const otherCount = memberCount - heardCount - missing.length;
  const missingNames = missing.map(({ handset }) => names.lookUp(handset)).join(", ");
  const bound = isPartial || isOutdated ? "at least " : "";
  // A fallback group has no list of members, so its status is always partial.
  const isFallback = FALLBACK_PREFIX.test(order.group);
  const parts = [
    missingNames &&
      `Missing: ${missingNames}${otherCount > 0 ? ` and ${formatNumber(otherCount)} more` : ""}.`,
    `${formatNumber(acknowledgedCount)} acknowledged, ${formatNumber(readBackCount)} read back.`,
    bound &&
      (isFallback && !isOutdated
        ? "It counts only those that have reported."
        : "Some servers do not answer."),
  ];
  return {
    text: `${title}: heard by ${bound}${formatNumber(heardCount)} of ${bound && isPartial ? bound : ""}${formatNumber(memberCount)}`,
    detail: parts.filter(Boolean).join(" "),
    isComplete: !isPartial && memberCount > 0 && heardCount === memberCount,
  };
}

export function describeOrderOrigin(
  { names }: Session,
  order: Pick<HeardOrder, "talker" | "group" | "startedAt">,
): string {
  return `from ${names.lookUp(order.talker)} in ${formatGroupName(order.group)} at ${formatTime(order.startedAt)}`;
}

/** Says what has become of the user's answers, and where Talk goes. */
export function describeAnswers({ heardOrders, talkGroup }: Session, order: HeardOrder): string {
  const answers = [order.acknowledgement && "acknowledgement", order.readBack && "read-back"].filter(Boolean);
  const result = hasUnsentAnswer(order) ? "NOT CONFIRMED yet, still trying" : "sent";
  const parts = [
    answers.length > 0 && `Your ${answers.join(" and ")}: ${result}.`,
    heardOrders.findAwaitedReadBack() === order &&
      talkGroup === order.group &&
      `Talk reads it back in ${formatGroupName(order.group)}.`,
  ];
  return parts.filter(Boolean).join(" ");
}
