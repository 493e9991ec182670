import { expect, test, vi } from "vitest";
import { SuspensionLog } from "./suspension";

const clock = vi.hoisted(() => ({ now: 0 }));
vi.mock("./clock", () => ({ readClock: () => clock.now }));

test("a suspension is known before the first tick that follows it, and a short stall is none", () => {
  const log = new SuspensionLog();
  clock.now = 900;
  log.recordTick();
  clock.now = 9000;
  expect([500, 5000].map((time) => log.overlapsPeriod(time))).toEqual([false, true]);
  clock.now = 9020;
  expect([log.overlapsPeriod(9010), log.overlapsPeriod(500, 9010)]).toEqual([false, true]);
});
