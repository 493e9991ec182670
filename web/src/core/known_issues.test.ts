// Each test asserts the right result of an open bug, and fails the suite once it passes.
import { afterEach, expect, test, vi } from "vitest";
import { readClock } from "./clock";

afterEach(() => vi.restoreAllMocks());

test.fails("K87: a forward step of the wall clock does not use up a lease", () => {
  const [startedAt, readWallClock] = [readClock(), Date.now];
  vi.spyOn(Date, "now").mockImplementation(() => readWallClock() + 60_000);
  expect(readClock() - startedAt).toBeLessThan(3000);
});
