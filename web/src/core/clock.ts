/** Bound on the relative rate error of two clocks: twice clock.MaxRateErrorPPM. */
const MAX_DRIFT_RATE = 400e-6;
/** Covers the rounding of the gateway's and the browser's clock readings. */
const RESOLUTION_MS = 2;
/** Smaller differences between the wall clock and the monotonic clock are rounding errors. */
const MIN_SUSPEND_MS = 5;

let suspendedTime = 0;
let wallClockOffset = Date.now() - performance.now();

/**
 * Returns monotonic milliseconds that include system suspend. performance.now() stops during suspend on some
 * systems, so each forward jump of the wall clock is added. A wall clock step can thus only shorten a lease.
 */
export function readClock(): number {
  const monotonicTime = performance.now();
  const offset = Date.now() - monotonicTime;
  // If the thread was descheduled between the two readings, offset is too high.
  if (performance.now() - monotonicTime > 1) return readClock();
  if (offset - wallClockOffset >= MIN_SUSPEND_MS) suspendedTime += offset - wallClockOffset;
  wallClockOffset = offset;
  return monotonicTime + suspendedTime;
}

/** Guaranteed bounds on (gateway clock - local clock), from ping round trips. Both conversions err early. */
export class ClockOffset {
  private lowerBound = -Infinity;
  private upperBound = Infinity;
  private measuredAt = 0;

  /** Records that the gateway's clock read gatewayTime between the local times sentAt and receivedAt. */
  addSample(sentAt: number, gatewayTime: number, receivedAt: number): void {
    const margin = RESOLUTION_MS + (receivedAt - sentAt) * MAX_DRIFT_RATE;
    const lowerBound = gatewayTime - receivedAt - margin;
    const upperBound = gatewayTime - sentAt + margin;
    const drift = this.computeDrift(receivedAt);
    this.lowerBound = Math.max(lowerBound, this.lowerBound - drift);
    this.upperBound = Math.min(upperBound, this.upperBound + drift);
    this.measuredAt = receivedAt;
    // The bounds contradict each other after a wall clock step, which invalidates the older samples.
    if (this.lowerBound > this.upperBound) [this.lowerBound, this.upperBound] = [lowerBound, upperBound];
  }

  /** Returns half of the least round trip, or zero before the first sample. */
  estimateDelay(): number {
    const delay = Math.floor((this.upperBound - this.lowerBound) / 2 - RESOLUTION_MS);
    return Number.isFinite(delay) ? Math.max(delay, 0) : 0;
  }

  /** Returns the earliest local time at which the gateway's clock can read gatewayTime. */
  convertToLocal(gatewayTime: number): number {
    const localTime = gatewayTime - this.upperBound;
    return localTime - this.computeDrift(localTime);
  }

  /** Returns the lowest reading that the gateway's clock can have at localTime. */
  convertToGateway(localTime: number): number {
    return localTime + this.lowerBound - this.computeDrift(localTime);
  }

  private computeDrift(localTime: number): number {
    return Math.abs(localTime - this.measuredAt) * MAX_DRIFT_RATE;
  }
}
