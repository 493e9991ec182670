export const SAMPLE_RATE = 48_000;
export const SAMPLES_PER_MS = SAMPLE_RATE / 1000;
/** The number of samples in one 20 ms frame. */
export const FRAME_SAMPLES = 960;

/** One frame from the microphone. wallTime is Date.now() at its last sample. */
export interface CapturedSamples {
  samples: Float32Array<ArrayBuffer>;
  wallTime: number;
}
