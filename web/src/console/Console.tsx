import { useMemo } from "preact/hooks";
import type { Session } from "../core/session";
import { History } from "../ui/History";
import { Workspace } from "../ui/Workspace";
import { AlarmPanel, canShowEarlierAlarms, EarlierAlarms } from "./AlarmPanel";
import { GroupDetails } from "./GroupDetails";
import { GroupGrid } from "./GroupGrid";
import { IncidentPanel } from "./IncidentPanel";
import { RecordingPanel } from "./RecordingPanel";
import { RingPanel } from "./RingPanel";
import { AdminApi } from "./admin_api";
import { usePolling } from "./polling";

const CLUSTER_POLL_INTERVAL_MS = 1500;

/** The dispatcher view. A panel for which the screen has no room becomes a tab. */
export function Console({ session }: { session: Session }) {
  const api = useMemo(() => new AdminApi(session), [session]);
  const cluster = usePolling(api.fetchCluster, CLUSTER_POLL_INTERVAL_MS);
  const context = { session, api };
  const { selected } = session.membership.selection;
  const hasDetailsArea = matchMedia("(min-width: 900px) and (min-height: 640px)").matches;
  const hasAsideArea = matchMedia("(min-width: 1280px)").matches;
  const details = selected && <GroupDetails key={selected} {...context} group={selected} cluster={cluster} />;
  const network = <RingPanel cluster={cluster} />;
  return (
    <Workspace
      session={session}
      alarms={<AlarmPanel {...context} />}
      details={hasDetailsArea && details}
      aside={hasAsideArea && network}
      panels={{
        Groups: <GroupGrid {...context} />,
        ...(!canShowEarlierAlarms() && { Alarms: <EarlierAlarms {...context} /> }),
        ...(!hasDetailsArea && { Details: details }),
        Incidents: <IncidentPanel {...context} />,
        History: <History session={session} />,
        Recordings: <RecordingPanel {...context} />,
        ...(!hasAsideArea && { Network: network }),
      }}
    />
  );
}
