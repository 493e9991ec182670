import { readClock } from "./clock";

/** Ticks are 20 ms apart. A longer interval than this is no scheduling delay, and outlasts any frame. */
const MIN_SUSPENSION_MS = 1000;
const MAX_SUSPENSIONS = 64;

/** The periods in which the page did not run, as on a locked phone. Times are readClock() values. */
export class SuspensionLog {
  private readonly periods: { start: number; end: number }[] = [];
  private lastTickAt = readClock();

  /** Records that the page is running. Call it on each tick. */
  recordTick(): void {
    const now = readClock();
    if (now - this.lastTickAt >= MIN_SUSPENSION_MS) this.periods.push({ start: this.lastTickAt, end: now });
    if (this.periods.length > MAX_SUSPENSIONS) this.periods.shift();
    this.lastTickAt = now;
  }

  /** Returns whether the page was suspended at any time from start to end. */
  overlapsPeriod(start: number, end = start): boolean {
    this.recordTick(); // A browser may deliver the queued messages before the first tick.
    return this.periods.some((period) => period.start <= end && start <= period.end);
  }
}
