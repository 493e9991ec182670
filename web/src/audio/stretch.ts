import { FRAME_SAMPLES } from "./format";

/** The periods of 400 Hz and of 100 Hz. */
const MIN_PERIOD_SAMPLES = FRAME_SAMPLES / 8;
const MAX_PERIOD_SAMPLES = FRAME_SAMPLES / 2;
/** Speech has little energy at the frequencies that comparing only every fourth sample ignores. */
const COMPARISON_STRIDE = 4;

/** Lengthens a frame by repeating one pitch period, which keeps the pitch and leaves no discontinuity. */
export function stretchFrame(samples: Float32Array): Float32Array {
  const period = findPitchPeriod(samples);
  const stretched = new Float32Array(samples.length + period);
  stretched.set(samples);
  stretched.set(samples.subarray(period), 2 * period);
  for (let index = 0; index < period; index++) {
    const weight = index / period;
    stretched[period + index] =
      (1 - weight) * (samples[period + index] ?? 0) + weight * (samples[index] ?? 0);
  }
  return stretched;
}

function findPitchPeriod(samples: Float32Array): number {
  let best = { period: MIN_PERIOD_SAMPLES, error: Infinity };
  for (let period = MIN_PERIOD_SAMPLES; period <= MAX_PERIOD_SAMPLES; period++) {
    let error = 0;
    for (let index = 0; index < period; index += COMPARISON_STRIDE)
      error += ((samples[index] ?? 0) - (samples[period + index] ?? 0)) ** 2 / period;
    if (error < best.error) best = { period, error };
  }
  return best.period;
}
