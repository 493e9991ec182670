import type { Tone } from "../../audio/tones";
import { readDurableValue, writeDurableValue } from "../base/durable_storage";
import { allowAbsence, checkObject, filterList, isNumber, isString } from "../base/shapes";
import { readStoredValue, watchStoredValue, writeStoredValue } from "../base/storage";
import {
  getAlarmKey,
  type Alarm,
  type AlarmLocation,
  type AlarmState,
  type PageMessage,
} from "../protocol/protocol";
import { AlarmTombstones } from "./alarm_tombstones";

/** The handset's name follows. v1 is the format's version. */
const STORAGE_KEY_PREFIX = "ringtalk.alarms.v1.";
/** Below the servers' limit for one handset. A further press repeats the latest alarm. */
const MAX_OWN_ALARMS = 8;
/** An acknowledgement can turn out to be void, so the alarm is repeated while servers still list it. */
const ACKNOWLEDGED_REPEAT_MS = 30 * 60_000;
const STATE_ORDER: AlarmState[] = ["not_sent", "stored", "shown", "acknowledged"];
const isAlarm = checkObject({
  handset: isString,
  id: isString,
  group: isString,
  sequence: isNumber,
  pressCount: isNumber,
  raisedAt: isString,
  state: (state) => STATE_ORDER.includes(state as AlarmState),
  location: allowAbsence(checkObject({ latitude: isNumber, longitude: isNumber })),
});

export interface OwnAlarm extends Alarm {
  /** Whether the user has dismissed the notice of the stored withdrawal. */
  isWithdrawalDismissed?: boolean;
}

/** Sends message through every gateway. */
export type Broadcast = (message: PageMessage) => void;

export function getArrivalTime(alarm: Alarm): number {
  return Date.parse(alarm.receivedAt ?? alarm.raisedAt);
}

export function isOpen(alarm: Alarm): boolean {
  return alarm.state !== "acknowledged";
}

export function isWithdrawalUnsent(alarm: Alarm): boolean {
  return isOpen(alarm) && alarm.isWithdrawn === true && !alarm.isWithdrawalStored;
}

/** Returns whether an own alarm was acknowledged before the page knew that a server had its withdrawal. */
export function isWithdrawalLate(alarm: Alarm): boolean {
  return !isOpen(alarm) && alarm.isWithdrawn === true && alarm.withdrawalStoredAt === undefined;
}

/** Returns the most advanced of several gateways' reports of one alarm. A partition can make them differ. */
export function selectLatestReport(reports: Alarm[]): Alarm | undefined {
  return reports.toSorted(compareReports).at(-1);
}

function compareReports(a: Alarm, b: Alarm): number {
  return (
    a.sequence - b.sequence ||
    STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state) ||
    Number(a.isWithdrawalStored ?? false) - Number(b.isWithdrawalStored ?? false) ||
    Date.parse(a.location?.measuredAt ?? "1970") - Date.parse(b.location?.measuredAt ?? "1970")
  );
}

/** Orders two saved copies of one alarm by what the user did. */
function compareActions(a: Alarm, b: Alarm): number {
  return a.sequence - b.sequence || Number(a.isWithdrawn ?? false) - Number(b.isWithdrawn ?? false);
}

/** Orders them by that, and then by what the servers reported. */
function compareCopies(a: Alarm, b: Alarm): number {
  return compareActions(a, b) || compareReports(a, b);
}

/** The alarms that this handset has raised. They are stored, and repeated to each gateway until acknowledged. */
export class OwnAlarms {
  /** Oldest first. An acknowledged alarm stays until the user dismisses it or raises another. */
  alarms: OwnAlarm[] = [];
  /** False if the storage has refused the alarms, so that a reload would lose them. */
  isSaved = true;
  private readonly storageKey: string;
  /** The alarms that the user has raised or withdrawn in this page load. No saved copy is newer. */
  private readonly changedIds = new Set<string>();
  private readonly tombstones: AlarmTombstones;

  constructor(
    private readonly handset: string,
    private readonly broadcast: Broadcast,
    private readonly onChange: () => void,
    private readonly signal: AbortSignal,
  ) {
    this.storageKey = STORAGE_KEY_PREFIX + handset;
    this.tombstones = new AlarmTombstones(handset);
    this.loadAlarms();
    const adoptChanges = () => {
      const previousAlarms = this.alarms;
      this.loadAlarms();
      // A tab that was suspended saves a list from before its suspension.
      this.restoreAlarms(previousAlarms, (copy, known) => compareActions(copy, known) > 0);
      this.listMessages().forEach(broadcast);
      onChange();
    };
    watchStoredValue(this.storageKey, adoptChanges, signal);
    void readDurableValue(this.storageKey).then((value) => this.restoreDurableAlarms(value, compareCopies));
  }

  /** The alarms for which the user still wants help. */
  get activeAlarms(): Alarm[] {
    return this.alarms.filter((alarm) => isOpen(alarm) && !alarm.isWithdrawn);
  }

  /** Returns whether the user has withdrawn the latest alarm in group. */
  isWithdrawnIn(group: string): boolean {
    return this.alarms.findLast((alarm) => alarm.group === group)?.isWithdrawn ?? false;
  }

  /** Returns what a new gateway must be told. */
  listMessages(): PageMessage[] {
    const isCurrent = (alarm: Alarm) =>
      isOpen(alarm) ||
      Date.now() - Date.parse(alarm.acknowledgementSeenAt ?? alarm.acknowledgedAt ?? "") <
        ACKNOWLEDGED_REPEAT_MS;
    return this.alarms.filter(isCurrent).map((alarm) => ({ type: "alarm", alarm }));
  }

