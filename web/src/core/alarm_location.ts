import type { AlarmLocation } from "./protocol";

/** A fix of this age is good enough to send at once. A newer one follows. */
const MAX_FIX_AGE_MS = 60_000;
/** Each fix is stored by every server, so they are spaced. */
const MIN_FIX_INTERVAL_MS = 10_000;

/** Follows the device's position while it has an alarm. */
export class AlarmLocator {
  private isPermitted = false;
  private watchId: number | undefined;
  private lastFixAt = -Infinity;

  constructor(private readonly onFix: (location: AlarmLocation) => void) {
    if (!("permissions" in navigator)) return;
    void navigator.permissions.query({ name: "geolocation" }).then((permission) => {
      permission.onchange = () => (this.isPermitted = permission.state === "granted");
      this.isPermitted = permission.state === "granted";
    });
  }

  /** A permission prompt takes the focus, which would end a press, so it waits until the button is up. */
  followAlarm(hasAlarm: boolean, isButtonDown: boolean): void {
    if (!hasAlarm) {
      this.stop();
    } else if (this.watchId === undefined && (this.isPermitted || !isButtonDown)) {
      // Without a permission or a fix, the alarm has no location.
      this.watchId = navigator.geolocation.watchPosition((position) => this.reportFix(position), null, {
        enableHighAccuracy: true,
        maximumAge: MAX_FIX_AGE_MS,
      });
    }
  }

  stop(): void {
    if (this.watchId !== undefined) navigator.geolocation.clearWatch(this.watchId);
    this.watchId = undefined;
    this.lastFixAt = -Infinity;
  }

  private reportFix({ coords, timestamp }: GeolocationPosition): void {
    if (timestamp - this.lastFixAt < MIN_FIX_INTERVAL_MS) return;
    this.lastFixAt = timestamp;
    const { latitude, longitude, accuracy } = coords;
    this.onFix({
      latitude,
      longitude,
      accuracyMeters: accuracy,
      measuredAt: new Date(timestamp).toISOString(),
    });
  }
}
