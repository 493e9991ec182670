// The processors that run on the audio thread.
import { FRAME_SAMPLES, type CapturedSamples } from "./format";
import { Mixer, type DecodedFrame, type DroppedFrame } from "./mixer";

// TypeScript's DOM library does not declare AudioWorkletGlobalScope.
declare const currentFrame: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;

/** Cuts its input into frames. A boolean message starts or stops it. */
class CaptureProcessor extends AudioWorkletProcessor {
  private readonly samples = new Float32Array(FRAME_SAMPLES);
  private sampleCount = 0;
  private isCapturing = false;

  constructor() {
    super();
    this.port.onmessage = (event: MessageEvent<boolean>) => {
      this.isCapturing = event.data;
      this.sampleCount = 0;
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

class PlayoutProcessor extends AudioWorkletProcessor {
  private readonly mixer = new Mixer();

  constructor() {
    super();
    this.port.onmessage = ({ data: frame }: MessageEvent<DecodedFrame>) => {
      if (this.mixer.addFrame(frame, currentFrame)) return;
      this.port.postMessage({ group: frame.group, token: frame.token } satisfies DroppedFrame);
    };
  }

  process(_inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    const output = outputs[0]?.[0];
    if (output) this.mixer.render(output, currentFrame, Date.now());
    return true;
  }
}

registerProcessor("capture", CaptureProcessor);
registerProcessor("playout", PlayoutProcessor);
