// libopus in WebAssembly, because many phones have no WebCodecs Opus encoder.
import { Application, createDecoder, createEncoder, type OpusDecoderHandle } from "libopus-wasm";
import { FRAME_SAMPLES, SAMPLE_RATE } from "./format";

const FORMAT = { sampleRate: SAMPLE_RATE, channels: 1 } as const;

export function createOpusEncoder() {
  return createEncoder({
    ...FORMAT,
    application: Application.Voip,
    bitrate: 24_000,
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
