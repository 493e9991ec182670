import { useRef, useState } from "preact/hooks";
import { getAlarmKey, type Alarm } from "../core/protocol/protocol";
import { CallButton } from "../ui/CallButton";
import { Dialog } from "../ui/Dialog";
import { SearchList } from "../ui/SearchList";
import { useSettled } from "../ui/settling";
import { formatCount, formatTime } from "../view/text";
import { AlarmOrigin } from "./AlarmRow";
import type { ConsoleContext } from "./context";
import { ListenButton } from "./ListenButton";

type AlarmProps = ConsoleContext & { alarm: Alarm };

/** The alarms that a dispatcher has acknowledged and nobody has resolved. */
export function OwnedAlarms(context: ConsoleContext) {
  const { alarms, names } = context.session;
  const owned = alarms.board.listOwnedAlarms();
  if (owned.length === 0) return null;
  return (
    <section class="section owned-alarms" aria-label="Acknowledged alarms">
      <h2>{formatCount(owned.length, "acknowledged alarm")}</h2>
      <SearchList
        label="acknowledged alarms"
        isTransient
        source={owned}
        getText={({ handset, group, acknowledgedBy = "", notes = [] }) => [
          ...[handset, acknowledgedBy].flatMap((name) => [name, names.lookUp(name)]),
          group,
          ...notes.map(({ text }) => text),
        ]}
        emptyText=""
        renderItem={(alarm) => <OwnedAlarmRow key={getAlarmKey(alarm)} {...context} alarm={alarm} />}
      />
    </section>
  );
}

function OwnedAlarmRow({ alarm, ...context }: AlarmProps) {
  const lastButton = useRef<HTMLButtonElement>(null);
  const isSettled = useSettled("", lastButton);
  const showDialog = (isResolving: boolean) =>
    context.showDialog((onClose) => (
      <AlarmDialog key={getAlarmKey(alarm)} {...context} {...{ alarm, isResolving, onClose }} />
    ));
  const noteCount = alarm.notes?.length ?? 0;
  return (
    <div class="row card owned-row">
      <AlarmSummary {...context} alarm={alarm} maxNoteCount={1} />
      <div class="row">
        <CallButton session={context.session} handset={alarm.handset} isEnabled={isSettled} />
        <ListenButton {...context} alarm={alarm} isEnabled={isSettled} />
        <button ref={lastButton} class="button" onClick={() => showDialog(false)}>
          Notes{noteCount > 0 && ` (${noteCount})`}
        </button>
        <button class="button" disabled={!alarm.needsResolution} onClick={() => showDialog(true)}>
          Resolve
        </button>
      </div>
    </div>
  );
}

/** Shows the latest maxNoteCount notes. */
function AlarmSummary({ session: { names }, alarm, maxNoteCount }: AlarmProps & { maxNoteCount: number }) {
  const { acknowledgedBy, acknowledgedAt = "", resolvedBy, notes = [] } = alarm;
  const progress = [
    acknowledgedBy && `Acknowledged by ${names.lookUpBoth(acknowledgedBy)} at ${formatTime(acknowledgedAt)}`,
    resolvedBy && `resolved by ${names.lookUpBoth(resolvedBy)}`,
  ];
  return (
    <div class="row-text">
      <strong>{names.lookUpBoth(alarm.handset)}</strong>
      {alarm.isWithdrawn && <span class="badge">Withdrawn</span>}
      <AlarmOrigin alarm={alarm} />
      <small>
        {progress.filter(Boolean).join(", ")}
        {alarm.isUnconfirmed && <span class="warning"> · not yet confirmed by a second site</span>}
      </small>
      {notes.slice(-maxNoteCount).map(({ dispatcher, id, time, text }) => (
        <p key={`${id} ${dispatcher}`} class="alarm-note">
          <span class="muted">
            {formatTime(time)} {names.lookUpBoth(dispatcher)}:
          </span>{" "}
          {text}
        </p>
      ))}
    </div>
  );
}

/** Adds a note. With isResolving, the note is optional, and the presses of alarm are then resolved. */
function AlarmDialog({
  alarm,
  isResolving,
  onClose,
  ...context
}: AlarmProps & { isResolving: boolean; onClose: () => void }) {
  const { session, api } = context;
  // An attempt with an unknown outcome can be repeated, because an unchanged text keeps its ID.
  const [note, setNote] = useState({ id: "", text: "" });
  const text = note.text.trim();
  const isSettled = useSettled();
  const current = session.alarms.board.findAlarm(getAlarmKey(alarm));
  const submitChanges = async () => {
    if (text) await api.addAlarmNote(alarm, note.id, text);
    if (isResolving && (await api.resolveAlarm(alarm)).sequence > alarm.sequence)
      throw new Error("The alarm stays, because its sender has pressed again.");
  };
  const action = isResolving
    ? { label: "Yes, resolve", isEnabled: isSettled, run: submitChanges }
    : { label: "Add note", isEnabled: text !== "", run: submitChanges };
  return (
    <Dialog
      title={isResolving ? "Remove this alarm from all consoles?" : "Notes"}
      action={action}
      onClose={onClose}
    >
      <label class="field">
        {isResolving ? "Closing note (optional)" : "New note"}
        <input
          autofocus
          value={note.text}
          onInput={({ currentTarget }) =>
            setNote({ id: crypto.randomUUID().replaceAll("-", ""), text: currentTarget.value })
          }
        />
      </label>
      {!current && <p class="warning">This alarm has been resolved.</p>}
      <AlarmSummary {...context} alarm={current ?? alarm} maxNoteCount={Infinity} />
    </Dialog>
  );
}
