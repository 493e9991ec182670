import { useMemo, useState } from "preact/hooks";
import type { Session } from "../core/session";
import { History } from "../ui/History";
import { Workspace } from "../ui/Workspace";
import { AlarmPanel, canShowEarlierAlarms, canShowOwnedAlarms, EarlierAlarms } from "./AlarmPanel";
import type { ConsoleContext, DialogRenderer } from "./context";
import { GroupDetails } from "./GroupDetails";
import { GroupGrid } from "./GroupGrid";
import { IncidentPanel } from "./IncidentPanel";
import { RecordingPanel } from "./RecordingPanel";
import { RingPanel } from "./RingPanel";
import { AdminApi } from "./admin_api";
import { OwnedAlarms } from "./OwnedAlarms";
import { usePolling } from "./polling";

const CLUSTER_POLL_INTERVAL_MS = 1500;

/** The dispatcher view. A panel for which the screen has no room becomes a tab. */
export function Console({ session }: { session: Session }) {
  const api = useMemo(() => new AdminApi(session), [session]);
  const cluster = usePolling(api.fetchCluster, CLUSTER_POLL_INTERVAL_MS);
  const [dialog, setDialog] = useState<{ render: DialogRenderer }>();
  const context: ConsoleContext = { session, api, showDialog: (render) => setDialog({ render }) };
  const listsEarlierAlarms = !canShowEarlierAlarms();
  const listsOwnedAlarms = !canShowOwnedAlarms(context) && session.alarms.board.listOwnedAlarms().length > 0;
  const alarmTab = (
    <>
      {listsEarlierAlarms && <EarlierAlarms {...context} />}
      {listsOwnedAlarms && <OwnedAlarms {...context} />}
    </>
  );
  const selected = session.membership.talkGroup;
  const hasDetailsArea = matchMedia("(min-width: 900px) and (min-height: 640px)").matches;
  const hasAsideArea = matchMedia("(min-width: 1280px)").matches;
  const details = selected && <GroupDetails key={selected} {...context} group={selected} cluster={cluster} />;
  const network = <RingPanel cluster={cluster} />;
  return (
    <Workspace
      session={session}
      alarms={
        <>
          <AlarmPanel {...context} />
          {dialog?.render(() => setDialog(undefined))}
        </>
      }
      details={hasDetailsArea && details}
      aside={hasAsideArea && network}
      panels={{
        Groups: <GroupGrid {...context} />,
        ...((listsEarlierAlarms || listsOwnedAlarms) && { Alarms: alarmTab }),
        ...(!hasDetailsArea && { Details: details }),
        Incidents: <IncidentPanel {...context} />,
        History: <History session={session} />,
        Recordings: <RecordingPanel {...context} />,
        ...(!hasAsideArea && { Network: network }),
      }}
    />
  );
}
