import { JitterBuffer, type DecodedFrame } from "./jitter_buffer";
import { LinkSpread } from "./playout_delay";

export type PlayedFrame = Pick<DecodedFrame, "group" | "token">;

const NO_BURSTS: readonly PlayedFrame[] = [];

/** The jitter buffers of all groups. It runs on the audio thread, and checks expiry at each render quantum. */
export class Mixer {
  /** The burst with the highest token of each group. */
  private readonly buffers = new Map<string, JitterBuffer>();
  private readonly spread = new LinkSpread();
  private readonly playedFrames: PlayedFrame[] = [];
  private endingBursts: PlayedFrame[] = [];

  /** Returns the frames whose last sample has been rendered since the previous call. */
  takePlayedFrames(): PlayedFrame[] {
    return this.playedFrames.splice(0);
  }

  /** Declares that no further frame of burst follows. */
  endBurst(burst: PlayedFrame): void {
    const buffer = this.buffers.get(burst.group);
    if (buffer && buffer.token <= burst.token) buffer.hasEnded = true;
    this.endingBursts.push(burst);
  }

  /** Returns the bursts of endBurst, each once, of which nothing is left to render. */
  takeEndedBursts(): readonly PlayedFrame[] {
    if (this.endingBursts.length === 0) return NO_BURSTS;
    const ended = this.endingBursts.filter(({ group, token }) => {
      const buffer = this.buffers.get(group);
      return !buffer || buffer.token > token || buffer.isEmpty;
    });
    this.endingBursts = this.endingBursts.filter((burst) => !ended.includes(burst));
    return ended;
  }

  /** Queues frame, which has arrived at the sample index currentIndex. A higher token discards its group's frames. */
  addFrame(frame: DecodedFrame, currentIndex: number): void {
    let buffer = this.buffers.get(frame.group);
    if (!buffer || frame.token > buffer.token)
      this.buffers.set(frame.group, (buffer = new JitterBuffer(frame.token, this.spread)));
    if (frame.token === buffer.token) buffer.addFrame(frame, currentIndex);
  }

  /** Adds the samples from currentIndex onward to output. wallTime is Date.now(). */
  render(output: Float32Array, currentIndex: number, wallTime: number): void {
    for (const [group, buffer] of this.buffers) {
      for (let count = buffer.render(output, currentIndex, wallTime); count > 0; count--)
        this.playedFrames.push({ group, token: buffer.token });
    }
  }
}
