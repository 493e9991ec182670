// The delay that a link needs. internal/testing/bench/page/jitter_buffer.go is its twin, and journal/playout.md has the
// measurements. A frame's slack is how much later it could start and still end before its expiry. Times are in samples.
import { SAMPLES_PER_MS } from "./format";

/** Covers a batch of four frames and ordinary jitter. */
const INITIAL_SPREAD = 70 * SAMPLES_PER_MS;
/** Covers a batch of three. */
const MIN_SPREAD = 50 * SAMPLES_PER_MS;
/** The ratio of these steps makes the spread cover 99% of the frames. */
const SPREAD_INCREASE = 10 * SAMPLES_PER_MS;
const SPREAD_DECREASE = 0.1 * SAMPLES_PER_MS;
/** How fast, per frame, the estimate follows a path that has become longer. */
const PATH_SLACK_DECREASE = SAMPLES_PER_MS;
/** Lets a frame arrive before its predecessor starts, which would otherwise wait for it. */
const RESERVE = 30 * SAMPLES_PER_MS;
/** Leaves time for a stall of the audio thread. */
const MIN_TARGET_SLACK = 100 * SAMPLES_PER_MS;

/** What all bursts of a page have in common. */
export class LinkSpread {
  /** By how much frames arrive later than the fastest ones of their burst. */
  value = INITIAL_SPREAD;

  addSample(lateness: number): void {
    const step = lateness > this.value ? Math.min(lateness - this.value, SPREAD_INCREASE) : -SPREAD_DECREASE;
    this.value = Math.max(this.value + step, MIN_SPREAD);
  }
}

/** Selects the slack with which the frames of one burst should start. */
export class PlayoutDelay {
  /** The slack with which the fastest recent frames have arrived. It depends on the talker's link. */
  private pathSlack = -Infinity;

  constructor(private readonly spread: LinkSpread) {}

  get targetSlack(): number {
    return Math.max(this.pathSlack - this.spread.value - RESERVE, MIN_TARGET_SLACK);
  }

  addArrival(slack: number): void {
    this.pathSlack = Math.max(slack, this.pathSlack - PATH_SLACK_DECREASE);
    this.spread.addSample(this.pathSlack - slack);
  }
}
