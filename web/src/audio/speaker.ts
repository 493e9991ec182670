import { readClock } from "../core/base/clock";
import type { Frame } from "../core/protocol/protocol";
import { createOpusDecoder, decodePacket } from "./codec";
import { SAMPLE_RATE } from "./format";
import type { DecodedFrame } from "./jitter_buffer";
import type { PlayedFrame } from "./mixer";
import { ReplayPlayer } from "./replay";
import { synthesizeTone, type Tone } from "./tones";

/** The page's audio output: live frames, replays and tones. */
export class Speaker {
  /** Carries the voice output, for level meters. */
  readonly analyser: AnalyserNode;
  readonly replay: ReplayPlayer;
  /** Called for a frame shortly after the audio thread has handed it to the device. */
  onFramePlayed: ((frame: PlayedFrame) => void) | undefined;
  /** Called for a burst of endBurst once none of its frames can play any more. */
  onBurstEnded: ((burst: PlayedFrame) => void) | undefined;
  private readonly playout: AudioWorkletNode;
  private readonly decoders = new Map<string, ReturnType<typeof createOpusDecoder>>();

  constructor(private readonly context: AudioContext) {
    this.analyser = new AnalyserNode(context, { fftSize: 512 });
    this.replay = new ReplayPlayer(this.analyser);
    this.playout = new AudioWorkletNode(context, "playout", { numberOfInputs: 0, outputChannelCount: [1] });
    this.playout.port.onmessage = ({ data }: MessageEvent<PlayedFrame[] | PlayedFrame>) =>
      Array.isArray(data) ? data.forEach((frame) => this.onFramePlayed?.(frame)) : this.onBurstEnded?.(data);
    this.playout.connect(this.analyser).connect(context.destination);
  }

  /** Browsers block audio until the user has interacted with the page. */
  get isBlocked(): boolean {
    return this.context.state !== "running";
  }

  /**
   * Plays frame only if it can be handed to the audio device before expiry, a readClock() time. The device
   * plays in order, so its own latency, which Bluetooth makes longer than a frame's lifetime, does not count.
   */
  playFrame({ group, token, sequence, payload }: Frame, expiry: number, gain: number): void {
    this.replay.interrupt();
    const pendingDecoder = this.decoders.get(group) ?? createOpusDecoder();
    this.decoders.set(group, pendingDecoder);
    void pendingDecoder.then((decoder) => {
      const samples = decodePacket(decoder, payload);
      if (!samples) return;
      // Both clocks are read before readClock(), so a pause in between makes the expiry earlier.
      const { currentTime } = this.context;
      const wallTime = Date.now();
      const lifetime = expiry - readClock();
      const expiryIndex = Math.floor((currentTime + lifetime / 1000) * SAMPLE_RATE);
      const expiryWallTime = wallTime + lifetime;
      const frame: DecodedFrame = { group, token, sequence, gain, samples, expiryIndex, expiryWallTime };
      this.playout.port.postMessage(frame, [samples.buffer]);
    });
  }

  /** Declares that playFrame gets no further frame of burst. */
  endBurst(burst: PlayedFrame): void {
    const pendingDecoder = this.decoders.get(burst.group);
    // The message must follow the frames that wait for their decoder.
    if (pendingDecoder) void pendingDecoder.then(() => this.playout.port.postMessage(burst));
    else this.onBurstEnded?.(burst);
  }

  playTone(tone: Tone): void {
    if (!this.isBlocked) synthesizeTone(this.context, tone);
  }
}
