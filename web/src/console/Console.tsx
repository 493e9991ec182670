import { Plus, Siren, Zap } from "lucide-preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { MAX_SCANNED_GROUPS, type Session } from "../core/session";
import { TalkPanel } from "../ui/TalkPanel";
import { describeError, formatCount } from "../ui/text";
import { AdminApi } from "./admin_api";
import type { ConsoleContext } from "./context";
import { AddGroupsDialog, IncidentDialog } from "./Dialogs";
import { GroupDetails } from "./GroupDetails";
import { GroupTile } from "./GroupTile";
import { useGroupStatuses } from "./polling";
import { RingPanel } from "./RingPanel";

const TOAST_DURATION_MS = 4000;
const ALARM_INTERVAL_MS = 5000;

/** The dispatcher view. */
export function Console({ session }: { session: Session }) {
  const api = useMemo(() => new AdminApi(session), [session]);
  const [toast, setToast] = useState("");
  useEffect(() => {
    const timer = setTimeout(() => setToast(""), TOAST_DURATION_MS);
    return () => clearTimeout(timer);
  }, [toast]);
  const context: ConsoleContext = {
    session,
    api,
    statuses: useGroupStatuses(api, listPolledGroups(session)),
    reportOutcome: (action, successText) => void action.then(() => successText, describeError).then(setToast),
  };
  const { selected } = session.selection;
  return (
    <>
      <EmergencyBanners {...context} />
      <main class="console">
        <div class="console-side">
          <TalkPanel session={session} />
          {selected && <GroupDetails key={selected} {...context} group={selected} />}
        </div>
        <GroupGrid {...context} />
        {session.groups && <RingPanel api={api} />}
      </main>
      {toast && (
        <div class="toast" role="alert">
          {toast}
        </div>
      )}
    </>
  );
}

/** Returns the monitored groups and, up to a limit, the muted ones, whose emergencies must show too. */
function listPolledGroups(session: Session): string[] {
  return (
    session.groups?.filter((group, index) => index < MAX_SCANNED_GROUPS || session.isMonitored(group)) ?? []
  );
}

function EmergencyBanners({ session, api, statuses, reportOutcome }: ConsoleContext) {
  const alarms = [...statuses].filter(([, status]) => status.emergencies?.length);
  const hasAlarm = alarms.length > 0;
  useEffect(() => {
    if (!hasAlarm) return;
    const playAlarm = () => {
      if (session.transmitter.press?.phase !== "holding") session.speaker.playTone("emergency");
    };
    playAlarm();
    const timer = setInterval(playAlarm, ALARM_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [session, hasAlarm]);
  return alarms.map(([group, status]) => (
    <div key={group} class="banner" role="alert">
      <Siren />
      <span>
        Emergency in {group}: {status.emergencies?.join(", ")}
      </span>
      <button class="button small" onClick={() => session.changeSelection({ selected: group })}>
        Select
      </button>
      <button
        class="button small"
        onClick={() => reportOutcome(api.acknowledgeEmergency(group), "Emergency acknowledged")}
      >
        Acknowledge
      </button>
    </div>
  ));
}

function GroupGrid(context: ConsoleContext) {
  const { session } = context;
  const groups = session.groups ?? [];
  const [dialog, setDialog] = useState<"incident" | "groups">();
  const closeDialog = () => setDialog(undefined);
  return (
    <section class="section" aria-label="Groups">
      <div class="section-heading">
        <h2>
          Monitoring {formatCount(groups.filter((group) => session.isMonitored(group)).length, "group")}
        </h2>
        <button class="button small" onClick={() => setDialog("groups")}>
          <Plus /> Add groups
        </button>
        <button class="button small primary" onClick={() => setDialog("incident")}>
          <Zap /> New incident
        </button>
      </div>
      <div class="tiles">
        {groups.map((group) => (
          <GroupTile key={group} {...context} group={group} />
        ))}
      </div>
      {dialog === "incident" && <IncidentDialog {...context} onClose={closeDialog} />}
      {dialog === "groups" && <AddGroupsDialog {...context} onClose={closeDialog} />}
    </section>
  );
}
