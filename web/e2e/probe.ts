/** What a page did, as observed at the browser APIs. The product has no test hooks. */
export interface Probe {
  /** The RMS level of each 10 ms of live voice output, without tones. Exactly 0 means that nothing was played. */
  outputLevels: number[];
  /** The same for the latest replay. */
  replayLevels: number[];
  /** The frames that reached the jitter buffer. */
  frames: { group: string; token: string; sequence: number }[];
  /** Those of them that the audio thread has rendered before their expiry. */
  playedFrames: { group: string; token: string }[];
  encodedFrameCount: number;
  /** Date.now() at the last sample of each of those frames. */
  captureTimes: number[];
  /** Date.now() of the first encoder input and of the first voice output. */
  firstCaptureAt?: number;
  firstOutputAt?: number;
  /** The frequencies of all notes of all tones. */
  notes: number[];
  /** The titles of the system notifications. */
  notifications: string[];
  /** How often the microphone's track was enabled. */
  microphoneOpenCount: number;
}

declare global {
  interface Window {
    probe: Probe;
    resetProbe(): void;
    /** Imposes the limits of a background tab. An automated browser keeps all of its tabs in the foreground. */
    setBackground(isHidden: boolean): void;
    audioContext?: AudioContext;
    microphoneTrack?: MediaStreamTrack;
  }
}

/** Runs in the page before its own scripts, so it must not refer to anything outside itself. */
export function installProbe(): void {
  const WINDOW_SAMPLES = 480;
  const computeLevel = (samples: ArrayLike<number>) =>
    Math.hypot(...Array.from(samples)) / Math.sqrt(WINDOW_SAMPLES);
  const originalSchedulers: Record<string, unknown> = {};
  const heldCallbacks: (() => void)[] = [];
  window.resetProbe = () => {
    window.probe = {
      outputLevels: [],
      replayLevels: [],
      frames: [],
      playedFrames: [],
      encodedFrameCount: 0,
      captureTimes: [],
      notes: [],
      notifications: [],
      microphoneOpenCount: 0,
    };
  };
  window.resetProbe();

  /** For Firefox, which has no MediaStreamTrackProcessor. The levels are samples, not a gapless series. */
  function sampleOutput(node: AudioNode) {
    const analyser = new AnalyserNode(node.context, { fftSize: 512 });
    node.connect(analyser);
    const samples = new Float32Array(WINDOW_SAMPLES);
    setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      window.probe.outputLevels.push(computeLevel(samples));
    }, 10);
  }

  function recordOutput(node: AudioNode) {
    type TrackProcessor = new (options: object) => { readable: ReadableStream<AudioData> };
    const TrackProcessor = Reflect.get(window, "MediaStreamTrackProcessor") as TrackProcessor;
    const destination = new MediaStreamAudioDestinationNode(node.context as AudioContext);
    node.connect(destination);
    const processor = new TrackProcessor({ track: destination.stream.getTracks()[0], maxBufferSize: 5000 });
    const pending: number[] = [];
    const write = (data: AudioData) => {
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex: 0 });
      data.close();
      pending.push(...samples);
      while (pending.length >= WINDOW_SAMPLES)
        window.probe.outputLevels.push(computeLevel(pending.splice(0, WINDOW_SAMPLES)));
      if (samples.some(Boolean)) window.probe.firstOutputAt ??= Date.now();
    };
    void processor.readable.pipeTo(new WritableStream({ write }));
    // Without a reference, the recording ends at the next garbage collection.
    Object.assign(node, { destination, processor });
  }

  window.AudioWorkletNode = class extends AudioWorkletNode {
    constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
      super(context, name, options);
      if (name === "capture") {
        window.audioContext = context as AudioContext;
        this.port.addEventListener(
          "message",
          ({ data }: MessageEvent<{ wallTime: number } | number | false>) => {
            if (typeof data !== "object") return;
            window.probe.captureTimes.push(data.wallTime);
            window.probe.firstCaptureAt ??= Date.now();
            window.probe.encodedFrameCount++;
          },
        );
        return;
      }
      if ("MediaStreamTrackProcessor" in window) recordOutput(this);
      else sampleOutput(this);
      this.port.addEventListener("message", ({ data }: MessageEvent<{ group: string; token: bigint }[]>) => {
        if (!Array.isArray(data)) return;
        window.probe.playedFrames.push(...data.map(({ group, token }) => ({ group, token: String(token) })));
      });
      const postMessage = this.port.postMessage.bind(this.port);
      this.port.postMessage = (frame: { group: string; token: bigint; sequence?: number }) => {
        const { group, token, sequence } = frame;
        // The other messages end a token's playout.
        if (sequence !== undefined) window.probe.frames.push({ group, token: String(token), sequence });
        postMessage(frame);
      };
    }
  };
  window.OscillatorNode = class extends OscillatorNode {
    override start(time?: number) {
      window.probe.notes.push(this.frequency.value);
      super.start(time);
    }
  };
  window.AudioBufferSourceNode = class extends AudioBufferSourceNode {
    override start(when?: number, offset?: number) {
      const samples = this.buffer?.getChannelData(0) ?? new Float32Array();
      window.probe.replayLevels = Array.from({ length: samples.length / WINDOW_SAMPLES }, (_, index) =>
        computeLevel(samples.subarray(index * WINDOW_SAMPLES, (index + 1) * WINDOW_SAMPLES)),
      );
      super.start(when, offset);
    }
  };
  const enabled = Object.getOwnPropertyDescriptor(MediaStreamTrack.prototype, "enabled");
  Object.defineProperty(MediaStreamTrack.prototype, "enabled", {
    ...enabled,
    set(this: MediaStreamTrack, isEnabled: boolean) {
      window.microphoneTrack = this;
      if (isEnabled) window.probe.microphoneOpenCount++;
      enabled?.set?.call(this, isEnabled);
    },
  });

  ServiceWorkerRegistration.prototype.showNotification = (title) => {
    window.probe.notifications.push(title);
    return Promise.resolve();
  };
  window.setBackground = (isHidden) => {
    Object.defineProperty(document, "hidden", { value: isHidden, configurable: true });
    document.hasFocus = () => !isHidden;
    // A browser runs no animation frames in a background tab, and its timers only once a minute.
    const schedulers = ["setTimeout", "setInterval", "requestAnimationFrame"] as const;
    for (const name of schedulers) {
      originalSchedulers[name] ??= Reflect.get(window, name);
      Reflect.set(
        window,
        name,
        isHidden ? (callback: () => void) => heldCallbacks.push(callback) : originalSchedulers[name],
      );
    }
    if (!isHidden) heldCallbacks.splice(0).forEach((callback) => callback());
    document.dispatchEvent(new Event("visibilitychange"));
  };
}
