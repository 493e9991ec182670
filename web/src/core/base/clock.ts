/** Bound on the relative rate error of two clocks: twice clock.MaxRateErrorPPM. */
const MAX_DRIFT_RATE = 400e-6;
/** Covers the rounding of the gateway's and the browser's clock readings. */
const RESOLUTION_MS = 2;
/** Smaller differences between the wall clock and the monotonic clock are rounding errors. */
const MIN_SUSPEND_MS = 5;

/** The sum of the wall clock's forward jumps. Each was a suspend or a step; only a gateway's clock tells which. */
let suspendedTime = 0;
/** The readClock() value that first included the latest jump. */
let lastJumpAt = -Infinity;
let wallClockOffset = Date.now() - performance.now();

/**
 * Returns monotonic milliseconds that include system suspend. performance.now() stops during suspend on some
 * systems, so each forward jump of the wall clock is added. A wall clock step thus makes it run ahead.
 */
export function readClock(): number {
  const monotonicTime = performance.now();
  const offset = Date.now() - monotonicTime;
  // If the thread was descheduled between the two readings, offset is too high.
  if (performance.now() - monotonicTime > 1) return readClock();
  if (offset - wallClockOffset >= MIN_SUSPEND_MS) {
    suspendedTime += offset - wallClockOffset;
    lastJumpAt = monotonicTime + suspendedTime;
  }
  wallClockOffset = offset;
  return monotonicTime + suspendedTime;
}

/** Returns monotonic milliseconds that no wall clock step affects. It may omit a suspend, so it is for timeouts only. */
export function readUptime(): number {
  return performance.now();
}

/** Returns the wall clock's time at time, a readClock() value. It is for display only. */
export function convertToDate(time: number): Date {
  return new Date(Date.now() - (readClock() - time));
}

/** Returns the sum of the jumps that readClock() has included so far. */
export function getJumpTotal(): number {
  return suspendedTime;
}

/** Returns whether readClock() has jumped since it returned time. */
export function hasJumpedSince(time: number): boolean {
  return time < lastJumpAt;
}

/** Guaranteed bounds on (gateway clock - local clock), from ping round trips. Both conversions err early. */
export class ClockOffset {
  private lowerBound = -Infinity;
  private upperBound = Infinity;
  private measuredAt = 0;
  private measuredJumpTotal = suspendedTime;

  /** The sum of the jumps that no whole round trip has followed. If they were steps, the offset has fallen by it. */
  get unmeasuredJump(): number {
    return suspendedTime - this.measuredJumpTotal;
  }

  /** Records that the gateway's clock read gatewayTime between the local times sentAt and receivedAt. */
  addSample(sentAt: number, gatewayTime: number, receivedAt: number): void {
    // A round trip that spans a jump would add the drift of the whole jump to the bounds, even if that was a step.
    if (hasJumpedSince(sentAt) && Number.isFinite(this.upperBound)) return;
    const margin = RESOLUTION_MS + (receivedAt - sentAt) * MAX_DRIFT_RATE;
    const lowerBound = gatewayTime - receivedAt - margin;
    const upperBound = gatewayTime - sentAt + margin;
    const drift = this.computeDrift(receivedAt);
    this.lowerBound = Math.max(lowerBound, this.lowerBound - this.unmeasuredJump - drift);
    this.upperBound = Math.min(upperBound, this.upperBound + drift);
    this.measuredAt = receivedAt;
    if (!hasJumpedSince(sentAt)) this.measuredJumpTotal = suspendedTime;
    // The bounds contradict each other if a clock exceeds MAX_DRIFT_RATE, which invalidates the older samples.
    if (this.lowerBound > this.upperBound) [this.lowerBound, this.upperBound] = [lowerBound, upperBound];
  }

  /** Returns half of the least round trip, or zero before the first sample. */
  estimateDelay(): number {
    const delay = Math.floor((this.upperBound - this.lowerBound) / 2 - RESOLUTION_MS);
    return Number.isFinite(delay) ? Math.max(delay, 0) : 0;
  }

  /** Returns the gateway's clock minus Date.now() if both directions take estimateDelay(), or zero before the first sample. */
  estimateWallClockOffset(): number {
    const offset = Math.round((this.upperBound + this.lowerBound) / 2 + readClock() - Date.now());
    return Number.isFinite(offset) ? offset : 0;
  }

  /** Returns the earliest local time at which the gateway's clock can read gatewayTime. */
  convertToLocal(gatewayTime: number): number {
    const localTime = gatewayTime - this.upperBound;
    return localTime - this.computeDrift(localTime);
  }

  /** Returns the lowest reading that the gateway's clock can have at localTime. */
  convertToGateway(localTime: number): number {
    return localTime + this.lowerBound - this.unmeasuredJump - this.computeDrift(localTime);
  }

  private computeDrift(localTime: number): number {
    return Math.abs(localTime - this.measuredAt) * MAX_DRIFT_RATE;
  }
}
