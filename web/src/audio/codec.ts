// libopus in WebAssembly, because many phones have no WebCodecs Opus encoder.
import { Application, createDecoder, createEncoder, type OpusDecoderHandle } from "libopus-wasm";
import { FRAME_SAMPLES, SAMPLE_RATE } from "./format";

const FORMAT = { sampleRate: SAMPLE_RATE, channels: 1 } as const;
/** The default of 10 takes more CPU time of the main thread, which also sends the frames. */
const COMPLEXITY = 5;
const WARM_UP_FRAME_COUNT = 300;
const WARM_UP_FRAMES_PER_TASK = 10;

export function createOpusEncoder() {
  return createEncoder({
    ...FORMAT,
    application: Application.Voip,
    bitrate: 24_000,
    complexity: COMPLEXITY,
    frameSize: FRAME_SAMPLES,
  });
}

export function createOpusDecoder() {
  return createDecoder(FORMAT);
}

/** Returns undefined if packet is not Opus. An application may send frames of any content. */
export function decodePacket(decoder: OpusDecoderHandle, packet: Uint8Array): Float32Array | undefined {
  try {
    return decoder.decodeFloat(packet);
  } catch {
    return undefined;
  }
}

/**
 * A browser optimizes a WebAssembly function only after it has run for a while. That compilation costs more CPU time
 * than the encoding of several seconds, so this triggers it before the first burst.
 */
export async function warmUpCodec(): Promise<void> {
  const [encoder, decoder] = await Promise.all([createOpusEncoder(), createOpusDecoder()]);
  const voicedFrame = Float32Array.from({ length: FRAME_SAMPLES }, (_, index) => (index % 320) / 640 - 0.25);
  const unvoicedFrame = voicedFrame.map(() => (Math.random() - 0.5) / 20);
  for (let index = 0; index < WARM_UP_FRAME_COUNT; index++) {
    const indexInTask = index % WARM_UP_FRAMES_PER_TASK;
    if (indexInTask === 0) await new Promise((resolve) => setTimeout(resolve));
    decoder.decodeFloat(encoder.encodeFloat(indexInTask < 3 ? unvoicedFrame : voicedFrame));
  }
  encoder.free();
  decoder.free();
}
