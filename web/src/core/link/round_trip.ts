// The twin of internal/network/pagelink/round_trip.go, which has the reasons for the constants.

const FIXED_POINT_SCALE = 16;
const INITIAL_DEVIATION_MS = 10;
const MIN_TIMEOUT_MARGIN_MS = 15;
const MAX_QUEUEING_DELAY_MS = 100;
const MAX_USABLE_ROUND_TRIP_MS = 800;
const MAX_FAST_ROUND_TRIP_MS = 110;
const MAX_FAST_LEAST_ROUND_TRIP_MS = 95;
const MAX_ROUND_TRIP_MS = 2000;

/** Estimates the round trip of the datagram path, without the time for which the peer held its answer. */
export class RoundTrip {
  private mean = 0;
  private deviation = INITIAL_DEVIATION_MS * FIXED_POINT_SCALE;
  private least = Infinity;
  private latest = 0;

  get timeout(): number {
    const margin = Math.max(Math.trunc((3 * this.deviation) / FIXED_POINT_SCALE), MIN_TIMEOUT_MARGIN_MS);
    return Math.trunc(this.mean / FIXED_POINT_SCALE) + margin;
  }

  get isSlow(): boolean {
    return (
      Math.trunc(this.mean / FIXED_POINT_SCALE) > MAX_FAST_ROUND_TRIP_MS &&
      this.least > MAX_FAST_LEAST_ROUND_TRIP_MS
    );
  }

  get isQueueing(): boolean {
    return this.latest > this.least + MAX_QUEUEING_DELAY_MS || this.isUnusable;
  }

  get isUnusable(): boolean {
    return this.latest > MAX_USABLE_ROUND_TRIP_MS;
  }

  addSample(sample: number): void {
    this.latest = sample;
    if (sample > MAX_ROUND_TRIP_MS) return;
    const scaled = sample * FIXED_POINT_SCALE;
    if (this.least === Infinity) this.mean = scaled;
    this.deviation += Math.trunc((Math.abs(scaled - this.mean) - this.deviation) / 8);
    this.mean += Math.trunc((scaled - this.mean) / 8);
    this.least = Math.min(this.least + 1, sample);
  }
}
