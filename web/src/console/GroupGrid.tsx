import { Plus, RotateCcw, Volume2, VolumeX, X, Zap } from "lucide-preact";
import { useState } from "preact/hooks";
import { replayLatestRecording } from "../core/replay";
import { Confirmation, Dialog } from "../ui/Dialog";
import { GroupBadge, GroupCard, useScanToggle } from "../ui/GroupCard";
import { SearchList } from "../ui/SearchList";
import { useReportOutcome } from "../ui/Toast";
import { formatCount } from "../view/text";
import { IncidentDialog } from "./IncidentDialog";
import { ChosenNames, NamePicker, toggleName } from "./NamePicker";
import type { ConsoleContext } from "./context";

/** With more tiles, a line names the groups that can be heard, since their tiles may be scrolled away. */
const MAX_TILES_IN_VIEW = 16;

/** One tile for each group of the dispatcher. */
export function GroupGrid(context: ConsoleContext) {
  const { session } = context;
  const { groups, isConfirmed } = session.membership;
  const [dialog, setDialog] = useState<"incident" | "groups">();
  const closeDialog = () => setDialog(undefined);
  const joinedCount = groups.filter((group) => session.isJoined(group)).length;
  const countText = `${joinedCount < groups.length ? `${joinedCount} of ` : ""}${formatCount(groups.length, "group")}`;
  return (
    <section class="section" aria-label="Groups">
      <div class="section-heading">
        <h2>{isConfirmed || groups.length > 0 ? `Monitoring ${countText}` : "Groups unknown"}</h2>
        <button class="button" onClick={() => setDialog("groups")}>
          <Plus /> Add groups
        </button>
        <button class="button primary" onClick={() => setDialog("incident")}>
          <Zap /> New incident
        </button>
      </div>
      {groups.length > MAX_TILES_IN_VIEW && (
        <p class="truncate muted" aria-label="Active groups">
          Active now:{" "}
          {groups.filter((group) => session.reception.getReceiver(group).activeBurst).join(" · ") || "none"}
        </p>
      )}
      <SearchList
        label="tiles"
        class="tiles"
        source={groups}
        getText={String}
        getSortName={String}
        emptyText=""
        renderItem={(group) => <GroupTile key={group} {...context} group={group} />}
      />
      {dialog === "incident" && <IncidentDialog {...context} onClose={closeDialog} />}
      {dialog === "groups" && <AddGroupsDialog {...context} onClose={closeDialog} />}
    </section>
  );
}

function GroupTile({ session, api, group }: ConsoleContext & { group: string }) {
  const reportOutcome = useReportOutcome();
  const toggleScan = useScanToggle(session, group);
  const { membership } = session;
  const isMonitored = membership.isMonitored(group);
  const queueLength = session.getFloor(group)?.queue?.length ?? 0;
  const [isRemoving, setRemoving] = useState(false);
  return (
    <GroupCard session={session} group={group} class="tile">
      <div class="tile-badges">
        {session.alarms.board.hasAlarmInGroup(group) && <span class="badge emergency">Alarm</span>}
        {session.alarms.board.hasOwnedAlarmInGroup(group) && (
          <span class="badge incident">Unresolved alarm</span>
        )}
        <GroupBadge session={session} group={group} />
        {queueLength > 0 && <span class="badge">{queueLength} queued</span>}
      </div>
      <div class="tile-footer">
        <button
          class="icon-button"
          title={`Replay the last burst in ${group}`}
          onClick={() => reportOutcome(replayLatestRecording(session, group))}
        >
          <RotateCcw />
        </button>
        <button
          class="icon-button"
          title={`${isMonitored ? "Mute" : "Listen to"} ${group}`}
          disabled={
            group === membership.selection.selected ||
            membership.isIncident(group) ||
            membership.isAssigned(group)
          }
          onClick={toggleScan}
        >
          {isMonitored ? <Volume2 /> : <VolumeX />}
        </button>
        <button
          class="icon-button"
          title={`Remove the tile of ${group}`}
          disabled={membership.isFallback(group)}
          onClick={() => setRemoving(true)}
        >
          <X />
        </button>
      </div>
      {isRemoving && (
        <Confirmation
          title={`Remove ${group} from this console?`}
          label="Yes, remove"
          onConfirm={() => api.leaveGroup(group)}
          onClose={() => setRemoving(false)}
        >
          <p>{session.account.name} will no longer be a member.</p>
        </Confirmation>
      )}
    </GroupCard>
  );
}

function AddGroupsDialog({ session, api, onClose }: ConsoleContext & { onClose: () => void }) {
  const [groups, setGroups] = useState<string[]>([]);
  const toggleGroup = (group: string) => setGroups((current) => toggleName(current, group));
  const action = {
    label: "Add",
    isEnabled: groups.length > 0,
    run: () => api.joinGroups(groups),
  };
  return (
    <Dialog title="Add groups" action={action} onClose={onClose}>
      <p class="muted">Only members can listen, so this makes {session.account.name} a member.</p>
      <NamePicker
        api={api}
        kind="group"
        chosen={groups}
        existing={session.membership.groups}
        onToggle={toggleGroup}
      />
      <div class="chosen">
        <ChosenNames names={groups} onRemove={toggleGroup} />
      </div>
    </Dialog>
  );
}
