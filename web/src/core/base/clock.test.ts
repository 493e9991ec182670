import { afterEach, expect, test, vi } from "vitest";
import { ClockOffset, readClock } from "./clock";

afterEach(() => vi.restoreAllMocks());

test.each([
  { uplinkDelay: 0, downlinkDelay: 300, rate: 1.0004 },
  { uplinkDelay: 300, downlinkDelay: 0, rate: 0.9996 },
  { uplinkDelay: 20, downlinkDelay: 20, rate: 1 },
])("conversions are never late with %o", ({ uplinkDelay, downlinkDelay, rate }) => {
  const readGatewayClock = (localTime: number) => 5e9 + localTime * rate;
  const offset = new ClockOffset();
  offset.addSample(1000, readGatewayClock(1000 + uplinkDelay), 1000 + uplinkDelay + downlinkDelay);
  for (const localTime of [1400, 5000, 60_000]) {
    const error = localTime - offset.convertToLocal(readGatewayClock(localTime));
    expect(error).toBeGreaterThanOrEqual(0);
    expect(error).toBeLessThan(uplinkDelay + 55);
    expect(offset.convertToGateway(localTime)).toBeLessThanOrEqual(readGatewayClock(localTime));
  }
});

test("every deadline has passed until the first sample", () => {
  expect(new ClockOffset().convertToLocal(1e12)).toBe(-Infinity);
});

test("a slow round trip does not widen the bounds", () => {
  const offset = new ClockOffset();
  offset.addSample(0, 5, 10);
  offset.addSample(1000, 1900, 2000);
  expect(offset.convertToLocal(2100)).toBeGreaterThan(2090);
});

test("the clock counts suspend and ignores a backward wall clock step", () => {
  const startTime = readClock();
  const wallTime = Date.now();
  vi.spyOn(Date, "now").mockReturnValue(wallTime + 60_000);
  const resumeTime = readClock();
  expect(resumeTime - startTime).toBeGreaterThan(59_990);
  vi.spyOn(Date, "now").mockReturnValue(wallTime - 3_600_000);
  expect(readClock()).toBeGreaterThanOrEqual(resumeTime);
});
