import { expect, test } from "vitest";
import { FRAME_SAMPLES } from "./format";
import { Mixer, type DecodedFrame } from "./mixer";

/** Returns a mixer that received frames at index 0. All samples of a frame equal its sequence. */
function createMixer(...frames: (Partial<DecodedFrame> & { sequence: number })[]): Mixer {
  const mixer = new Mixer();
  const defaults = {
    group: "north",
    token: 1n,
    gain: 1,
    expiryIndex: 20 * FRAME_SAMPLES,
    expiryWallTime: 400,
  };
  for (const frame of frames) {
    mixer.addFrame(
      { ...defaults, samples: new Float32Array(FRAME_SAMPLES).fill(frame.sequence), ...frame },
      0,
    );
  }
  return mixer;
}

/** Returns the last sample of each of the first eight 20 ms periods. */
function renderPeriods(mixer: Mixer, wallTime = 0): (number | undefined)[] {
  return Array.from({ length: 8 }, (_, period) => {
    const output = new Float32Array(FRAME_SAMPLES);
    mixer.render(output, period * FRAME_SAMPLES, wallTime);
    return output.at(-1);
  });
}

test("playout follows the jitter buffer delay and leaves silence for a lost frame", () => {
  expect(renderPeriods(createMixer({ sequence: 1 }, { sequence: 2 }, { sequence: 4 }))).toEqual([
    0, 0, 0, 0, 1, 2, 0, 4,
  ]);
});

test("a short lifetime shortens the delay, and no frame ends after its expiry", () => {
  const frames = [1, 2, 3].map((sequence) => ({ sequence, expiryIndex: 3 * FRAME_SAMPLES }));
  expect(renderPeriods(createMixer(...frames))).toEqual([0, 1, 2, 0, 0, 0, 0, 0]);
});

test("frames that expired while the audio context was suspended are not played", () => {
  expect(renderPeriods(createMixer({ sequence: 1 }), 5000)).not.toContain(1);
});

test("a higher token discards the buffered frames of its group only", () => {
  const mixer = createMixer(
    { sequence: 1 },
    { group: "south", sequence: 10 },
    { token: 2n, sequence: 5 },
    { sequence: 6 },
  );
  expect(renderPeriods(mixer)).toEqual([0, 0, 0, 0, 15, 0, 0, 0]);
});

test("only rendered frames count as played", () => {
  const [running, suspended] = [createMixer({ sequence: 1 }), createMixer({ sequence: 1 })];
  expect(running.takePlayedFrames()).toEqual([]);
  renderPeriods(running);
  renderPeriods(suspended, 5000);
  expect([running.takePlayedFrames(), suspended.takePlayedFrames()]).toEqual([
    [{ group: "north", token: 1n }],
    [],
  ]);
});

test("refilling after an underrun leaves a gap of 160 ms at most", () => {
  const mixer = createMixer({ sequence: 1 });
  const frame = {
    group: "north",
    token: 1n,
    sequence: 2,
    gain: 1,
    expiryIndex: Infinity,
    expiryWallTime: 400,
  };
  mixer.addFrame({ ...frame, samples: new Float32Array(FRAME_SAMPLES).fill(2) }, 12 * FRAME_SAMPLES);
  const output = new Float32Array(FRAME_SAMPLES);
  mixer.render(output, (5 + 8) * FRAME_SAMPLES, 0);
  expect(output[0]).toBe(2);
});

/** Renders 3 s of a 200 Hz tone, whose frames arrive getDelay(sequence) frames after their capture. */
function renderTone(getDelay: (sequence: number) => number): Float32Array {
  const [mixer, output] = [new Mixer(), new Float32Array(170 * FRAME_SAMPLES)];
  const samples = Float32Array.from(
    { length: FRAME_SAMPLES },
    (_, index) => 2 + Math.sin((index * Math.PI) / 120),
  );
  for (let period = 0, sequence = 0; period < 170; period++) {
    for (; sequence < 150 && sequence + getDelay(sequence) <= period; sequence++) {
      const expiry = { expiryIndex: (sequence + 20) * FRAME_SAMPLES, expiryWallTime: 1 };
      mixer.addFrame(
        { group: "north", token: 1n, sequence, gain: 1, samples, ...expiry },
        period * FRAME_SAMPLES,
      );
    }
    mixer.render(
      output.subarray(period * FRAME_SAMPLES, (period + 1) * FRAME_SAMPLES),
      period * FRAME_SAMPLES,
      0,
    );
  }
  return output.subarray(output.findIndex(Boolean), output.findLastIndex(Boolean) + 1);
}

/** Returns the greatest difference between samples that are one period of the tone apart. */
function measureDistortion(output: Float32Array): number {
  const steps = output.subarray(240).map((sample, index) => Math.abs(sample - (output[index] ?? 0)));
  return steps.reduce((a, b) => Math.max(a, b));
}

test("after one late frame the delay grows smoothly until a retransmission causes no gap", () => {
  const output = renderTone((sequence) => (sequence === 2 ? 11 : sequence === 100 ? 13 : 5));
  expect(measureDistortion(output.subarray(10 * FRAME_SAMPLES))).toBeLessThan(0.001);
});

test("on a mobile link without late frames the delay does not grow", () => {
  expect(renderTone(() => 5)).toHaveLength(150 * FRAME_SAMPLES);
});

test("after a stall the delay falls again, at the same pitch", () => {
  const output = renderTone((sequence) => (sequence === 20 ? 14 : 1));
  expect(output.length).toBeLessThan(152 * FRAME_SAMPLES);
  expect(measureDistortion(output.subarray(output.lastIndexOf(0) + 1))).toBeLessThan(0.001);
});

test("a burst ends only after its last sample", () => {
  const [mixer, burst] = [createMixer({ sequence: 1 }), { group: "north", token: 1n }];
  mixer.endBurst(burst);
  const endedCounts = Array.from({ length: 7 }, (_, period) => {
    mixer.render(new Float32Array(FRAME_SAMPLES), period * FRAME_SAMPLES, 0);
    return mixer.takeEndedBursts().length;
  });
  expect(endedCounts).toEqual([0, 0, 0, 0, 0, 1, 0]);
});

test("on a local network the delay stays short", () => {
  expect(renderTone(() => 1)).toHaveLength(150 * FRAME_SAMPLES);
});
