import { readClock } from "../base/clock";
import { getAlarmKey, type Alarm } from "../protocol/protocol";
import { getArrivalTime, isOpen, type Broadcast } from "./alarms";

/** As many as a server keeps. */
const MAX_ACKNOWLEDGED_ALARMS = 16_384;
/** In a stream of alarms, the pinned ones other than the latest stay this long, so that a dispatcher can click them. */
const MIN_PIN_DURATION_MS = 5000;

/** A console's list of everyone's unresolved alarms. It keeps them while no gateway is reachable. */
export class AlarmBoard {
  /** In the order in which their latest presses reached this page. The last ones are pinned. */
  private readonly alarms = new Map<string, Alarm>();
  /** The keys of the pinned alarms other than the latest, and when they last changed. */
  private held = { keys: [] as string[], changedAt: -Infinity };
  /** The acknowledged alarms that need a resolution, or a second site's confirmation of it. */
  private readonly ownedAlarms = new Map<string, Alarm>();
  /** The acknowledgements that no server has confirmed, each for the sequence that was displayed. */
  private readonly acknowledgements = new Map<string, Alarm & { clickedAt: number }>();
  /** The keys of the alarms that were not withdrawn when they were acknowledged, oldest first. */
  private readonly acknowledgedKeys = new Set<string>();
  /** Those of them that have been withdrawn since, until the dispatcher dismisses them. */
  lateWithdrawals: Alarm[] = [];

  constructor(private readonly broadcast: Broadcast) {}

  get openCount(): number {
    return this.alarms.size;
  }

  /** Returns the alarms oldest first, so that a new one does not move the others. */
  listOpenAlarms(): Alarm[] {
    return sortByArrival(this.alarms.values());
  }

  /** Returns the acknowledged alarms that stay on the console, newest first, and the resolved ones last. */
  listOwnedAlarms(): Alarm[] {
    return sortByArrival(this.ownedAlarms.values())
      .reverse()
      .sort((a, b) => Number(b.needsResolution ?? false) - Number(a.needsResolution ?? false));
  }

  findAlarm(key: string): Alarm | undefined {
    return this.alarms.get(key) ?? this.ownedAlarms.get(key);
  }

  /** Returns count of the alarms that arrived last, which stay on the screen, and the others. Each is oldest first. */
  splitOpenAlarms(count: number): { pinned: Alarm[]; others: Alarm[] } {
    const recentKeys = [...this.alarms.keys()].slice(-count);
    const latestKey = recentKeys.pop();
    const { keys, changedAt } = this.held;
    const canHold =
      keys.length === recentKeys.length && keys.every((key) => this.alarms.has(key) && key !== latestKey);
    const isOutdated = recentKeys.some((key) => !keys.includes(key));
    if (!canHold || (isOutdated && readClock() - changedAt >= MIN_PIN_DURATION_MS))
      this.held = { keys: recentKeys, changedAt: readClock() };
    const isPinned = (alarm: Alarm) => [...this.held.keys, latestKey].includes(getAlarmKey(alarm));
    const alarms = this.listOpenAlarms();
    return { pinned: alarms.filter(isPinned), others: alarms.filter((alarm) => !isPinned(alarm)) };
  }

  /** Pins those of alarms that are still open, as if they had arrived last. */
  pinAlarms(alarms: Alarm[]): void {
    for (const key of alarms.map(getAlarmKey)) {
      const current = this.alarms.get(key);
      if (current && this.alarms.delete(key)) this.alarms.set(key, current);
    }
    this.held.changedAt = -Infinity;
  }

  hasAlarmInGroup(group: string): boolean {
    return [...this.alarms.values()].some((alarm) => alarm.group === group);
  }

  hasOwnedAlarmInGroup(group: string): boolean {
    return [...this.ownedAlarms.values()].some((alarm) => alarm.group === group && alarm.needsResolution);
  }

  isAcknowledging(alarm: Alarm): boolean {
    return this.acknowledgements.get(getAlarmKey(alarm))?.sequence === alarm.sequence;
  }

  acknowledgeAlarm(alarm: Alarm): void {
    this.sendAcknowledgement(alarm, readClock());
  }

  discardAcknowledgement(alarm: Alarm): void {
    if (this.isAcknowledging(alarm)) this.acknowledgements.delete(getAlarmKey(alarm));
  }

  /** An acknowledgement that may have been made without access must not apply when the access returns. */
  discardAcknowledgements(): void {
    this.acknowledgements.clear();
  }

