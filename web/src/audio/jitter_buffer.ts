import { FRAME_SAMPLES, SAMPLES_PER_MS } from "./format";
import { PlayoutDelay, type LinkSpread } from "./playout_delay";
import { compressFrame, stretchFrame } from "./time_scale";

/** A burst starts about 100 ms after its capture at the earliest. Sooner, most of its reserve would come from stretching. */
const MAX_START_SLACK = 270 * SAMPLES_PER_MS;
/**
 * A frame waits for its successor until it has this slack, or until the pause before it is that long. That divides a
 * gap in two, which on a mobile link stay below 200 ms even if seven frames after it expire.
 */
const MIN_HOLD_SLACK = 30 * SAMPLES_PER_MS;
const MAX_HOLD_PAUSE = 160 * SAMPLES_PER_MS;
/** The expiries of successive frames vary, so the delay falls only when it exceeds its target by this much. */
const DELAY_TOLERANCE = 25 * SAMPLES_PER_MS;

export interface DecodedFrame {
  group: string;
  token: bigint;
  sequence: number;
  gain: number;
  /** The expiry as a sample index of the audio context, which stops counting while it is suspended. */
  expiryIndex: number;
  /** The expiry as a Date.now() value, which does not. */
  expiryWallTime: number;
  samples: Float32Array;
}

/**
 * Plays the frames of one burst back to back, and scales them toward the delay that the link needs. A pause lasts only
 * until the late frame has arrived, and no sample plays after its frame's expiry.
 */
export class JitterBuffer {
  /** Whether no further frame follows. */
  hasEnded = false;
  /** The sample index at which the latest started frame ends. */
  private outputEnd = Infinity;
  private readonly delay: PlayoutDelay;
  /** Bounded by the frame lifetime. */
  private readonly queue: DecodedFrame[] = [];
  /** The frame that has started, with those of its scaled samples that have not been rendered. */
  private current: DecodedFrame | undefined;

  constructor(
    readonly token: bigint,
    spread: LinkSpread,
  ) {
    this.delay = new PlayoutDelay(spread);
  }

  get isEmpty(): boolean {
    return !this.current && this.queue.length === 0;
  }

  addFrame(frame: DecodedFrame, currentIndex: number): void {
    this.delay.addArrival(computeSlack(frame, currentIndex));
    this.queue.push(frame);
  }

  /** Adds the samples from currentIndex onward to output, and returns the number of frames that end in it. */
  render(output: Float32Array, currentIndex: number, wallTime: number): number {
    let endedCount = 0;
    for (let offset = 0; offset < output.length;) {
      const frame = this.current ?? this.startFrame(currentIndex + offset);
      if (!frame) break;
      this.current = undefined;
      if (wallTime >= frame.expiryWallTime) continue;
      const { samples, gain } = frame;
      const sampleCount = Math.min(samples.length, output.length - offset);
      for (let index = 0; index < sampleCount; index++, offset++)
        output[offset] = (output[offset] ?? 0) + gain * (samples[index] ?? 0);
      if (sampleCount === samples.length) endedCount++;
      else this.current = Object.assign(frame, { samples: samples.subarray(sampleCount) });
    }
    return endedCount;
  }

  /** Returns the frame that starts at startIndex, if one is due. */
  private startFrame(startIndex: number): DecodedFrame | undefined {
    while (this.queue[0] && computeSlack(this.queue[0], startIndex) < 0) this.queue.shift();
    const frame = this.queue[0];
    if (!frame) return undefined;
    const slack = computeSlack(frame, startIndex);
    const lacksSuccessor = this.queue.length === 1 && !this.hasEnded;
    if (lacksSuccessor && slack > MIN_HOLD_SLACK && startIndex < this.outputEnd + MAX_HOLD_PAUSE)
      return undefined;
    if (this.outputEnd === Infinity && slack > MAX_START_SLACK) return undefined;
    this.queue.shift();
    const samples = this.scaleFrame(frame, slack - this.delay.targetSlack);
    this.outputEnd = startIndex + samples.length;
    return { ...frame, samples };
  }

  /** excessSlack is by how much frame starts too early. */
  private scaleFrame({ sequence, samples }: DecodedFrame, excessSlack: number): Float32Array {
    if (samples.length !== FRAME_SAMPLES) return samples;
    // The last frames need no reserve, and the next talker waits for them.
    if (this.hasEnded) return compressFrame(samples, true);
    if (excessSlack > 0) return stretchFrame(samples, excessSlack > FRAME_SAMPLES);
    const catchesUp = excessSlack < -DELAY_TOLERANCE && this.queue.length > 1 && sequence % 2 === 1;
    return catchesUp ? compressFrame(samples, false) : samples;
  }
}

/** Returns how much later than startIndex frame could start. */
function computeSlack({ expiryIndex, samples }: DecodedFrame, startIndex: number): number {
  return expiryIndex - samples.length - startIndex;
}
