import { Lock, Radar } from "lucide-preact";
import type { Session } from "../core/session";
import { CallButton } from "./CallButton";
import { GroupBadge, GroupCard, useScanToggle } from "./GroupCard";
import { History } from "./History";
import { SearchList } from "./SearchList";
import { Workspace } from "./Workspace";

/** The crew view. */
export function Handset({ session }: { session: Session }) {
  const { dispatcher } = session.membership.assigned;
  const groups = (
    <section class="section" aria-label="Groups">
      <CallButton session={session} handset={dispatcher}>
        Call your dispatcher
      </CallButton>
      <SearchList
        label="groups"
        source={session.membership.groups}
        getText={String}
        getSortName={(group) =>
          `${session.membership.isIncident(group) || session.membership.isFallback(group) ? 0 : 1} ${group}`
        }
        emptyText=""
        renderItem={(group) => <GroupRow key={group} session={session} group={group} />}
      />
    </section>
  );
  return <Workspace session={session} panels={{ Groups: groups, History: <History session={session} /> }} />;
}

function GroupRow({ session, group }: { session: Session; group: string }) {
  const toggleScan = useScanToggle(session, group);
  const { membership } = session;
  const scanRank = (membership.selection.scanned?.indexOf(group) ?? -1) + 1;
  return (
    <GroupCard session={session} group={group} class="row">
      {membership.isIncident(group) || membership.isAssigned(group) ? (
        <GroupBadge session={session} group={group} />
      ) : membership.assigned.isLocked && scanRank === 0 ? (
        <Lock class="muted" role="img" aria-label="Locked" />
      ) : (
        <button
          class="button"
          aria-label={`Scan ${group}`}
          aria-pressed={scanRank > 0}
          title="Hear this group while the selected group is silent. Lower numbers have priority."
          onClick={toggleScan}
        >
          <Radar /> Scan {scanRank > 0 && scanRank}
        </button>
      )}
    </GroupCard>
  );
}