  /** Call it only while the row of alarm is on the screen. */
  markShown(alarm: Alarm): void {
    this.broadcast({ type: "alarm_shown", alarm: { ...alarm, notes: undefined } });
  }

  /** Applies what the servers know. Returns whether report is a press that the board did not have. */
  applyReport(report: Alarm): boolean {
    const key = getAlarmKey(report);
    const known = this.findAlarm(key);
    if (report.sequence < (known?.sequence ?? 0)) return false;
    this.trackWithdrawal(report);
    if (isOpen(report)) {
      const isNewPress = report.sequence > (this.alarms.get(key)?.sequence ?? 0);
      if (isNewPress) this.alarms.delete(key);
      this.alarms.set(key, report);
      this.ownedAlarms.delete(key);
      // A gateway can acknowledge only an alarm that it has reported.
      const pending = this.acknowledgements.get(key);
      if (pending?.sequence === report.sequence) this.sendAcknowledgement(report, pending.clickedAt);
      return isNewPress;
    }
    this.alarms.delete(key);
    this.acknowledgements.delete(key);
    if (report.needsResolution || (report.isUnconfirmed && known)) this.ownedAlarms.set(key, report);
    else this.ownedAlarms.delete(key);
    return false;
  }

  dismissWithdrawal(alarm: Alarm): void {
    this.lateWithdrawals = this.lateWithdrawals.filter((other) => getAlarmKey(other) !== getAlarmKey(alarm));
  }

  private sendAcknowledgement(alarm: Alarm, clickedAt: number): void {
    this.acknowledgements.set(getAlarmKey(alarm), { ...alarm, clickedAt });
    const request = { ...alarm, notes: undefined, needsResolution: true };
    this.broadcast({ type: "acknowledge_alarm", alarm: request, age: readClock() - clickedAt });
  }

  private trackWithdrawal(report: Alarm): void {
    const key = getAlarmKey(report);
    if (isOpen(report)) {
      this.acknowledgedKeys.delete(key);
      // A sender that needs help again must not be shown as having called it off.
      if (!report.isWithdrawn)
        this.lateWithdrawals = this.lateWithdrawals.filter(
          ({ handset, group }) => handset !== report.handset || group !== report.group,
        );
      return;
    }
    const displayed = this.acknowledgements.get(key) ?? this.alarms.get(key) ?? report;
    if (!displayed.isWithdrawn) this.acknowledgedKeys.add(key);
    if (report.isWithdrawn && this.acknowledgedKeys.delete(key)) this.lateWithdrawals.push(report);
    const [oldestKey = ""] = this.acknowledgedKeys;
    if (this.acknowledgedKeys.size > MAX_ACKNOWLEDGED_ALARMS) this.acknowledgedKeys.delete(oldestKey);
  }
}

function sortByArrival(alarms: Iterable<Alarm>): Alarm[] {
  return Array.from(alarms, (alarm) => ({ alarm, time: getArrivalTime(alarm) }))
    .sort((a, b) => a.time - b.time || a.alarm.id.localeCompare(b.alarm.id))
    .map(({ alarm }) => alarm);
}

/** Adds to latest, the most advanced of several gateways' reports of one alarm, what dispatchers did at the others. */
export function mergeReports(latest: Alarm, reports: Alarm[]): Alarm {
  const notesById = new Map(
    reports.flatMap(({ notes = [] }) =>
      notes.map((note) => [`${note.id} ${note.dispatcher}`, note] as const),
    ),
  );
  const notes = [...notesById.values()].sort((a, b) => Date.parse(a.time) - Date.parse(b.time));
  const peers = reports.filter(
    ({ sequence, state }) => sequence === latest.sequence && state === latest.state,
  );
  const resolved = peers.filter(({ resolvedBy }) => resolvedBy);
  const owned = peers.filter(({ needsResolution }) => needsResolution);
  const candidates = [resolved, owned].find((list) => list.length > 0) ?? peers;
  const { acknowledgedBy, acknowledgedAt, needsResolution, resolvedBy } = candidates[0] ?? latest;
  const isUnconfirmed = candidates.every(
    (report) => report.isUnconfirmed === true || (report.notes?.length ?? 0) < notes.length,
  );
  return { ...latest, acknowledgedBy, acknowledgedAt, needsResolution, resolvedBy, notes, isUnconfirmed };
}
