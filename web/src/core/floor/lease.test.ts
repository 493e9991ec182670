import { afterEach, expect, test, vi } from "vitest";
import { ClockOffset, readClock } from "../base/clock";
import { Lease } from "./lease";

/** The drift that two clocks can have in this time is half of a lease. */
const JUMP_MS = 3_600_000;

afterEach(() => vi.restoreAllMocks());

test.each([
  { cause: "step", gatewayTime: 0, expectedState: "valid" },
  { cause: "suspend", gatewayTime: JUMP_MS, expectedState: "expired" },
])("only a round trip that starts after a $cause decides the lease", ({ gatewayTime, expectedState }) => {
  vi.spyOn(performance, "now").mockReturnValue(0);
  const wallClock = vi.spyOn(Date, "now").mockReturnValue(0);
  const [startedAt, offset, lease] = [readClock(), new ClockOffset(), new Lease()];
  offset.addSample(startedAt, 0, startedAt);
  lease.extendExpiry(offset, 2500);
  expect(lease.getState()).toBe("valid");

  wallClock.mockReturnValue(JUMP_MS);
  expect(lease.getState()).toBe("unknown");
  expect(offset.convertToGateway(readClock())).toBeLessThanOrEqual(0);
  offset.addSample(startedAt, 0, readClock());
  expect([lease.getState(), offset.estimateDelay()]).toEqual(["unknown", 0]);
  lease.extendExpiry(offset, 3700);
  expect(lease.getState()).toBe("unknown");

  offset.addSample(readClock(), gatewayTime, readClock());
  expect(lease.getState()).toBe(expectedState);
});
