import type { Tone } from "../audio/tones";
import type { Alarm, AlarmLocation, AlarmState, PageMessage } from "./protocol";
import { readStoredValue, watchStoredValue, writeStoredValue } from "./storage";

/** The handset's name follows. v1 is the format's version. */
const STORAGE_KEY_PREFIX = "ringtalk.alarms.v1.";
/** Below the servers' limit for one handset. A further press repeats the latest alarm. */
const MAX_OWN_ALARMS = 8;
/** An acknowledgement can turn out to be void, so the alarm is repeated while servers still list it. */
const ACKNOWLEDGED_REPEAT_MS = 30 * 60_000;
const STATE_ORDER: AlarmState[] = ["not_sent", "stored", "shown", "acknowledged"];

/** Sends message through every gateway. */
type Broadcast = (message: PageMessage) => void;

export function getAlarmKey(alarm: Alarm): string {
  return `${alarm.id} ${alarm.handset}`;
}

export function isOpen(alarm: Alarm): boolean {
  return alarm.state !== "acknowledged";
}

/** Returns the most advanced of several gateways' reports of one alarm. A partition can make them differ. */
export function selectLatestReport(reports: Alarm[]): Alarm | undefined {
  const compareReports = (a: Alarm, b: Alarm) =>
    a.sequence - b.sequence ||
    STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state) ||
    Number(a.isWithdrawalStored ?? false) - Number(b.isWithdrawalStored ?? false) ||
    Date.parse(a.location?.measuredAt ?? "1970") - Date.parse(b.location?.measuredAt ?? "1970");
  return reports.toSorted(compareReports).at(-1);
}

/** The alarms that this handset has raised. They are stored, and repeated to each gateway until acknowledged. */
export class OwnAlarms {
  /** Oldest first. An acknowledged alarm stays until the user dismisses it or raises another. */
  alarms: Alarm[] = [];
  /** The alarm that this page load raised last. Only that one may be raised again, since tabs share the others. */
  private latestId: string | undefined;
  private readonly storageKey: string;

  constructor(
    private readonly handset: string,
    private readonly broadcast: Broadcast,
    private readonly onChange: () => void,
    signal: AbortSignal,
  ) {
    this.storageKey = STORAGE_KEY_PREFIX + handset;
    this.loadAlarms();
    const adoptChanges = () => {
      this.loadAlarms();
      this.listMessages().forEach(broadcast);
      onChange();
    };
    watchStoredValue(this.storageKey, adoptChanges, signal);
  }

  /** The alarms for which the user still wants help. */
  get activeAlarms(): Alarm[] {
    return this.alarms.filter((alarm) => isOpen(alarm) && !alarm.isWithdrawn);
  }

  /** Returns what a new gateway must be told. */
  listMessages(): PageMessage[] {
    const isCurrent = (alarm: Alarm) =>
      isOpen(alarm) || Date.now() - Date.parse(alarm.acknowledgedAt ?? "") < ACKNOWLEDGED_REPEAT_MS;
    return this.alarms.filter(isCurrent).map((alarm) => ({ type: "alarm", alarm }));
  }

  raiseAlarm(group: string): void {
    this.alarms = this.alarms.filter(isOpen);
    let alarm = this.alarms.find((candidate) => candidate.id === this.latestId && candidate.group === group);
    if (this.alarms.length >= MAX_OWN_ALARMS) alarm ??= this.alarms.at(-1);
    if (!alarm) {
      this.latestId = crypto.randomUUID().replaceAll("-", "");
      alarm = {
        handset: this.handset,
        id: this.latestId,
        group,
        sequence: 0,
        pressCount: 0,
        raisedAt: "",
        state: "not_sent",
      };
      this.alarms.push(alarm);
    }
    this.sendChange(alarm, {
      group,
      sequence: alarm.sequence + 1,
      pressCount: alarm.pressCount + 1,
      raisedAt: new Date().toISOString(),
      state: "not_sent",
      isWithdrawn: false,
      isWithdrawalStored: false,
    });
  }

  withdrawAlarm(alarm: Alarm): void {
    this.sendChange(alarm, { isWithdrawn: true });
  }

