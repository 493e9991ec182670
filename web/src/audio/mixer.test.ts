import { expect, test } from "vitest";
import { FRAME_SAMPLES, SAMPLES_PER_MS } from "./format";
import type { DecodedFrame } from "./jitter_buffer";
import { Mixer } from "./mixer";

/** Returns a mixer that received frames at index 0, with a slack of 80 ms. All samples of a frame equal its sequence. */
function createMixer(...frames: (Partial<DecodedFrame> & { sequence: number })[]): Mixer {
  const mixer = new Mixer();
  const defaults = {
    group: "north",
    token: 1n,
    gain: 1,
    expiryIndex: 5 * FRAME_SAMPLES,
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

/** Returns the first sample of each of the first four 20 ms periods. */
function renderPeriods(mixer: Mixer, wallTime = 0): (number | undefined)[] {
  return Array.from({ length: 4 }, (_, period) => {
    const output = new Float32Array(FRAME_SAMPLES);
    mixer.render(output, period * FRAME_SAMPLES, wallTime);
    return output[0];
  });
}

test("frames play in order, and a lost one adds no delay", () => {
  expect(renderPeriods(createMixer(...[1, 2, 4, 5].map((sequence) => ({ sequence }))))).toEqual([1, 2, 4, 5]);
});

test("no frame ends after its expiry", () => {
  const frames = [1, 2, 3, 4, 5].map((sequence) => ({ sequence, expiryIndex: 3 * FRAME_SAMPLES }));
  const output = new Float32Array(5 * FRAME_SAMPLES);
  createMixer(...frames).render(output, 0, 0);
  expect(output[2 * FRAME_SAMPLES]).toBeGreaterThanOrEqual(3);
  expect(output.subarray(3 * FRAME_SAMPLES).some(Boolean)).toBe(false);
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
  expect(renderPeriods(mixer).filter(Boolean)).toEqual([15]);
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

test("a burst ends only after its last sample", () => {
  const mixer = createMixer({ sequence: 1, samples: new Float32Array(2 * FRAME_SAMPLES) });
  mixer.endBurst({ group: "north", token: 1n });
  const endedCounts = Array.from({ length: 3 }, (_, period) => {
    mixer.render(new Float32Array(FRAME_SAMPLES), period * FRAME_SAMPLES, 0);
    return mixer.takeEndedBursts().length;
  });
  expect(endedCounts).toEqual([0, 1, 0]);
});

const FRAME_COUNT = 300;
const LIFETIME_MS = 390;
const TONE_PERIOD_SAMPLES = 240;

/** Returns how long each frame waits for the end of its batch. As at a talker, the batches grow from one frame to four. */
function listBatchDelays(): number[] {
  const delays: number[] = [];
  while (delays.length < FRAME_COUNT)
    delays.push(...[60, 40, 20, 0].slice(-1 - Math.min(Math.floor(delays.length / 7), 3)));
  return delays;
}

/**
 * Plays a burst of a 200 Hz tone, whose batches take getPathDelay(sequence) milliseconds and stay in order. Returns the
 * output, its pauses, and the milliseconds from each frame's capture until its last sample.
 */
function playTone(
  getPathDelay: (sequence: number) => number,
  mixer = new Mixer(),
  token = 1n,
  lostCount = 0,
) {
  const samples = Float32Array.from(
    { length: FRAME_SAMPLES },
    (_, index) => 2 + Math.sin((2 * Math.PI * index) / TONE_PERIOD_SAMPLES),
  );
  const [batchDelays, delays] = [listBatchDelays(), [] as number[]];
  const getArrival = (sequence: number) =>
    20 * sequence + (batchDelays[sequence] ?? 0) + getPathDelay(sequence);
  const rendered = new Float32Array((20 * FRAME_COUNT + LIFETIME_MS) * SAMPLES_PER_MS);
  for (let index = 0, sequence = 0; index < rendered.length; index += SAMPLES_PER_MS) {
    const now = index / SAMPLES_PER_MS;
    for (; sequence < FRAME_COUNT && getArrival(sequence) <= now; sequence++) {
      const expiry = { expiryIndex: (20 * sequence + LIFETIME_MS) * SAMPLES_PER_MS, expiryWallTime: 1 };
      mixer.addFrame({ group: "north", token, sequence, gain: 1, samples, ...expiry }, index);
      if (sequence === FRAME_COUNT - 1) mixer.endBurst({ group: "north", token });
    }
    mixer.render(rendered.subarray(index, index + SAMPLES_PER_MS), index, 0);
    if (mixer.takePlayedFrames().length > 0) delays.push(now - 20 * delays.length);
  }
  const output = rendered.subarray(rendered.findIndex(Boolean), rendered.findLastIndex(Boolean) + 1);
  const pauses = [...output.map(Math.sign).join("").matchAll(/0+/g)].map(
    ([run]) => run.length / SAMPLES_PER_MS,
  );
  expect(delays).toHaveLength(FRAME_COUNT - lostCount);
  return { output, pauses, delays };
}

/** Returns the greatest difference between samples that are one period of the tone apart. */
function measureDistortion(output: Float32Array): number {
  const steps = output
    .subarray(TONE_PERIOD_SAMPLES)
    .map((sample, index) => Math.abs(sample - (output[index] ?? 0)));
  return steps.reduce((a, b) => Math.max(a, b));
}

test.each([10, 50, 90])(
  "on a path of %d ms a burst starts early, and has no pause or change of pitch",
  (pathDelay) => {
    const { output, delays } = playTone(() => pathDelay);
    expect(measureDistortion(output)).toBeLessThan(0.001);
    expect(delays[0]).toBeLessThanOrEqual(Math.max(pathDelay + 20, 100) + 30);
    expect(delays[100]).toBeLessThan(pathDelay + 140);
    expect(delays.at(-1)).toBeLessThan(pathDelay + 120);
  },
);

test("a path that becomes longer within a burst causes one pause, and then no further scaling", () => {
  const { pauses, delays } = playTone((sequence) => (sequence < 60 ? 10 : 70));
  expect(pauses).toHaveLength(1);
  expect(pauses[0]).toBeLessThan(60);
  expect(delays[250]).toBeCloseTo(delays[150] ?? 0, -1);
});

test.each([1, 2, 30, 101])("frame %d leaves no gap of 200 ms although it nearly expires", (lateSequence) => {
  const lateDelay = LIFETIME_MS - 21 - (listBatchDelays()[lateSequence] ?? 0);
  const { pauses } = playTone((sequence) => (sequence === lateSequence ? lateDelay : 10));
  expect(Math.max(...pauses)).toBeLessThanOrEqual(180);
});

test.each([1, 2, 30, 101])(
  "six frames from frame %d on expire, and leave no gap of 200 ms",
  (lateSequence) => {
    const lateDelay = LIFETIME_MS + 95 - (listBatchDelays()[lateSequence] ?? 0);
    const { pauses } = playTone(
      (sequence) => (sequence === lateSequence ? lateDelay : 125),
      new Mixer(),
      1n,
      6,
    );
    expect(Math.max(...pauses)).toBeLessThanOrEqual(180);
  },
);

test("after a stall the delay falls again, at the same pitch", () => {
  const { output, delays } = playTone((sequence) => (sequence === 40 ? 280 : 10));
  expect(delays[290]).toBeLessThan(220);
  expect(measureDistortion(output.subarray(output.lastIndexOf(0) + 1))).toBeLessThan(0.001);
});

test("the next burst on a link with frequent repairs has the reserve for them", () => {
  const [mixer, getPathDelay] = [new Mixer(), (sequence: number) => (sequence % 60 >= 56 ? 170 : 80)];
  expect(playTone(getPathDelay, mixer).pauses).not.toEqual([]);
  expect(playTone(getPathDelay, mixer, 2n).pauses).toEqual([]);
});
