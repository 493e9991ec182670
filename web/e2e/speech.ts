import { execFileSync } from "node:child_process";
import fs from "node:fs";

export const WINDOW_MS = 10;
export const MIN_SIMILARITY = 0.8;
const SEGMENT_WINDOWS = 130;
const WAV_HEADER_SIZE = 44;
const SENTENCE =
  "Dispatch this is truck twelve we have a line down across Mill Road near the bridge and need a second crew " +
  "with a bucket truck before the wind picks up again so please keep the feeder isolated until we call back";

/** Writes synthesized speech to a WAV file, and returns its RMS level for each WINDOW_MS. */
export function synthesizeSpeech(path: string): number[] {
  execFileSync("espeak-ng", ["-w", path, SENTENCE]);
  const file = fs.readFileSync(path);
  const samples: number[] = [];
  for (let offset = WAV_HEADER_SIZE; offset < file.length; offset += 2) {
    // A quiet tone fills the pauses, so that digital silence at the listener always means lost audio.
    const sample = Math.round(0.7 * file.readInt16LE(offset) + 150 * Math.sin(offset / 20));
    file.writeInt16LE(sample, offset);
    samples.push(sample);
  }
  fs.writeFileSync(path, file);
  const windowSamples = (file.readUInt32LE(24) * WINDOW_MS) / 1000;
  return Array.from({ length: samples.length / windowSamples }, (_, index) =>
    Math.hypot(...samples.slice(index * windowSamples, (index + 1) * windowSamples)),
  );
}

export function trimSilence(levels: number[]): number[] {
  return levels.slice(Math.max(0, levels.findIndex(Boolean)), levels.findLastIndex(Boolean) + 1);
}

/**
 * Returns the median correlation of the segments of levels. Each is aligned by itself, since an underrun shifts the rest.
 * Each of stallCount stalls of the host has cut one segment, which does not count.
 */
export function computeSimilarity(levels: number[], reference: number[], stallCount = 0): number {
  const correlations = Array.from({ length: levels.length / SEGMENT_WINDOWS }, (_, index) =>
    computeBestCorrelation(levels.slice(index * SEGMENT_WINDOWS, (index + 1) * SEGMENT_WINDOWS), reference),
  );
  const counted = correlations.sort((a, b) => a - b).slice(Math.min(stallCount, correlations.length - 1));
  return counted[Math.floor(counted.length / 2)] ?? 0;
}

/** Returns the highest Pearson correlation of levels with any part of reference, which the microphone loops. */
function computeBestCorrelation(levels: number[], reference: number[]): number {
  const looped = [...reference, ...reference];
  const actual = normalizeSeries(levels);
  const correlations = reference.map((_, offset) =>
    normalizeSeries(looped.slice(offset, offset + levels.length)).reduce(
      (sum, value, index) => sum + value * (actual[index] ?? 0),
      0,
    ),
  );
  return Math.max(...correlations);
}

function normalizeSeries(values: number[]): number[] {
  const mean = values.reduce((sum, value) => sum + value, 0) / values.length;
  const centered = values.map((value) => value - mean);
  const norm = Math.hypot(...centered);
  return centered.map((value) => value / norm);
}
