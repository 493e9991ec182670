import type { RefObject } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { getAlarmKey } from "../core/alarms";
import type { Alarm, AlarmLocation } from "../core/protocol";
import { ErrorBoundary } from "../ui/ErrorBoundary";
import { countSpareRows } from "../ui/screen";
import { SearchList } from "../ui/SearchList";
import { useSettled } from "../ui/settling";
import { useReportOutcome } from "../ui/Toast";
import { formatCount, formatTime } from "../view/text";
import type { ConsoleContext } from "./context";

const MAX_PINNED_ALARMS = 3;
/** An alarm is on the screen if this much of its sender's name is. */
const MIN_VISIBLE_FRACTION = 0.9;

/** Every open alarm of the overlay. The latest are pinned: neither scrolling nor the search hides them. */
export function AlarmPanel(context: ConsoleContext) {
  const { session } = context;
  const { board } = session.alarms;
  if (board.openCount === 0) return null;
  const pinnedCount = Math.max(1, Math.min(MAX_PINNED_ALARMS, Math.floor(countSpareRows() / 2)));
  const { pinned, others } = board.splitOpenAlarms(pinnedCount);
  const unshown = others.filter((alarm) => alarm.state === "stored");
  const pinUnshown = () => unshown.slice(0, pinnedCount).forEach((alarm) => board.pinAlarm(alarm));
  const renderRow = (alarm: Alarm, index: number) => (
    <AlarmRow key={getAlarmKey(alarm)} {...context} alarm={alarm} index={index} />
  );
  return (
    <section class="alarms" aria-label="Alarms">
      <div class="section-heading">
        <h2>{formatCount(board.openCount, "open alarm")}, the latest last</h2>
        {unshown.length > 0 && (
          <button class="button danger" onClick={pinUnshown}>
            Show unseen ({unshown.length})
          </button>
        )}
      </div>
      {others.length > 0 && (
        <SearchList
          label="alarms"
          source={others}
          getText={(alarm) => `${session.names.lookUpBoth(alarm.handset)} ${alarm.group}`}
          emptyText=""
          noMatchText="No earlier alarm matches. The latest are always shown:"
          renderItem={renderRow}
        />
      )}
      <div class="rows">{pinned.map((alarm, index) => renderRow(alarm, others.length + index))}</div>
    </section>
  );
}

/** Returns whether the browser has rendered element within the viewport and its scroll containers. */
function useOnScreen(element: RefObject<Element | null>): boolean {
  const [isOnScreen, setOnScreen] = useState(false);
  useLayoutEffect(() => {
    setOnScreen(false);
    if (document.hidden || !element.current) return;
    const observer = new IntersectionObserver(
      (entries) => setOnScreen((entries.at(-1)?.intersectionRatio ?? 0) >= MIN_VISIBLE_FRACTION),
      { threshold: MIN_VISIBLE_FRACTION },
    );
    observer.observe(element.current);
    return () => observer.disconnect();
  }, [document.hidden]);
  return isOnScreen && !document.hidden;
}

function AlarmRow({ session, api, alarm, index }: ConsoleContext & { alarm: Alarm; index: number }) {
  const reportOutcome = useReportOutcome();
  const { membership } = session;
  const { board } = session.alarms;
  const { group, sequence, location } = alarm;
  const isSettled = useSettled(`${index} ${sequence}`);
  const sender = useRef<HTMLElement>(null);
  const isOnScreen = useOnScreen(sender);
  useEffect(() => {
    if (alarm.state === "stored" && isOnScreen) board.markShown(alarm);
  }, [sequence, alarm.state, isOnScreen, session.pool.primary]);
  const isAcknowledging = board.isAcknowledging(alarm);
  const isMember = membership.groups.includes(group);
  const listenToGroup = async () => {
    if (!isMember) await api.joinGroups([group]);
    membership.selectGroup(group);
  };
  return (
    <div class="row alarm-row" role="alert" data-withdrawn={alarm.isWithdrawn}>
      <div class="row-text">
        <strong ref={sender}>{session.names.lookUpBoth(alarm.handset)}</strong>
        <small>
          {describeTime(alarm)} · {group || "No group"}
          {alarm.pressCount > 1 && ` · pressed ${alarm.pressCount} times`} ·{" "}
          <ErrorBoundary name="The location">
            {location ? <LocationLink location={location} /> : "no location"}
          </ErrorBoundary>
        </small>
      </div>
      {alarm.isWithdrawn && <span class="badge">Withdrawn</span>}
      {group && (
        <button
          class="button"
          title={`${isMember ? "Select" : "Join and select"} ${group}, to hear it and talk in it`}
          disabled={!isSettled}
          onClick={() => reportOutcome(listenToGroup())}
        >
          Listen
        </button>
      )}
      <button
        class="button"
        disabled={!isSettled || isAcknowledging}
        onClick={() => board.acknowledgeAlarm(alarm)}
      >
        {isAcknowledging ? "Acknowledging…" : "Acknowledge"}
      </button>
    </div>
  );
}

/** An alarm from a dead zone arrives long after it was raised. */
function describeTime({ raisedAt, receivedAt = raisedAt }: Alarm): string {
  const isDelayed = Date.parse(receivedAt) - Date.parse(raisedAt) > 10_000;
  return isDelayed ? `${formatTime(receivedAt)} (raised at ${formatTime(raisedAt)})` : formatTime(receivedAt);
}

function LocationLink({ location }: { location: AlarmLocation }) {
  const coordinates = `${location.latitude.toFixed(5)},${location.longitude.toFixed(5)}`;
  return (
    <a href={`geo:${coordinates}`} target="_blank" title={`Measured at ${formatTime(location.measuredAt)}`}>
      {coordinates} ±{Math.round(location.accuracyMeters)} m
    </a>
  );
}
