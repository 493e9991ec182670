// The processors that run on the audio thread.
import { FRAME_SAMPLES, type CapturedSamples } from "./format";
import type { DecodedFrame } from "./jitter_buffer";
import { Mixer, type PlayedFrame } from "./mixer";

// TypeScript's DOM library does not declare AudioWorkletGlobalScope.
declare const currentFrame: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;

const REPORT_INTERVAL_SAMPLES = 4 * FRAME_SAMPLES;

/** Cuts its input into frames. The message true starts it. Any other stops it, and is echoed after the last frame. */
class CaptureProcessor extends AudioWorkletProcessor {
  private readonly samples = new Float32Array(FRAME_SAMPLES);
  private sampleCount = 0;
  private isCapturing = false;

  constructor() {
    super();
    this.port.onmessage = (event: MessageEvent<boolean | number>) => {
      this.isCapturing = event.data === true;
      this.sampleCount = 0;
      if (!this.isCapturing) this.port.postMessage(event.data);
    };
  }

  process(inputs: Float32Array[][]): boolean {
    if (!this.isCapturing) return true;
    for (const sample of inputs[0]?.[0] ?? []) {
      this.samples[this.sampleCount++] = sample;
      if (this.sampleCount < FRAME_SAMPLES) continue;
      this.port.postMessage({ samples: this.samples, wallTime: Date.now() } satisfies CapturedSamples);
      this.sampleCount = 0;
    }
    return true;
  }
}

/**
 * Plays the DecodedFrame messages, and answers with arrays of the frames that it has played. A message without samples
 * ends a burst, and is echoed after its last frame.
 */
class PlayoutProcessor extends AudioWorkletProcessor {
  private readonly mixer = new Mixer();
  private nextReportIndex = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data }: MessageEvent<DecodedFrame | PlayedFrame>) =>
      "samples" in data ? this.mixer.addFrame(data, currentFrame) : this.mixer.endBurst(data);
  }

  process(_inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    const output = outputs[0]?.[0];
    if (output) this.mixer.render(output, currentFrame, Date.now());
    for (const burst of this.mixer.takeEndedBursts()) this.port.postMessage(burst);
    if (currentFrame < this.nextReportIndex) return true;
    this.nextReportIndex = currentFrame + REPORT_INTERVAL_SAMPLES;
    const playedFrames = this.mixer.takePlayedFrames();
    if (playedFrames.length > 0) this.port.postMessage(playedFrames);
    return true;
  }
}

registerProcessor("capture", CaptureProcessor);
registerProcessor("playout", PlayoutProcessor);
