import { OPUS_CONFIG } from "./format";

/** Decodes one stream of Opus packets. An invalid packet loses only the packets queued behind it. */
export class OpusDecoder {
  private decoder: AudioDecoder | undefined;
  /** One callback for each packet in the decoder, in order. */
  private callbacks: ((samples: Float32Array<ArrayBuffer>) => void)[] = [];

  decodePacket(packet: Uint8Array, onSamples: (samples: Float32Array<ArrayBuffer>) => void): void {
    if (packet.length === 0) return;
    if (this.decoder?.state !== "configured") this.decoder = this.createDecoder();
    this.callbacks.push(onSamples);
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data: packet }));
  }

  /** Waits for the queued packets and frees the codec. */
  async close(): Promise<void> {
    // A decoding error rejects flush() and closes the codec; the error callback has logged it.
    await this.decoder?.flush().catch(() => undefined);
    if (this.decoder?.state === "configured") this.decoder.close();
  }

  private createDecoder(): AudioDecoder {
    this.callbacks = [];
    const decoder = new AudioDecoder({
      output: (data) => {
        const samples = new Float32Array(data.numberOfFrames);
        data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
        data.close();
        this.callbacks.shift()?.(samples);
      },
      error: (error) => console.warn("Opus decoding failed:", error.message),
    });
    decoder.configure(OPUS_CONFIG);
    return decoder;
  }
}
