import { readClock } from "../core/base/clock";
import type { RecordingInfo } from "../core/protocol/protocol";
import { createOpusDecoder, decodePacket } from "./codec";
import { FRAME_SAMPLES, SAMPLE_RATE } from "./format";

/** A replay resumes after this much live silence, and repeats this much, so that no word is cut. */
const RESUME_DELAY_MS = 1000;
const REWIND_SECONDS = 1;
/** Decoding yields to live audio after this many frames. */
const FRAMES_PER_TASK = 100;

export interface Replay {
  recording: RecordingInfo;
  /** "paused" means that live audio or a press has taken precedence. */
  phase: "loading" | "playing" | "paused";
  onFinish: () => void;
  buffer?: AudioBuffer;
  source?: AudioBufferSourceNode;
  /** The position in buffer at the context time resumedAt, in seconds. */
  offset: number;
  resumedAt: number;
}

/** Plays one recording at a time, and never together with live audio. */
export class ReplayPlayer {
  current: Replay | undefined;
  private lastInterruptedAt = -Infinity;

  constructor(private readonly output: AudioNode) {}

  /** Plays frames, in which null is a missing frame. Calls onFinish only if the end is reached. */
  async start(
    recording: RecordingInfo,
    frames: Promise<(Uint8Array | null)[]>,
    onFinish: () => void,
  ): Promise<void> {
    this.stop();
    const replay: Replay = { recording, phase: "loading", onFinish, offset: 0, resumedAt: 0 };
    this.current = replay;
    try {
      replay.buffer = await decodeRecording(await frames);
    } catch (error) {
      if (this.current === replay) this.stop();
      throw error;
    }
  }

  stop(): void {
    this.pause();
    this.current = undefined;
  }

  /** Pauses the replay, if any, until RESUME_DELAY_MS after the last call. */
  interrupt(): void {
    this.lastInterruptedAt = readClock();
    this.pause();
  }

  private pause(): void {
    const replay = this.current;
    if (!replay?.source) return;
    replay.source.onended = null;
    replay.source.stop();
    replay.offset = Math.max(
      0,
      replay.offset + this.output.context.currentTime - replay.resumedAt - REWIND_SECONDS,
    );
    replay.source = undefined;
    replay.phase = "paused";
  }

  /** Starts or resumes the replay when nothing takes precedence. Call it periodically. */
  advance(isButtonDown: boolean): void {
    if (isButtonDown) this.interrupt();
    const replay = this.current;
    if (!replay?.buffer || replay.source) return;
    replay.phase = readClock() - this.lastInterruptedAt < RESUME_DELAY_MS ? "paused" : "playing";
    if (replay.phase === "paused") return;
    replay.source = new AudioBufferSourceNode(this.output.context, { buffer: replay.buffer });
    replay.source.connect(this.output);
    replay.source.onended = () => {
      this.current = undefined;
      replay.onFinish();
    };
    replay.resumedAt = this.output.context.currentTime;
    replay.source.start(0, replay.offset);
  }
}

async function decodeRecording(frames: (Uint8Array | null)[]): Promise<AudioBuffer> {
  const buffer = new AudioBuffer({
    length: Math.max(1, frames.length) * FRAME_SAMPLES,
    sampleRate: SAMPLE_RATE,
  });
  const decoder = await createOpusDecoder();
  let decodedCount = 0;
  for (const [index, frame] of frames.entries()) {
    if (index % FRAMES_PER_TASK === FRAMES_PER_TASK - 1) await new Promise((resolve) => setTimeout(resolve));
    const samples = frame && decodePacket(decoder, frame);
    if (!samples) continue;
    buffer.getChannelData(0).set(samples.subarray(0, FRAME_SAMPLES), index * FRAME_SAMPLES);
    decodedCount++;
  }
  decoder.free();
  if (decodedCount === 0) throw new Error("This recording has no Opus audio.");
  return buffer;
}
