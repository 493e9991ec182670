// What the page says while its site is cut off.
import { CALL_PREFIX, isCallGroup } from "../core/group/call_groups";
import { FALLBACK_PREFIX, type Server } from "../core/protocol/protocol";
import type { Session } from "../core/session";

/** Returns the name by which users know group. */
export function formatGroupName(group: string): string {
  if (isCallGroup(group)) return group.replace(CALL_PREFIX, "Call of ").replace("~", " and ");
  return group.replace(FALLBACK_PREFIX, "Fallback ");
}

/** Returns the fallback groups that servers and their sites can have. */
export function listFallbackGroups(servers: Server[]): string[] {
  return [
    ...new Set(servers.map(({ site }) => `_fallback-${site}`)),
    ...servers.map(({ name }) => `_fallback@${name}`),
  ];
}

export function describeFallback({
  membership,
  talkGroup,
}: Session): { text: string; detail: string } | undefined {
  const { group, isActive } = membership.fallback.state;
  if (!group) return undefined;
  const name = formatGroupName(group);
  if (!isActive) return { text: `Your groups work. You still hear ${name}.`, detail: "It ends by itself." };
  if (talkGroup !== group && membership.talkGroup === group)
    return {
      text: "Your site is cut off.",
      detail: `Talk stays in ${formatGroupName(talkGroup ?? "")} for now, and then goes to ${name}.`,
    };
  return talkGroup === group
    ? {
        text: `Your site is cut off. Talk goes to ${name}.`,
        detail: "Every crew and dispatcher in the site hears it. Talk returns by itself.",
      }
    : {
        text: `Your site is cut off, but ${formatGroupName(talkGroup ?? "your group")} works in it.`,
        detail: `You also hear ${name}, in which the other crews talk.`,
      };
}
