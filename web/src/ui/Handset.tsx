import { Radar } from "lucide-preact";
import type { Session } from "../core/session";
import { describeFloor } from "./floor_view";
import { TalkPanel } from "./TalkPanel";

/** The crew view. */
export function Handset({ session }: { session: Session }) {
  return (
    <main class="handset">
      <TalkPanel session={session} />
      <section class="group-list" aria-label="Groups">
        <h2>Groups</h2>
        {session.groups?.map((group) => (
          <GroupRow key={group} session={session} group={group} />
        ))}
      </section>
    </main>
  );
}

function GroupRow({ session, group }: { session: Session; group: string }) {
  const floor = describeFloor(session, group);
  const scanRank = (session.selection.scanned?.indexOf(group) ?? -1) + 1;
  return (
    <div class="group-row card" data-state={floor.state} aria-current={group === session.selection.selected}>
      <button
        class="card-select"
        aria-label={`Select ${group}`}
        onClick={() => session.changeSelection({ selected: group })}
      >
        <strong class="truncate">{group}</strong>
        <span class="floor-line truncate">{floor.text}</span>
      </button>
      {session.isIncident(group) ? (
        <span class="badge incident">Incident</span>
      ) : (
        <button
          class="button small"
          aria-label={`Scan ${group}`}
          aria-pressed={scanRank > 0}
          title="Hear this group while the selected group is silent. Lower numbers have priority."
          onClick={() => session.toggleScan(group)}
        >
          <Radar /> Scan {scanRank > 0 && scanRank}
        </button>
      )}
    </div>
  );
}
