import type { Tone } from "../../audio/tones";
import { readClock } from "../base/clock";
import type { Connection } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import { getAlarmKey, type Alarm, type PageMessage } from "../protocol/protocol";
import { AlarmBoard, mergeReports } from "./alarm_board";
import { AlarmLocator } from "./alarm_location";
import { getArrivalTime, isOpen, OwnAlarms, selectLatestReport } from "./alarms";

const ALARM_TONE_INTERVAL_MS = 5000;

/** Connects the page's own alarms and a console's board to the gateways, tones and system notifications. */
export class AlarmCenter {
  readonly own: OwnAlarms;
  readonly board: AlarmBoard;
  private readonly locator = new AlarmLocator((location) => this.own.setLocation(location));
  private readonly queriedConnections = new WeakSet<Connection>();
  /** The connections with alarms since a gateway was last usable. */
  private knownConnections = new Set<Connection>();
  private nextToneAt = 0;

  constructor(
    handset: string,
    private readonly pool: ConnectionPool,
    private readonly listener: { playTone(tone: Tone): void; notifyChange(): void },
    signal: AbortSignal,
  ) {
    const broadcast = (message: PageMessage) => pool.broadcast(message);
    this.own = new OwnAlarms(handset, broadcast, () => listener.notifyChange(), signal);
    this.board = new AlarmBoard((message) =>
      pool.alarmConnections.forEach((connection) => connection.send(message)),
    );
    signal.addEventListener("abort", () => {
      this.locator.stop();
      updateTitle(0);
    });
  }

  /** Whether some gateway is delivering every new alarm to the board. */
  get isBoardCurrent(): boolean {
    return this.pool.connections.some((connection) => connection.isUsable && connection.isAlarmWatchCurrent);
  }

  raiseAlarm(group: string): void {
    this.own.raiseAlarm(group);
    this.locator.stop(); // A new watch starts with a fix for this alarm.
  }

  /** Applies the alarms of which a gateway has a new report. isWatched is false for the page's own. */
  applyReports(alarms: Alarm[], isWatched: boolean): void {
    const latestReports = alarms.flatMap((alarm) => {
      const reports = this.pool.alarmConnections.flatMap(
        (connection) => connection.alarms.get(getAlarmKey(alarm)) ?? [],
      );
      const latest = selectLatestReport(reports);
      return latest ? mergeReports(latest, reports) : [];
    });
    // A restarted server lists its alarms in any order, and the board pins those that it gets last.
    latestReports.sort((a, b) => getArrivalTime(a) - getArrivalTime(b));
    for (const report of latestReports) {
      const tone = this.own.applyReport(report);
      if (tone) this.listener.playTone(tone);
    }
    const newAlarm = isWatched && latestReports.filter((report) => this.board.applyReport(report)).at(-1);
    if (!newAlarm) return;
    this.nextToneAt = 0;
    if (!document.hasFocus()) void showNotification(newAlarm, this.board.openCount);
  }

  /** Runs on the worker's tick, which a background tab does not throttle. */
  handleTick(isTransmitting: boolean, isDispatcher: boolean, hasLostAccess: boolean): void {
    const connections = this.pool.alarmConnections;
    this.pool.isConsole = isDispatcher;
    if (isDispatcher) connections.forEach((connection) => connection.watchAlarms());
    connections.forEach((connection) => this.queryUnlistedAlarms(connection));
    for (const connection of connections)
      if (connection.alarms.size > 0) this.knownConnections.add(connection);
    if (this.pool.connections.some((gateway) => gateway.isUsable)) {
      this.withdrawReports(
        [...this.knownConnections].filter((known) => !connections.includes(known)),
        isDispatcher,
      );
      this.knownConnections = new Set(connections);
    }
    this.locator.followAlarm(this.own.activeAlarms.length > 0, isTransmitting);
    // A page that has lost its role or access can neither acknowledge an alarm nor learn that another has.
    const hasAccess = isDispatcher && !hasLostAccess;
    if (!hasAccess) this.board.discardAcknowledgements();
    const openCount = hasAccess ? this.board.openCount : 0;
    updateTitle(openCount);
    if (openCount === 0 || isTransmitting || readClock() < this.nextToneAt) return;
    this.nextToneAt = readClock() + ALARM_TONE_INTERVAL_MS;
    this.listener.playTone("emergency");
  }

  /** An action that only lostConnections have reported may be void, which no other server then learns. */
  private withdrawReports(lostConnections: Connection[], isWatched: boolean): void {
    const isUndoneAtGateway = (alarm: Alarm) =>
      this.pool.connections.some((gateway) => {
        const report = gateway.alarms.get(getAlarmKey(alarm));
        return report !== undefined && (isOpen(report) || (report.needsResolution && !alarm.needsResolution));
      });
    const reports = lostConnections.flatMap(({ alarms }) => [...alarms.values()]);
    this.applyReports(
      reports.filter((report) => !isOpen(report) && isUndoneAtGateway(report)),
      isWatched,
    );
  }

  /** A gateway's first list omits the alarms that were resolved over an hour ago. */
  private queryUnlistedAlarms(connection: Connection): void {
    if (!connection.isAlarmWatchCurrent || this.queriedConnections.has(connection)) return;
    this.queriedConnections.add(connection);
    for (const alarm of [...this.board.listOpenAlarms(), ...this.board.listOwnedAlarms()]) {
      if (!connection.alarms.has(getAlarmKey(alarm)))
        connection.send({
          type: "alarm_shown",
          alarm: { handset: alarm.handset, id: alarm.id, sequence: 0 },
        });
    }
  }
}

function updateTitle(openCount: number): void {
  const title = openCount > 0 ? `(${openCount}) EMERGENCY - Ringtalk` : "Ringtalk";
  if (document.title !== title) document.title = title;
}

async function showNotification(alarm: Alarm, openCount: number): Promise<void> {
  if (!("Notification" in window) || Notification.permission !== "granted") return;
  const title = `Emergency: ${alarm.handset}`;
  const body = `${alarm.group || "No group"}. Open alarms: ${openCount}`;
  const options = { body, tag: "ringtalk-alarm", renotify: true, requireInteraction: true };
  // Android allows notifications only through a service worker.
  const registration = "serviceWorker" in navigator && (await navigator.serviceWorker.getRegistration());
  if (registration && registration.active) await registration.showNotification(title, options);
  else new Notification(title, options).onclick = () => focus();
}
