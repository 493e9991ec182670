import { Siren } from "lucide-preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { getAlarmKey } from "../core/alarms";
import type { Alarm, AlarmLocation } from "../core/protocol";
import type { Session } from "../core/session";
import { Notice } from "../ui/Notices";
import { SearchList } from "../ui/SearchList";
import { formatCount, formatTime } from "../view/text";

/** An alarm cannot be acknowledged this soon after it has appeared, moved or changed: the click was meant for another. */
const SETTLE_TIME_MS = 700;

/** Every open alarm of the overlay, oldest first. */
export function AlarmPanel({ session }: { session: Session }) {
  const { board, isBoardCurrent } = session.alarms;
  const alarms = board.listOpenAlarms();
  // Not an effect, because a background tab delays those.
  document.title = alarms.length > 0 ? `(${alarms.length}) EMERGENCY - Ringtalk` : "Ringtalk";
  useEffect(() => () => void (document.title = "Ringtalk"), []);
  return (
    <>
      {!isBoardCurrent && !session.isStarting && (
        <Notice kind="warning" icon={<Siren />}>
          Alarms are unknown: this console is not receiving new ones.
        </Notice>
      )}
      {alarms.length > 0 && (
        <section class="section alarms" aria-label="Alarms">
          <h2>{formatCount(alarms.length, "open alarm")}, oldest first</h2>
          <SearchList
            label="alarms"
            source={alarms}
            getText={(alarm) => `${session.names.lookUpBoth(alarm.handset)} ${alarm.group}`}
            emptyText=""
            renderItem={(alarm, index) => (
              <AlarmRow key={getAlarmKey(alarm)} session={session} alarm={alarm} index={index} />
            )}
          />
        </section>
      )}
    </>
  );
}

function AlarmRow({ session, alarm, index }: { session: Session; alarm: Alarm; index: number }) {
  const { board } = session.alarms;
  const { group, sequence, location } = alarm;
  const position = `${index} ${sequence}`;
  const [settledPosition, setSettledPosition] = useState("");
  useLayoutEffect(() => {
    const timer = setTimeout(() => setSettledPosition(position), SETTLE_TIME_MS);
    return () => clearTimeout(timer);
  }, [position]);
  useEffect(() => {
    if (alarm.state === "stored" && !document.hidden) board.markShown(alarm);
  }, [sequence, alarm.state, document.hidden, session.pool.primary]);
  const isAcknowledging = board.isAcknowledging(alarm);
  return (
    <div class="row alarm-row" role="alert" data-withdrawn={alarm.isWithdrawn}>
      <div class="row-text">
        <strong>{session.names.lookUpBoth(alarm.handset)}</strong>
        <small>
          {describeTime(alarm)} · {group || "No group"}
          {alarm.pressCount > 1 && ` · pressed ${alarm.pressCount} times`} ·{" "}
          {location ? <LocationLink location={location} /> : "no location"}
        </small>
      </div>
      {alarm.isWithdrawn && <span class="badge">Withdrawn</span>}
      {session.membership.groups.includes(group) && (
        <button class="button" onClick={() => session.membership.selectGroup(group)}>
          Select
        </button>
      )}
      <button
        class="button"
        disabled={settledPosition !== position || isAcknowledging}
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
