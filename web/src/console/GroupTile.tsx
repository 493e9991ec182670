import { Users, Volume2, VolumeX } from "lucide-preact";
import { describeFloor } from "../ui/floor_view";
import { ReplayButton } from "../ui/ReplayButton";
import type { ConsoleContext } from "./context";

export function GroupTile({ session, statuses, group }: ConsoleContext & { group: string }) {
  const status = statuses.get(group);
  const floor = describeFloor(session, group);
  const isMonitored = session.isMonitored(group);
  const isSelected = group === session.selection.selected;
  const state = status?.emergencies?.length ? "emergency" : floor.state;
  const holderText = !isMonitored && status?.holder ? `${status.holder.handset} (muted)` : floor.text;
  const isUnavailable = floor.state === "idle" && status?.has_majority === false;
  const queueLength = status?.queue?.length ?? 0;
  return (
    <article class="tile card" aria-label={group} aria-current={isSelected} data-state={state}>
      <button
        class="card-select"
        aria-label={`Select ${group}`}
        onClick={() => session.changeSelection({ selected: group })}
      >
        <strong class="truncate">{group}</strong>
        <span class="floor-line truncate">{isUnavailable ? "Unavailable" : holderText}</span>
      </button>
      <div class="tile-badges">
        {state === "emergency" && <span class="badge emergency">Emergency</span>}
        {status?.has_majority === false && <span class="badge error">No majority</span>}
        {session.isIncident(group) && <span class="badge incident">Incident</span>}
        {queueLength > 0 && <span class="badge">{queueLength} queued</span>}
      </div>
      <div class="tile-footer">
        <span class="tile-counts" title="Connected members">
          <Users /> {status?.member_count ? `${status.connected?.length ?? 0} / ${status.member_count}` : "–"}
        </span>
        <ReplayButton session={session} group={group} />
        <button
          class="icon-button"
          title={`${isMonitored ? "Mute" : "Listen to"} ${group}`}
          disabled={isSelected || session.isIncident(group)}
          onClick={() => session.toggleScan(group)}
        >
          {isMonitored ? <Volume2 /> : <VolumeX />}
        </button>
      </div>
    </article>
  );
}
