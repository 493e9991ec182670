import { CallError } from "../core/connection/connection";
import { FALLBACK_PREFIX, type Alarm } from "../core/protocol/protocol";
import { Dialog } from "../ui/Dialog";
import { SearchList } from "../ui/SearchList";
import { useReportOutcome } from "../ui/Toast";
import { formatGroupName } from "../view/fallback_view";
import type { ConsoleContext } from "./context";

type AlarmProps = ConsoleContext & { alarm: Alarm };

/** Selects the alarm's group. If that has been closed or deleted, it leads to the sender's present groups. */
export function ListenButton({ alarm, isEnabled, ...context }: AlarmProps & { isEnabled: boolean }) {
  const reportOutcome = useReportOutcome();
  if (!alarm.group) return null;
  const isMember = context.session.membership.groups.includes(alarm.group);
  return (
    <button
      class="button"
      title={`${isMember ? "Select" : "Join and select"} ${formatGroupName(alarm.group)}, to hear it and talk in it`}
      disabled={!isEnabled}
      onClick={() => reportOutcome(listenToAlarm(context, alarm))}
    >
      Listen
    </button>
  );
}

async function listenToGroup(
  { session, api }: ConsoleContext,
  group: string,
  selectGroup = session.beginSelection(),
): Promise<void> {
  if (!session.membership.groups.includes(group)) await api.joinGroups([group]);
  selectGroup(group);
}

/** Returns false if group is closed or deleted, or is a fallback group that the console does not hear. */
async function tryListeningToGroup(
  context: ConsoleContext,
  group: string,
  selectGroup: (group: string) => void,
): Promise<boolean> {
  if (FALLBACK_PREFIX.test(group) && !context.session.membership.isFallback(group)) return false;
  try {
    await listenToGroup(context, group, selectGroup);
    return true;
  } catch (error) {
    if (error instanceof Error && error.cause instanceof CallError && error.cause.status === 404)
      return false;
    throw error;
  }
}

async function listenToAlarm(context: ConsoleContext, alarm: Alarm): Promise<string | undefined> {
  const { session, api, showDialog } = context;
  const selectGroup = session.beginSelection();
  if (await tryListeningToGroup(context, alarm.group, selectGroup)) return undefined;
  const groupName = formatGroupName(alarm.group);
  const sender = session.names.lookUpBoth(alarm.handset);
  // A handset's record follows its groups' records with a delay.
  const groups = ((await api.fetchHandset(alarm.handset)).groups ?? []).filter(
    (group) => group !== alarm.group,
  );
  const [firstGroup] = groups;
  if (!firstGroup)
    return `${groupName} is closed, and ${sender} is in no group. Open an incident to reach them.`;
  if (groups.length > 1) {
    showDialog((onClose) => (
      <SenderGroupsDialog {...context} alarm={alarm} groups={groups} onClose={onClose} />
    ));
    return undefined;
  }
  await listenToGroup(context, firstGroup, selectGroup);
  return `${groupName} is closed. Selected ${firstGroup}, the group of ${sender}.`;
}

function SenderGroupsDialog(props: AlarmProps & { groups: string[]; onClose: () => void }) {
  const { session, alarm, groups, onClose } = props;
  const reportOutcome = useReportOutcome();
  return (
    <Dialog title={`${formatGroupName(alarm.group)} is closed`} onClose={onClose}>
      <p class="muted">Listen to one of the groups of {session.names.lookUpBoth(alarm.handset)}:</p>
      <SearchList
        label="groups"
        isTransient
        source={groups}
        getText={String}
        getSortName={String}
        emptyText=""
        renderItem={(group) => (
          <button
            key={group}
            class="button choice"
            onClick={() => reportOutcome(listenToGroup(props, group).then(onClose))}
          >
            {group}
          </button>
        )}
      />
    </Dialog>
  );
}
