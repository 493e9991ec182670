// A large message crosses the link in fragments, one at a time. As a whole it would delay pings, alarms and audio
// on a slow link until the connection counts as failed.

/** In characters of the message's JSON text. */
export const INITIAL_FRAGMENT_SIZE = 4096;
const MIN_FRAGMENT_SIZE = 512;
const MAX_FRAGMENT_SIZE = 256 * 1024;
/** How long a fragment should occupy a link whose round trip is shorter than this. */
const TARGET_TRANSFER_TIME_MS = 100;
const MAX_GROWTH_FACTOR = 4;
/** Bounds the growth in case a probe was delayed, so that all time above the least round trip was transfer time. */
const MAX_TRANSFER_TIME_MS = 1000;

/**
 * Selects the fragment sizes of one transfer. A slow exchange means either a low bandwidth or a round trip that has
 * risen, and only the first calls for smaller fragments. An empty exchange, the probe, distinguishes them.
 */
export class FragmentSizer {
  size = INITIAL_FRAGMENT_SIZE;
  /** The round trip is probed when the link first limits the size, and again whenever the size has halved. */
  private probeThreshold = Infinity;

  /** roundTrip is the result of the connection's latest probe, which saves a probe while it still holds. */
  constructor(
    private readonly probeRoundTrip: () => Promise<number>,
    private roundTrip = 0,
  ) {}

  /** Updates size after a fragment whose exchange took elapsedTime on a connection with minRoundTrip. */
  async adaptSize(elapsedTime: number, minRoundTrip: number): Promise<void> {
    let nextSize = this.computeSize(elapsedTime, minRoundTrip);
    if (nextSize < Math.min(this.probeThreshold, this.size * MAX_GROWTH_FACTOR, MAX_FRAGMENT_SIZE)) {
      this.roundTrip = await this.probeRoundTrip();
      nextSize = this.computeSize(elapsedTime, minRoundTrip);
      this.probeThreshold = 0;
    }
    this.probeThreshold = Math.max(this.probeThreshold, nextSize / 2);
    this.roundTrip = Math.min(this.roundTrip, elapsedTime);
    this.size = nextSize;
  }

  private computeSize(elapsedTime: number, minRoundTrip: number): number {
    const excessTime = Math.max(elapsedTime - minRoundTrip, 1);
    const transferTime = Math.max(Math.min(elapsedTime - this.roundTrip, excessTime), 1);
    const factor = Math.min(
      Math.max(TARGET_TRANSFER_TIME_MS, minRoundTrip) / transferTime,
      Math.max(MAX_TRANSFER_TIME_MS / excessTime, 1),
      MAX_GROWTH_FACTOR,
    );
    return Math.min(Math.max(Math.floor(this.size * factor), MIN_FRAGMENT_SIZE), MAX_FRAGMENT_SIZE);
  }
}

/** Returns the first size characters of text, without the first half of a surrogate pair. */
export function sliceFragment(text: string, size: number): string {
  return text.slice(0, (text.codePointAt(size - 1) ?? 0) > 0xffff ? size - 1 : size);
}
