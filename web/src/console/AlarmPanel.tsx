import { getAlarmKey } from "../core/protocol/protocol";
import { SearchList } from "../ui/SearchList";
import { countSpareRows } from "../ui/screen";
import { formatCount } from "../view/text";
import { AlarmRow } from "./AlarmRow";
import type { ConsoleContext } from "./context";

const MAX_PINNED_ALARMS = 3;
/** The height of EarlierAlarms above the tabs. */
const LIST_ROW_COUNT = 3;

function countPinnedAlarms(): number {
  return Math.max(1, Math.min(MAX_PINNED_ALARMS, countSpareRows() - 1));
}

/** Returns whether AlarmPanel includes EarlierAlarms, which is otherwise a tab. */
export function canShowEarlierAlarms(): boolean {
  return countSpareRows() >= MAX_PINNED_ALARMS + LIST_ROW_COUNT;
}

/** Pins the latest alarms of the overlay: neither scrolling, a search nor a dialog hides them. */
export function AlarmPanel(context: ConsoleContext) {
  const { board } = context.session.alarms;
  if (board.openCount === 0) return null;
  const { pinned, others } = board.splitOpenAlarms(countPinnedAlarms());
  const unshown = others.filter((alarm) => alarm.state === "stored");
  const pinUnshown = () => unshown.slice(0, pinned.length).forEach((alarm) => board.pinAlarm(alarm));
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
        source={alarms.board.splitOpenAlarms(countPinnedAlarms()).others}
        getText={(alarm) => `${names.lookUpBoth(alarm.handset)} ${alarm.group}`}
        emptyText="No earlier alarm is open."
        noMatchText="No earlier alarm matches. The latest are always shown."
        renderItem={(alarm) => <AlarmRow key={getAlarmKey(alarm)} {...context} alarm={alarm} />}
      />
    </section>
  );
}
