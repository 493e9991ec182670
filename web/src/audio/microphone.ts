import type { OpusEncoderHandle } from "libopus-wasm";
import { readClock } from "../core/base/clock";
import { FRAME_DURATION_MS } from "../core/protocol/protocol";
import { FRAME_SAMPLES, type CapturedSamples } from "./format";

const CONSTRAINTS = {
  channelCount: 1,
  echoCancellation: true,
  noiseSuppression: true,
  autoGainControl: true,
};
/** The device stays acquired, with its track disabled, for this long after a press, so that a reply starts at once. */
const DEVICE_IDLE_TIMEOUT_MS = 30_000;

/** Captures and encodes speech. The track is enabled only between startCapture and stopCapture. */
export class Microphone {
  /** Carries the input, for level meters. */
  readonly analyser: AnalyserNode;
  private readonly capture: AudioWorkletNode;
  private acquisition: Promise<void> | undefined;
  private track: MediaStreamTrack | undefined;
  private source: MediaStreamAudioSourceNode | undefined;
  private onFailure: (() => void) | undefined;
  private idleTimer: number | undefined;
  private readonly flushCallbacks: (() => void)[] = [];
  private flushId = 0;

  constructor(
    private readonly context: AudioContext,
    private readonly encoder: OpusEncoderHandle,
  ) {
    this.analyser = new AnalyserNode(context, { fftSize: 512 });
    this.capture = new AudioWorkletNode(context, "capture", { numberOfOutputs: 0 });
    this.analyser.connect(this.capture);
  }

  /** Resolves when the device is ready or has failed. Calls onFailure if it is refused, or fails later. */
  acquireDevice(onFailure: () => void): Promise<void> {
    clearTimeout(this.idleTimer);
    this.onFailure = onFailure;
    return (this.acquisition ??= this.openTrack().catch(() => this.handleFailure()));
  }

  /** Passes each 20 ms Opus packet to onPacket, with the readClock() time of its first sample. */
  startCapture(onPacket: (packet: Uint8Array, capturedAt: number) => void): void {
    this.capture.port.onmessage = ({ data }: MessageEvent<CapturedSamples | false | number>) => {
      if (data === this.flushId && this.flushCallbacks.length > 0) this.pauseCapture();
      // The system mutes a track that it has given to another application, which then yields only zeros.
      if (typeof data !== "object" || this.track?.muted) return;
      const capturedAt = readClock() - Math.max(0, Date.now() - data.wallTime) - FRAME_DURATION_MS;
      onPacket(this.encoder.encodeFloat(data.samples), capturedAt);
    };
    this.setEnabled(true);
  }

  /** Disables the track, and calls onFlushed when onPacket has had every frame, or capture has been paused. */
  flushCapture(onFlushed: () => void): void {
    if (!this.capture.port.onmessage) onFlushed();
    else if (this.flushCallbacks.push(onFlushed) === 1) this.setEnabled(false, ++this.flushId);
  }

  /** Disables the track, and keeps the device for a further startCapture. */
  pauseCapture(): void {
    this.setEnabled(false);
    this.capture.port.onmessage = null;
    this.flushCallbacks.splice(0).forEach((onFlushed) => queueMicrotask(onFlushed));
  }

  stopCapture(): void {
    this.pauseCapture();
    // Silence displaces the encoder's look-ahead, which would otherwise start the next burst, in any group.
    this.encoder.encodeFloat(new Float32Array(FRAME_SAMPLES));
    clearTimeout(this.idleTimer);
    this.idleTimer = window.setTimeout(
      () => void this.acquisition?.then(() => this.releaseDevice()),
      DEVICE_IDLE_TIMEOUT_MS,
    );
  }

  private async openTrack(): Promise<void> {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: CONSTRAINTS });
    // A touch permits audio only once it ends, but so does an open microphone.
    void this.context.resume();
    this.track = stream.getAudioTracks()[0];
    this.track?.addEventListener("ended", () => this.handleFailure());
    this.setEnabled(false);
    this.source = this.context.createMediaStreamSource(stream);
    this.source.connect(this.analyser);
  }

  private setEnabled(isEnabled: boolean, flushId?: number): void {
    if (this.track) this.track.enabled = isEnabled;
    this.capture.port.postMessage(flushId ?? isEnabled);
  }

  private handleFailure(): void {
    this.releaseDevice();
    this.onFailure?.();
  }

  private releaseDevice(): void {
    this.track?.stop();
    this.source?.disconnect();
    this.track = this.source = this.acquisition = undefined;
  }
}