  setLocation(location: AlarmLocation): void {
    for (const alarm of this.activeAlarms) this.sendChange(alarm, { location });
  }

  dismissAlarm(alarm: Alarm): void {
    this.alarms = this.alarms.filter((candidate) => candidate !== alarm || isOpen(candidate));
    this.saveAlarms();
  }

  /** Applies what the servers know. Returns the tone that announces the change, if it has one. */
  applyReport(report: Alarm): Tone | undefined {
    const alarm = this.alarms.find((candidate) => getAlarmKey(candidate) === getAlarmKey(report));
    if (alarm?.sequence !== report.sequence) return undefined;
    const previousState = alarm.state;
    const { state, isWithdrawalStored, acknowledgedBy, acknowledgedAt } = report;
    Object.assign(alarm, { state, isWithdrawalStored, acknowledgedBy, acknowledgedAt });
    this.saveAlarms();
    if (state === "acknowledged") return previousState === state ? undefined : "acknowledged";
    return previousState === "not_sent" ? "alarmSent" : undefined;
  }

  private sendChange(alarm: Alarm, change: Partial<Alarm>): void {
    Object.assign(alarm, change);
    this.saveAlarms();
    this.broadcast({ type: "alarm", alarm });
  }

  private loadAlarms(): void {
    this.alarms = (readStoredValue(localStorage, this.storageKey) as Alarm[] | undefined) ?? [];
  }

  private saveAlarms(): void {
    writeStoredValue(localStorage, this.storageKey, this.alarms);
    this.onChange();
  }
}

/** A console's list of everyone's open alarms. It keeps them while no gateway is reachable. */
export class AlarmBoard {
  private readonly alarms = new Map<string, Alarm>();
  /** The acknowledgements that no server has confirmed, each for the sequence that was displayed. */
  private readonly acknowledgements = new Map<string, Alarm>();

  constructor(private readonly broadcast: Broadcast) {}

  get openCount(): number {
    return this.alarms.size;
  }

  /** Returns the alarms oldest first, so that a new one does not move the others. */
  listOpenAlarms(): Alarm[] {
    const getTime = (alarm: Alarm) => Date.parse(alarm.receivedAt ?? alarm.raisedAt);
    return [...this.alarms.values()].sort((a, b) => getTime(a) - getTime(b) || a.id.localeCompare(b.id));
  }

  hasAlarmInGroup(group: string): boolean {
    return [...this.alarms.values()].some((alarm) => alarm.group === group);
  }

  isAcknowledging(alarm: Alarm): boolean {
    return this.acknowledgements.get(getAlarmKey(alarm))?.sequence === alarm.sequence;
  }

  acknowledgeAlarm(alarm: Alarm): void {
    this.acknowledgements.set(getAlarmKey(alarm), alarm);
    this.broadcast({ type: "acknowledge_alarm", alarm });
  }

  markShown(alarm: Alarm): void {
    this.broadcast({ type: "alarm_shown", alarm });
  }

  /** Applies what the servers know. Returns whether report is a press that the board did not have. */
  applyReport(report: Alarm): boolean {
    const key = getAlarmKey(report);
    const knownSequence = this.alarms.get(key)?.sequence ?? 0;
    if (report.sequence < knownSequence) return false;
    if (isOpen(report)) {
      this.alarms.set(key, report);
      // A gateway can acknowledge only an alarm that it has reported.
      if (this.isAcknowledging(report)) this.acknowledgeAlarm(report);
      return report.sequence > knownSequence;
    }
    this.removeAlarm(key);
    return false;
  }

  /**
   * Removes the acknowledged alarms that the servers no longer list, because another dispatcher acknowledged them
   * while this console was offline for long.
   */
  removeUnlistedAlarms(isListed: (key: string) => boolean): void {
    for (const [key, { sequence }] of this.acknowledgements) {
      if (!isListed(key) && this.alarms.get(key)?.sequence === sequence) this.removeAlarm(key);
    }
  }

  private removeAlarm(key: string): void {
    this.alarms.delete(key);
    this.acknowledgements.delete(key);
  }
}
