import { createOpusEncoder, warmUpCodec } from "./codec";
import { SAMPLE_RATE } from "./format";
import { Microphone } from "./microphone";
import { Speaker } from "./speaker";

export interface AudioDevices {
  speaker: Speaker;
  microphone: Microphone;
}

/** Builds the audio graph, or throws an error that tells the user what the browser lacks. */
export async function createAudioDevices(): Promise<AudioDevices> {
  if (!isSecureContext) {
    throw new Error(
      `Browsers allow voice only over HTTPS or on localhost. This page is at ${location.origin}.`,
    );
  }
  if (!("WebAssembly" in window && "AudioWorkletNode" in window)) {
    throw new Error(
      "This browser lacks WebAssembly or Web Audio. Update it, or exempt this site from Lockdown Mode.",
    );
  }
  void warmUpCodec();
  const context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  await context.audioWorklet.addModule("/assets/worklet.js");
  for (const gesture of ["pointerdown", "pointerup", "keydown"]) {
    addEventListener(gesture, () => void context.resume(), { capture: true });
  }
  return { speaker: new Speaker(context), microphone: new Microphone(context, await createOpusEncoder()) };
}
