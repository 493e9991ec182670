import { readClock } from "../base/clock";
import { getAlarmKey, type Alarm } from "../protocol/protocol";
import { getArrivalTime, isOpen, type Broadcast } from "./alarms";

/** As many as a server keeps. */
const MAX_ACKNOWLEDGED_ALARMS = 16_384;

/** A console's list of everyone's open alarms. It keeps them while no gateway is reachable. */
export class AlarmBoard {
  /** In the order in which their latest presses reached this page. The last ones are pinned. */
  private readonly alarms = new Map<string, Alarm>();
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
    return [...this.alarms.values()]
      .map((alarm) => ({ alarm, time: getArrivalTime(alarm) }))
      .sort((a, b) => a.time - b.time || a.alarm.id.localeCompare(b.alarm.id))
      .map(({ alarm }) => alarm);
  }

  /** Returns the count alarms that arrived last, which stay on the screen, and the others. Each is oldest first. */
  splitOpenAlarms(count: number): { pinned: Alarm[]; others: Alarm[] } {
    const pinned = new Set([...this.alarms.values()].slice(-count));
    const alarms = this.listOpenAlarms();
    return {
      pinned: alarms.filter((alarm) => pinned.has(alarm)),
      others: alarms.filter((alarm) => !pinned.has(alarm)),
    };
  }

  /** Treats alarm as the one that arrived last, if it is still open. */
  pinAlarm(alarm: Alarm): void {
    const key = getAlarmKey(alarm);
    const current = this.alarms.get(key);
    if (current && this.alarms.delete(key)) this.alarms.set(key, current);
  }

  hasAlarmInGroup(group: string): boolean {
    return [...this.alarms.values()].some((alarm) => alarm.group === group);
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
    this.broadcast({ type: "alarm_shown", alarm });
  }

  /** Applies what the servers know. Returns whether report is a press that the board did not have. */
  applyReport(report: Alarm): boolean {
    const key = getAlarmKey(report);
    const knownSequence = this.alarms.get(key)?.sequence ?? 0;
    if (report.sequence < knownSequence) return false;
    this.trackWithdrawal(report);
    if (isOpen(report)) {
      this.alarms.set(key, report);
      if (report.sequence > knownSequence) this.pinAlarm(report);
      // A gateway can acknowledge only an alarm that it has reported.
      const pending = this.acknowledgements.get(key);
      if (pending?.sequence === report.sequence) this.sendAcknowledgement(report, pending.clickedAt);
      return report.sequence > knownSequence;
    }
    this.removeAlarm(key);
    return false;
  }

  dismissWithdrawal(alarm: Alarm): void {
    this.lateWithdrawals = this.lateWithdrawals.filter((other) => getAlarmKey(other) !== getAlarmKey(alarm));
  }

  private sendAcknowledgement(alarm: Alarm, clickedAt: number): void {
    this.acknowledgements.set(getAlarmKey(alarm), { ...alarm, clickedAt });
    this.broadcast({ type: "acknowledge_alarm", alarm, age: readClock() - clickedAt });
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

  private removeAlarm(key: string): void {
    this.alarms.delete(key);
    this.acknowledgements.delete(key);
  }
}
