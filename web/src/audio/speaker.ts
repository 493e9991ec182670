import { readClock } from "../core/clock";
import type { Burst } from "../core/group_receiver";
import type { Frame } from "../core/protocol";
import { OpusDecoder } from "./decoder";
import { FRAME_SAMPLES, SAMPLE_RATE } from "./format";
import type { DecodedFrame } from "./mixer";
import { synthesizeTone, type Tone } from "./tones";

/** The page's audio output: live frames, replays and tones. */
export class Speaker {
  /** Carries the voice output, for level meters. */
  readonly analyser: AnalyserNode;
  replay: { burst: Burst; source?: AudioBufferSourceNode } | undefined;
  onChange: (() => void) | undefined;
  private readonly playout: AudioWorkletNode;
  private readonly decoders = new Map<string, OpusDecoder>();

  constructor(private readonly context: AudioContext) {
    this.analyser = new AnalyserNode(context, { fftSize: 512 });
    this.playout = new AudioWorkletNode(context, "playout", { numberOfInputs: 0, outputChannelCount: [1] });
    this.playout.connect(this.analyser).connect(context.destination);
    context.onstatechange = () => this.onChange?.();
  }

  /** Browsers block audio until the user has interacted with the page. */
  get isBlocked(): boolean {
    return this.context.state !== "running";
  }

  /** Plays frame only if it can leave the loudspeaker before expiry, a readClock() time. */
  playFrame({ group, token, sequence, payload }: Frame, expiry: number, gain: number): void {
    if (this.isBlocked) return;
    const decoder = this.decoders.get(group) ?? new OpusDecoder();
    this.decoders.set(group, decoder);
    decoder.decodePacket(payload, (samples) => {
      // Both clocks are read before readClock(), so a pause in between makes the expiry earlier.
      const { currentTime, baseLatency, outputLatency } = this.context;
      const wallTime = Date.now();
      const lifetime = expiry - readClock() - (baseLatency + outputLatency) * 1000;
      const expiryIndex = Math.floor((currentTime + lifetime / 1000) * SAMPLE_RATE);
      const expiryWallTime = wallTime + lifetime;
      const frame: DecodedFrame = { group, token, sequence, gain, samples, expiryIndex, expiryWallTime };
      this.playout.port.postMessage(frame, [samples.buffer]);
    });
  }

  playTone(tone: Tone): void {
    if (!this.isBlocked) synthesizeTone(this.context, tone);
  }

  async startReplay(burst: Burst): Promise<void> {
    this.stopReplay();
    const replay: Speaker["replay"] = { burst };
    this.replay = replay;
    this.onChange?.();
    const buffer = await decodeRecording(burst.packets);
    if (this.replay !== replay) return;
    replay.source = new AudioBufferSourceNode(this.context, { buffer });
    replay.source.connect(this.analyser);
    replay.source.onended = () => {
      if (this.replay === replay) this.stopReplay();
    };
    replay.source.start();
  }

  stopReplay(): void {
    this.replay?.source?.stop();
    this.replay = undefined;
    this.onChange?.();
  }
}

async function decodeRecording(packets: Uint8Array[]): Promise<AudioBuffer> {
  const buffer = new AudioBuffer({ length: packets.length * FRAME_SAMPLES, sampleRate: SAMPLE_RATE });
  const decoder = new OpusDecoder();
  packets.forEach((packet, index) =>
    decoder.decodePacket(packet, (samples) => buffer.copyToChannel(samples, 0, index * FRAME_SAMPLES)),
  );
  await decoder.close();
  return buffer;
}
