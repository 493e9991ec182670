import { readClock } from "../base/clock";
import type { AlarmLocation } from "../protocol/protocol";

/** A fix of this age is good enough to send at once. A newer one follows. */
const MAX_FIX_AGE_MS = 60_000;
/** Each fix is stored by every server, so they are spaced, unless one is MIN_ACCURACY_GAIN times as accurate. */
const MIN_FIX_INTERVAL_MS = 10_000;
const MIN_ACCURACY_GAIN = 2;

/** Follows the device's position while it has an alarm. */
export class AlarmLocator {
  private isPermitted = false;
  private watchId: number | undefined;
  private lastFixAt = -Infinity;
  private lastAccuracy = Infinity;
  /** The latest fix, until it is reported. A device at rest may give no further one. */
  private pendingFix: AlarmLocation | undefined;

  constructor(private readonly onFix: (location: AlarmLocation) => void) {
    if (!("permissions" in navigator)) return;
    void navigator.permissions.query({ name: "geolocation" }).then((permission) => {
      permission.onchange = () => (this.isPermitted = permission.state === "granted");
      this.isPermitted = permission.state === "granted";
    });
  }

  /** A permission prompt takes the focus, which would end a press, so it waits until the button is up. */
  followAlarm(hasAlarm: boolean, isTransmitting: boolean): void {
    if (!hasAlarm) {
      this.stop();
    } else if (this.watchId === undefined && (this.isPermitted || !isTransmitting)) {
      // Without a permission or a fix, the alarm has no location.
      this.watchId = navigator.geolocation.watchPosition((position) => this.handleFix(position), null, {
        enableHighAccuracy: true,
        maximumAge: MAX_FIX_AGE_MS,
      });
    }
    this.reportDueFix();
  }

  stop(): void {
    if (this.watchId !== undefined) navigator.geolocation.clearWatch(this.watchId);
    this.watchId = undefined;
    this.lastFixAt = -Infinity;
    this.pendingFix = undefined;
  }

  private handleFix({ coords, timestamp }: GeolocationPosition): void {
    const { latitude, longitude, accuracy } = coords;
    this.pendingFix = {
      latitude,
      longitude,
      accuracyMeters: accuracy,
      measuredAt: new Date(timestamp).toISOString(),
    };
    this.reportDueFix();
  }

  private reportDueFix(): void {
    const fix = this.pendingFix;
    if (!fix) return;
    const isMoreAccurate = fix.accuracyMeters * MIN_ACCURACY_GAIN < this.lastAccuracy;
    if (!isMoreAccurate && readClock() - this.lastFixAt < MIN_FIX_INTERVAL_MS) return;
    [this.pendingFix, this.lastFixAt, this.lastAccuracy] = [undefined, readClock(), fix.accuracyMeters];
    this.onFix(fix);
  }
}
