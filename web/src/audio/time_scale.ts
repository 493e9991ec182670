// Repeating or removing one pitch period changes the duration of a frame, but not its pitch.
import { FRAME_SAMPLES } from "./format";

/** The periods of 400 Hz and of 100 Hz. */
const MIN_PERIOD_SAMPLES = FRAME_SAMPLES / 8;
const MAX_PERIOD_SAMPLES = FRAME_SAMPLES / 2;
/** Speech has little energy at the frequencies that comparing only every fourth sample ignores. */
const COMPARISON_STRIDE = 4;
/** The greatest difference between two periods, relative to their energy, at which a crossfade is inaudible. */
const MAX_MISMATCH = 0.3;
/** The mean squared sample at -45 dBFS. Below it, any part can be removed. */
const SILENCE_ENERGY = 0.0056 ** 2;

/** Lengthens a frame by repeating its first pitch period, unless it has none. isUrgent accepts the best match instead. */
export function stretchFrame(samples: Float32Array, isUrgent: boolean): Float32Array {
  const { period, mismatch } = findPitchPeriod(samples);
  if (mismatch > MAX_MISMATCH && !isUrgent) return samples;
  const stretched = new Float32Array(samples.length + period);
  stretched.set(samples.subarray(0, period));
  stretched.set(crossfade(samples.subarray(period, 2 * period), samples), period);
  stretched.set(samples.subarray(period), 2 * period);
  return stretched;
}

/** Shortens a frame by merging its first two pitch periods, unless they differ audibly. isUrgent accepts that. */
export function compressFrame(samples: Float32Array, isUrgent: boolean): Float32Array {
  const { period, mismatch } = findPitchPeriod(samples);
  if (mismatch > MAX_MISMATCH && !isUrgent) return samples;
  const compressed = samples.slice(period);
  compressed.set(crossfade(samples.subarray(0, period), compressed));
  return compressed;
}

/** Returns a segment as long as from, which starts like from and ends like to. */
function crossfade(from: Float32Array, to: Float32Array): Float32Array {
  return from.map((sample, index) => sample + ((to[index] ?? 0) - sample) * (index / from.length));
}

/** Returns the length at which the first two segments are most alike. Their mismatch is 0 if they are equal. */
function findPitchPeriod(samples: Float32Array): { period: number; mismatch: number } {
  let best = { period: MIN_PERIOD_SAMPLES, mismatch: Infinity };
  for (let period = MAX_PERIOD_SAMPLES; period >= MIN_PERIOD_SAMPLES; period--) {
    let [difference, energy] = [0, 0];
    for (let index = 0; index < period; index += COMPARISON_STRIDE) {
      const earlier = samples[index] ?? 0;
      const later = samples[period + index] ?? 0;
      difference += (earlier - later) ** 2;
      energy += earlier ** 2 + later ** 2;
    }
    if (energy <= (SILENCE_ENERGY * 2 * period) / COMPARISON_STRIDE) return { period, mismatch: 0 };
    if (difference / energy < best.mismatch) best = { period, mismatch: difference / energy };
  }
  return best;
}
