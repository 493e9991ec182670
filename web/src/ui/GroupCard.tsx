import type { ComponentChildren } from "preact";
import { MAX_SCANNED_GROUPS } from "../core/group/membership";
import type { Session } from "../core/session";
import { viewGroup } from "../view/group_view";
import { describeLastBurst } from "../view/page_view";
import { useReportOutcome } from "./Toast";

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
  const lastBurst = !membership.isDispatcher && state === "idle" && describeLastBurst(session, group);
  return (
    <article
      class={`card ${props.class}`}
      aria-label={group}
      aria-current={group === membership.selection.selected}
      data-state={state}
    >
      <button
        class="card-select"
        aria-label={`Select ${group}`}
        onClick={() => membership.selectGroup(group)}
      >
        <strong>{group}</strong>
        <span class="floor-line truncate" title={detail}>
          {state === "held" ? `${text} ${detail ?? ""}` : text}
        </span>
        {lastBurst && <small class="truncate">{lastBurst}</small>}
      </button>
      {props.children}
    </article>
  );
}

/** Returns a function that adds group to the scan list or removes it, or says why it cannot. */
export function useScanToggle({ membership }: Session, group: string): () => void {
  const reportOutcome = useReportOutcome();
  return () => {
    if (membership.isScanned(group) || !membership.isScanListFull) membership.toggleScan(group);
    else reportOutcome(`At most ${MAX_SCANNED_GROUPS} groups can be monitored. Mute another one first.`);
  };
}
