import type { ComponentChildren } from "preact";
import { MAX_SCANNED_GROUPS } from "../core/group/membership";
import type { Session } from "../core/session";
import { formatGroupName } from "../view/fallback_view";
import { viewGroup } from "../view/group_view";
import { describeLastBurst } from "../view/page_view";
import { useReportOutcome } from "./Toast";

const LOCK_TEXT = "A dispatcher has locked your selection.";

interface GroupCardProps {
  session: Session;
  group: string;
  class: string;
  children: ComponentChildren;
}

/** A group's name and state. A tap anywhere outside children's buttons selects the group. */
export function GroupCard({ session, group, ...props }: GroupCardProps) {
  const { state, text, detail } = viewGroup(session, group);
  const { membership } = session;
  const reportOutcome = useReportOutcome();
  const selectGroup = () =>
    membership.maySelect(group) ? membership.selectGroup(group) : reportOutcome(LOCK_TEXT);
  const lastBurst = !membership.isDispatcher && state === "idle" && describeLastBurst(session, group);
  return (
    <article
      class={`card ${props.class}`}
      aria-label={group}
      aria-current={group === membership.talkGroup}
      data-state={state}
    >
      <button class="card-select" aria-label={`Select ${group}`} onClick={selectGroup}>
        <strong>{formatGroupName(group)}</strong>
        <span class="floor-line truncate" title={detail}>
          {state === "held" ? `${text} ${detail ?? ""}` : text}
        </span>
        {lastBurst && <small class="truncate">{lastBurst}</small>}
      </button>
      {props.children}
    </article>
  );
}

/** Says why the handset hears group whatever the user chooses, if it does. */
export function GroupBadge({ session: { membership }, group }: { session: Session; group: string }) {
  if (membership.isIncident(group)) return <span class="badge incident">Incident</span>;
  if (membership.isFallback(group)) return <span class="badge incident">Whole site</span>;
  if (membership.isBroadcast(group)) return <span class="badge broadcast">Broadcast</span>;
  if (!membership.isAssigned(group)) return null;
  return <span class="badge">{group === membership.assigned.homeGroup ? "Home" : "Always on"}</span>;
}

/** Returns a function that adds group to the scan list or removes it, or says why it cannot. */
export function useScanToggle({ membership }: Session, group: string): () => void {
  const reportOutcome = useReportOutcome();
  return () => {
    if (membership.isScanned(group)) membership.toggleScan(group);
    else if (membership.assigned.isLocked) reportOutcome(LOCK_TEXT);
    else if (!membership.isScanListFull) membership.toggleScan(group);
    else reportOutcome(`At most ${MAX_SCANNED_GROUPS} groups can be monitored. Mute another one first.`);
  };
}
