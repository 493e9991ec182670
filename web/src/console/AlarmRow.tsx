import type { RefObject } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Alarm, AlarmLocation } from "../core/protocol/protocol";
import { CallButton } from "../ui/CallButton";
import { ErrorBoundary } from "../ui/ErrorBoundary";
import { useSettled } from "../ui/settling";
import { formatGroupName } from "../view/fallback_view";
import { getRejection } from "../view/page_view";
import { formatTime } from "../view/text";
import type { ConsoleContext } from "./context";
import { ListenButton } from "./ListenButton";

/** An alarm is on the screen if this much of its sender's name is. */
const MIN_VISIBLE_FRACTION = 0.9;

/** Returns whether the browser has rendered element within the viewport and its scroll containers, and visibly. */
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
  // An IntersectionObserver ignores the visibility with which a dialog hides the tabs.
  const [isVisible, setVisible] = useState(false);
  useLayoutEffect(() =>
    setVisible(element.current !== null && getComputedStyle(element.current).visibility === "visible"),
  );
  return isOnScreen && isVisible && !document.hidden;
}

/** Tells the sender that alarm is shown, once the row is on the screen. */
export function AlarmRow({ alarm, ...context }: ConsoleContext & { alarm: Alarm }) {
  const { session } = context;
  const { board } = session.alarms;
  const { sequence } = alarm;
  const acknowledgeButton = useRef<HTMLButtonElement>(null);
  const isSettled = useSettled(`${sequence} ${alarm.isWithdrawn ?? false}`, acknowledgeButton);
  const sender = useRef<HTMLElement>(null);
  const isOnScreen = useOnScreen(sender);
  useEffect(() => {
    if (alarm.state === "stored" && isOnScreen) board.markShown(alarm);
  }, [sequence, alarm.state, isOnScreen, session.pool.primary]);
  // A second line of buttons would push other alarms off the screen. An acknowledged alarm has the button too.
  const hasRoomForCall = matchMedia("(min-width: 480px)").matches;
  const isAcknowledging = board.isAcknowledging(alarm);
  return (
    <div class="row alarm-row" role="alert" data-withdrawn={alarm.isWithdrawn}>
      <div class="row-text">
        <strong ref={sender}>{session.names.lookUpBoth(alarm.handset)}</strong>
        {alarm.isWithdrawn && <span class="badge">Withdrawn</span>}
        <AlarmOrigin alarm={alarm} />
      </div>
      {hasRoomForCall && <CallButton session={session} handset={alarm.handset} isEnabled={isSettled} />}
      <ListenButton {...context} alarm={alarm} isEnabled={isSettled} />
      <button
        ref={acknowledgeButton}
        class="button"
        disabled={!isSettled || isAcknowledging || getRejection(session) !== undefined}
        onClick={() => board.acknowledgeAlarm(alarm)}
      >
        {isAcknowledging ? "Acknowledging…" : "Acknowledge"}
      </button>
    </div>
  );
}

/** When, where and in which group alarm was raised. */
export function AlarmOrigin({ alarm }: { alarm: Alarm }) {
  return (
    <small>
      {describeTime(alarm)} · {formatGroupName(alarm.group) || "No group"}
      {alarm.pressCount > 1 && ` · pressed ${alarm.pressCount} times`} ·{" "}
      <ErrorBoundary name="The location">
        {alarm.location ? <LocationLink location={alarm.location} /> : "no location"}
      </ErrorBoundary>
    </small>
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
