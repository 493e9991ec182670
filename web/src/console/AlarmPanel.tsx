import { getAlarmKey } from "../core/protocol/protocol";
import { SearchList } from "../ui/SearchList";
import { countSpareRows } from "../ui/screen";
import { formatCount } from "../view/text";
import { AlarmRow } from "./AlarmRow";
import type { ConsoleContext } from "./context";
import { OwnedAlarms } from "./OwnedAlarms";

const MAX_PINNED_ALARMS = 3;
/** The height of EarlierAlarms or OwnedAlarms above the tabs. */
const LIST_ROW_COUNT = 3;

function countPinnedAlarms(): number {
  return Math.max(1, Math.min(MAX_PINNED_ALARMS, countSpareRows() - 1));
}

/** Returns whether AlarmPanel includes EarlierAlarms, which is otherwise a tab. */
export function canShowEarlierAlarms(): boolean {
  return countSpareRows() >= MAX_PINNED_ALARMS + LIST_ROW_COUNT;
}

/** Returns whether AlarmPanel includes OwnedAlarms, which is otherwise in the same tab as EarlierAlarms. */
export function canShowOwnedAlarms({ session }: ConsoleContext): boolean {
  const { openCount } = session.alarms.board;
  const openRowCount = openCount > countPinnedAlarms() ? MAX_PINNED_ALARMS + LIST_ROW_COUNT : openCount;
  return countSpareRows() >= openRowCount + LIST_ROW_COUNT;
}

/** The open alarms and, below them, the acknowledged ones or their number. */
export function AlarmPanel(context: ConsoleContext) {
  const { board } = context.session.alarms;
  const ownedCount = board.listOwnedAlarms().length;
  const hasRoomForCount = board.openCount === 0 || countSpareRows() > 0;
  return (
    <>
      <OpenAlarms {...context} />
      {canShowOwnedAlarms(context) ? (
        <OwnedAlarms {...context} />
      ) : (
        ownedCount > 0 &&
        hasRoomForCount && (
          <p class="owned-count warning">{formatCount(ownedCount, "acknowledged alarm")} in the Alarms tab</p>
        )
      )}
    </>
  );
}

/** Pins the latest alarms of the overlay: neither scrolling, a search nor a dialog hides them. */
function OpenAlarms(context: ConsoleContext) {
  const { board } = context.session.alarms;
  if (board.openCount === 0) return null;
  const { pinned, others } = board.splitOpenAlarms(countPinnedAlarms());
  const unshown = others.filter((alarm) => alarm.state === "stored");
  const pinUnshown = () => board.pinAlarms(unshown.slice(0, pinned.length));
  return (
    <section class="alarms" aria-label="Alarms" data-has-earlier={others.length > 0}>
      <div class="section-heading">
        <h2>
          {formatCount(board.openCount, "open alarm")}
          {others.length > 0 && !canShowEarlierAlarms() && `, ${others.length} in the Alarms tab`}
        </h2>
        {unshown.length > 0 && (
          <button class="button danger" onClick={pinUnshown}>
            Show unseen ({unshown.length})
          </button>
        )}
      </div>
      {others.length > 0 && canShowEarlierAlarms() && <EarlierAlarms {...context} />}
      <div class="rows">
        {pinned.map((alarm) => (
          <AlarmRow key={getAlarmKey(alarm)} {...context} alarm={alarm} />
        ))}
      </div>
    </section>
  );
}

/** The open alarms that are not pinned, oldest first. */
export function EarlierAlarms(context: ConsoleContext) {
  const { alarms, names } = context.session;
  return (
    <section class="section" aria-label="Earlier alarms">
      <SearchList
        label="alarms"
        isTransient
        source={alarms.board.splitOpenAlarms(countPinnedAlarms()).others}
        getText={({ handset, group }) => [handset, names.lookUp(handset), group]}
        emptyText="No earlier alarm is open."
        noMatchText="No earlier alarm matches. The latest are always shown."
        renderItem={(alarm) => <AlarmRow key={getAlarmKey(alarm)} {...context} alarm={alarm} />}
      />
    </section>
  );
}