  /** A further press in group joins its open alarm, whichever tab or page load raised that. */
  raiseAlarm(group: string): void {
    this.alarms.forEach((alarm) => this.removeIfAcknowledged(alarm));
    let alarm = this.alarms.findLast((candidate) => candidate.group === group);
    if (this.alarms.length >= MAX_OWN_ALARMS) alarm ??= this.alarms.at(-1);
    if (!alarm) {
      alarm = {
        handset: this.handset,
        id: crypto.randomUUID().replaceAll("-", ""),
        group,
        sequence: 0,
        pressCount: 0,
        raisedAt: "",
        state: "not_sent",
      };
      this.alarms.push(alarm);
    }
    this.changedIds.add(alarm.id);
    this.sendChange(alarm, {
      group,
      sequence: alarm.sequence + 1,
      pressCount: alarm.pressCount + 1,
      raisedAt: new Date().toISOString(),
      state: "not_sent",
      isWithdrawn: false,
      isWithdrawalStored: false,
      withdrawalStoredAt: undefined,
      isWithdrawalDismissed: undefined,
    });
  }

  withdrawAlarm(id: string): void {
    const alarm = this.activeAlarms.find((candidate) => candidate.id === id);
    this.changedIds.add(id);
    if (alarm) this.sendChange(alarm, { isWithdrawn: true });
  }

  setLocation(location: AlarmLocation): void {
    for (const alarm of this.activeAlarms) this.sendChange(alarm, { location });
  }

  /** A withdrawn alarm that is still open stays stored, because a server may lose its withdrawal. */
  dismissAlarm(alarm: OwnAlarm): void {
    if (isOpen(alarm) && alarm.isWithdrawalStored) alarm.isWithdrawalDismissed = true;
    this.removeIfAcknowledged(alarm);
    this.saveAlarms();
  }

  /** Applies what the servers know. Returns the tone that announces the change, if it has one. */
  applyReport(report: Alarm): Tone | undefined {
    const alarm = this.alarms.find((candidate) => getAlarmKey(candidate) === getAlarmKey(report));
    if (!alarm || report.sequence < alarm.sequence) return undefined;
    const isOtherPress =
      report.sequence > alarm.sequence || Date.parse(report.raisedAt) < Date.parse(alarm.raisedAt);
    if (isOtherPress && alarm.state === "not_sent") {
      // The stored alarm was outdated, so the sequence was in use. Its acknowledgement must not cover this press.
      this.sendChange(alarm, { sequence: report.sequence + 1, pressCount: report.pressCount + 1 });
      return undefined;
    }
    const previousState = alarm.state;
    const { sequence, state, isWithdrawalStored, acknowledgedBy, acknowledgedAt } = report;
    Object.assign(alarm, { sequence, state, isWithdrawalStored, acknowledgedBy, acknowledgedAt });
    if (isOpen(alarm) && isWithdrawalStored) alarm.withdrawalStoredAt ??= new Date().toISOString();
    alarm.acknowledgementSeenAt = isOpen(alarm)
      ? undefined
      : (alarm.acknowledgementSeenAt ?? new Date().toISOString());
    this.saveAlarms();
    if (state === "acknowledged") return previousState === state ? undefined : "acknowledged";
    return previousState === "not_sent" ? "alarmSent" : undefined;
  }

  private removeIfAcknowledged(alarm: Alarm): void {
    if (isOpen(alarm)) return;
    this.alarms = this.alarms.filter((candidate) => candidate !== alarm);
    this.tombstones.addAlarm(alarm);
  }

  private sendChange(alarm: Alarm, change: Partial<OwnAlarm>): void {
    Object.assign(alarm, change);
    this.saveAlarms();
    this.broadcast({ type: "alarm", alarm });
  }

  private loadAlarms(): void {
    this.alarms = filterList<Alarm>(readStoredValue(localStorage, this.storageKey), isAlarm).filter(
      (alarm) => alarm.state !== "not_sent" || !this.tombstones.coversPress(alarm),
    );
  }

  private restoreDurableAlarms(value: unknown, compare: typeof compareCopies): void {
    if (this.signal.aborted) return;
    const isNewer = (copy: Alarm, known: Alarm) => !this.changedIds.has(known.id) && compare(copy, known) > 0;
    this.restoreAlarms(filterList(value, isAlarm), isNewer);
  }

  /** Adopts those of copies that localStorage has lost, or has an earlier state of, after a crash or an outdated save. */
  private restoreAlarms(copies: Alarm[], isNewer: (copy: Alarm, known: Alarm) => boolean): void {
    const restored = copies.filter((copy) => {
      const known = this.alarms.find(({ id }) => id === copy.id);
      return known ? isNewer(copy, known) : isOpen(copy) && !this.tombstones.coversPress(copy);
    });
    if (restored.length === 0) return;
    this.alarms = [...new Map([...this.alarms, ...restored].map((alarm) => [alarm.id, alarm])).values()];
    this.saveAlarms();
    this.listMessages().forEach(this.broadcast);
  }

  private saveAlarms(): void {
    // The tab whose alarm this overwrites may have been closed.
    void writeDurableValue(this.storageKey, this.alarms).then((previous) =>
      this.restoreDurableAlarms(previous, compareActions),
    );
    this.isSaved = writeStoredValue(localStorage, this.storageKey, this.alarms);
    this.onChange();
  }
}
