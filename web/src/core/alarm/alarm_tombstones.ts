import { checkObject, filterList, isNumber, isString } from "../base/shapes";
import { readStoredValue, writeStoredValue } from "../base/storage";
import type { Alarm } from "../protocol/protocol";

/** The handset's name follows. v1 is the format's version. */
const STORAGE_KEY_PREFIX = "ringtalk.alarm_tombstones.v1.";
const MAX_STORED_TOMBSTONES = 256;
const isTombstone = checkObject({ id: isString, sequence: isNumber, raisedAt: isString });

type Tombstone = Pick<Alarm, "id" | "sequence" | "raisedAt">;

/** The acknowledged alarms that any tab has removed. A tab that was suspended must not restore its copy of one. */
export class AlarmTombstones {
  private readonly storageKey: string;
  /** Those of this page load, in case the storage is full or another tab overwrites them. */
  private readonly ownTombstones: Tombstone[] = [];

  constructor(handset: string) {
    this.storageKey = STORAGE_KEY_PREFIX + handset;
  }

  addAlarm({ id, sequence, raisedAt }: Alarm): void {
    const tombstone = { id, sequence, raisedAt };
    this.ownTombstones.push(tombstone);
    const tombstones = [...this.readTombstones(), tombstone];
    writeStoredValue(localStorage, this.storageKey, tombstones.slice(-MAX_STORED_TOMBSTONES));
  }

  /** A tab with an outdated alarm can reuse a sequence for a later press, so raisedAt is compared too. */
  coversPress(alarm: Alarm): boolean {
    return [...this.ownTombstones, ...this.readTombstones()].some(
      ({ id, sequence, raisedAt }) =>
        id === alarm.id &&
        (alarm.sequence < sequence
          ? Date.parse(alarm.raisedAt) <= Date.parse(raisedAt)
          : alarm.sequence === sequence && alarm.raisedAt === raisedAt),
    );
  }

  private readTombstones(): Tombstone[] {
    return filterList(readStoredValue(localStorage, this.storageKey), isTombstone);
  }
}
