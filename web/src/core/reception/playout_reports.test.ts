import { expect, test, vi } from "vitest";
import type { Account } from "../account/account_format";
import { readClock } from "../base/clock";
import type { CatchUp } from "../recording/catch_up";
import { PlayoutReports } from "./playout_reports";

vi.mock("../base/clock", () => ({ readClock: vi.fn() }));

test.each([
  { hasOtherTabs: false, expectedCount: 1 },
  { hasOtherTabs: true, expectedCount: 0 },
])("only a sole tab reports a burst as not joined: %j", ({ hasOtherTabs, expectedCount }) => {
  const reports = new PlayoutReports({} as Account, { getPlayedCount: () => 0 } as unknown as CatchUp);
  const connection = { isUsable: true, send: vi.fn() };
  vi.mocked(readClock).mockReturnValue(0);
  reports.scheduleUnjoinedReport({ group: "north", token: "1" });
  vi.mocked(readClock).mockReturnValue(1000);
  reports.sendDueReports(connection, hasOtherTabs);
  reports.sendDueReports(connection, false);
  expect(connection.send).toHaveBeenCalledTimes(expectedCount);
});
