import { expect, test, vi } from "vitest";
import { FragmentSizer } from "./fragments";

const MIN_ROUND_TRIP_MS = 10;

/** Returns the sizes after each of count fragments, and the number of probes. */
async function transferFragments(count: number, bytesPerMs: number, getRoundTrip: (index: number) => number) {
  const sizes: number[] = [];
  let probeCount = 0;
  const sizer = new FragmentSizer(() => {
    probeCount += 1;
    return Promise.resolve(getRoundTrip(sizes.length));
  });
  while (sizes.length < count) {
    await sizer.adaptSize(getRoundTrip(sizes.length) + sizer.size / bytesPerMs, MIN_ROUND_TRIP_MS);
    sizes.push(sizer.size);
  }
  return { sizes, probeCount };
}

test.each([100, 200, 600])("fragments grow after the round trip has risen to %i ms", async (roundTrip) => {
  const { sizes, probeCount } = await transferFragments(10, Infinity, () => roundTrip);
  expect({ size: sizes.at(-1), probeCount }).toEqual({ size: 256 * 1024, probeCount: 1 });
});

test("fragments stay large if the round trip rises during a transfer", async () => {
  const { sizes } = await transferFragments(20, 500, (index) => (index < 5 ? MIN_ROUND_TRIP_MS : 300));
  expect(Math.min(...sizes.slice(5))).toBeGreaterThan(25_000);
});

test.each([MIN_ROUND_TRIP_MS, 300])(
  "a fragment occupies a slow link for 100 ms at %i ms",
  async (roundTrip) => {
    const { sizes, probeCount } = await transferFragments(20, 16, () => roundTrip);
    expect(Math.max(...sizes)).toBe(1600);
    expect(probeCount).toBe(1);
  },
);

test("a delayed probe does not enlarge fragments on a slow link", async () => {
  const sizer = new FragmentSizer(() => Promise.resolve(2000));
  await sizer.adaptSize(MIN_ROUND_TRIP_MS + 1024, MIN_ROUND_TRIP_MS);
  expect(sizer.size).toBe(4096);
});

test("an earlier probe saves the next one, unless the link limits the size", async () => {
  const probeRoundTrip = vi.fn(() => Promise.resolve(MIN_ROUND_TRIP_MS));
  const sizer = new FragmentSizer(probeRoundTrip, 200);
  await sizer.adaptSize(200, MIN_ROUND_TRIP_MS);
  expect([sizer.size, probeRoundTrip.mock.calls.length]).toEqual([16_384, 0]);
  await sizer.adaptSize(MIN_ROUND_TRIP_MS + 800, MIN_ROUND_TRIP_MS);
  expect([sizer.size, probeRoundTrip.mock.calls.length]).toEqual([2048, 1]);
});
