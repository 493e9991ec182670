import { FRAME_SAMPLES } from "./format";
import { compressFrame, MAX_PERIOD_SAMPLES, stretchFrame } from "./time_scale";

/** Playout starts 80 ms after the first frame of a burst or an underrun, or sooner if its expiry requires. */
const JITTER_BUFFER_SAMPLES = 4 * FRAME_SAMPLES;
/** Refilling the buffer after a short underrun must not make the gap exceed the 200 ms of a planned change. */
const MAX_REFILL_GAP_SAMPLES = 8 * FRAME_SAMPLES;
/** Playout starts this much before it must, because the expiry of successive frames varies. */
const EXPIRY_MARGIN_SAMPLES = FRAME_SAMPLES;
// A frame's slack is how much later it could start. With more on arrival, the network is local and recovers quickly.
const LOCAL_SLACK_SAMPLES = 16 * FRAME_SAMPLES;
/** With at most this slack, a late frame that still plays causes no gap of 200 ms. */
const MAX_INITIAL_SLACK_SAMPLES = 8.5 * FRAME_SAMPLES;
/** With this slack, a retransmission of TCP causes no gap at all. It applies while frames arrive late. */
const LOSSY_SLACK_SAMPLES = 5 * FRAME_SAMPLES;
/** One minute of audio without a late frame ends that, so a link has at most about one pause per minute. */
const LOSSY_FRAME_COUNT = 3000;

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

export type PlayedFrame = Pick<DecodedFrame, "group" | "token">;

const NO_BURSTS: readonly PlayedFrame[] = [];

interface Stream {
  token: bigint;
  nextSequence: number;
  /** The sample index at which frame nextSequence starts. */
  nextIndex: number;
  /** The slack of the first frame if the network is local. */
  localSlack: number | undefined;
  /** Bounded by the frame lifetime: frames do not overlap, and each ends before its expiry. */
  queue: (DecodedFrame & { startIndex: number })[];
}

/** The jitter buffers of all groups. It runs on the audio thread, and checks expiry at each render quantum. */
export class Mixer {
  private readonly streams = new Map<string, Stream>();
  private readonly playedFrames: PlayedFrame[] = [];
  private endingBursts: PlayedFrame[] = [];
  /** The number of further frames for which the link counts as lossy. */
  private lossyFrameCount = 0;

  /** Returns the frames whose last sample has been rendered since the previous call. */
  takePlayedFrames(): PlayedFrame[] {
    return this.playedFrames.splice(0);
  }

  /** Declares that no further frame of burst follows. */
  endBurst(burst: PlayedFrame): void {
    this.endingBursts.push(burst);
  }

  /** Returns the bursts of endBurst, each once, of which nothing is left to render. */
  takeEndedBursts(): readonly PlayedFrame[] {
    if (this.endingBursts.length === 0) return NO_BURSTS;
    const ended = this.endingBursts.filter(
      ({ group, token }) => !this.streams.get(group)?.queue.some((frame) => frame.token <= token),
    );
    this.endingBursts = this.endingBursts.filter((burst) => !ended.includes(burst));
    return ended;
  }

  /** Schedules frame at or after the sample index currentIndex, unless it cannot end in time. */
  addFrame(frame: DecodedFrame, currentIndex: number): void {
    const latestIndex = frame.expiryIndex - frame.samples.length;
    const arrivalSlack = latestIndex - currentIndex;
    let stream = this.streams.get(frame.group);
    if (!stream || frame.token > stream.token) {
      const localSlack =
        arrivalSlack > LOCAL_SLACK_SAMPLES ? arrivalSlack - JITTER_BUFFER_SAMPLES : undefined;
      stream = {
        token: frame.token,
        nextSequence: frame.sequence,
        nextIndex: -Infinity,
        localSlack,
        queue: [],
      };
      this.streams.set(frame.group, stream);
    }
    if (frame.token < stream.token) return;
    let startIndex = stream.nextIndex + (frame.sequence - stream.nextSequence) * FRAME_SAMPLES;
    if (startIndex < currentIndex || startIndex > latestIndex) {
      const gapEndIndex = stream.nextIndex + MAX_REFILL_GAP_SAMPLES;
      const preferredIndex = Math.min(
        currentIndex < gapEndIndex + 2 * FRAME_SAMPLES ? gapEndIndex : Infinity,
        Math.max(
          currentIndex + JITTER_BUFFER_SAMPLES,
          stream.localSlack === undefined ? latestIndex - MAX_INITIAL_SLACK_SAMPLES : 0,
        ),
        latestIndex - EXPIRY_MARGIN_SAMPLES,
      );
      startIndex = Math.max(currentIndex, stream.nextIndex, preferredIndex);
    }
    stream.nextSequence = frame.sequence + 1;
    if (startIndex > latestIndex) return;
    this.lossyFrameCount =
      arrivalSlack < MAX_INITIAL_SLACK_SAMPLES ? LOSSY_FRAME_COUNT : Math.max(0, this.lossyFrameCount - 1);
    const slack = latestIndex - startIndex;
    // The capture times of a browser vary by about a frame, which on a local network is no reason for a change.
    const excessSlack =
      stream.localSlack === undefined
        ? slack - (this.lossyFrameCount > 0 ? LOSSY_SLACK_SAMPLES : MAX_INITIAL_SLACK_SAMPLES)
        : Math.min(0, slack - stream.localSlack + FRAME_SAMPLES);
    const samples = scaleFrame(frame, excessSlack, startIndex - currentIndex);
    stream.nextIndex = startIndex + samples.length;
    stream.queue.push({ ...frame, samples, startIndex });
  }

  /** Adds the samples from currentIndex onward to output. wallTime is Date.now(). */
  render(output: Float32Array, currentIndex: number, wallTime: number): void {
    for (const stream of this.streams.values()) {
      if (stream.queue.length === 0) continue;
      stream.queue = stream.queue.filter(
        (frame) => frame.startIndex + frame.samples.length > currentIndex && wallTime < frame.expiryWallTime,
      );
      for (const { group, token, startIndex, samples, gain } of stream.queue) {
        const offset = startIndex - currentIndex;
        const endIndex = Math.min(output.length, offset + samples.length);
        if (endIndex === offset + samples.length) this.playedFrames.push({ group, token });
        for (let index = Math.max(0, offset); index < endIndex; index++) {
          output[index] = (output[index] ?? 0) + gain * (samples[index - offset] ?? 0);
        }
      }
    }
  }
}

/**
 * Returns the samples of frame, which every other frame scales toward the target delay. excessSlack is by how much it
 * would start too early, and lead is how long it waits, both in samples.
 */
function scaleFrame({ sequence, samples }: DecodedFrame, excessSlack: number, lead: number): Float32Array {
  if (sequence % 2 === 0 || samples.length !== FRAME_SAMPLES) return samples;
  if (excessSlack > MAX_PERIOD_SAMPLES / 2) return stretchFrame(samples);
  return excessSlack < -MAX_PERIOD_SAMPLES && lead > FRAME_SAMPLES ? compressFrame(samples) : samples;
}
