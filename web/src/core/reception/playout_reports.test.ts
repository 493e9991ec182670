import { beforeEach, expect, test, vi } from "vitest";
import type { Account } from "../account/account_format";
import { readClock } from "../base/clock";
import type { RecordingInfo } from "../protocol/protocol";
import { CatchUp } from "../recording/catch_up";
import { Burst } from "./group_receiver";
import { PlayoutReports } from "./playout_reports";

vi.mock("../base/clock", () => ({ readClock: vi.fn() }));

const NAME = { group: "north", token: "1" };
const connection = { isUsable: true, send: vi.fn<(message: object) => void>() };

function createReports(change: Partial<Account> = {}): PlayoutReports {
  const account: Account = { id: "1", name: "truck", role: "crew", servers: [], ...change };
  return new PlayoutReports(account, new CatchUp(account));
}

function createBurst(change: Partial<Burst>): Burst {
  return Object.assign(new Burst(1n), { frameCount: 50, arrivedCount: 50, isActive: false }, change);
}

function takeDueMessages(reports: PlayoutReports): object[] {
  vi.mocked(readClock).mockReturnValue(readClock() + 1000);
  connection.send.mockClear();
  reports.sendDueReports(connection);
  return connection.send.mock.calls.map(([message]) => message);
}

beforeEach(() => {
  vi.mocked(readClock).mockReturnValue(0);
  connection.send.mockClear();
});

test.each<[Partial<Burst>, string]>([
  [{ inaudibleReason: "sound_off", wasMuted: true }, "sound_off"],
  [{ inaudibleReason: "suspended" }, "suspended"],
  [{ wasMuted: true }, "other_group"],
  [{}, "frames_lost"],
])("a burst that arrived with %j is reported as %s", (change, reason) => {
  const reports = createReports();
  reports.scheduleReport("north", "1", createBurst(change));
  expect(takeDueMessages(reports)).toEqual([
    { type: "unheard", ...NAME, reason },
    { type: "played", ...NAME, frameCount: 0 },
  ]);
});

test("a report is repeated once if the burst turns out to overlap a suspension", () => {
  const reports = createReports();
  reports.scheduleReport("north", "1", createBurst({ arrivedCount: 0 }));
  expect(takeDueMessages(reports)).toEqual([{ type: "played", ...NAME, frameCount: 0 }]);
  reports.scheduleFirstReport(NAME, true);
  expect(takeDueMessages(reports)).toContainEqual({ type: "unheard", ...NAME, reason: "suspended" });
  reports.scheduleFirstReport(NAME, true);
  expect(takeDueMessages(reports)).toEqual([]);
});

test("no count is reported of a burst that an earlier page load was playing when it ended", () => {
  const reports = createReports({ playingBursts: [NAME] });
  reports.scheduleReport("north", "1", createBurst({ arrivedCount: 0 }));
  expect(takeDueMessages(reports)).toEqual([]);
});

test("the count of a partly played burst outlasts a reload after its token is closed", () => {
  const account: Account = { id: "1", name: "truck", role: "crew", servers: [] };
  const catchUp = new CatchUp(account);
  const reports = new PlayoutReports(account, catchUp);
  catchUp.tokens.startGroup("north", 0n);
  catchUp.countPlayedFrames(NAME, 40);
  reports.scheduleReport("north", "1", createBurst({ arrivedCount: 40, hasEnded: true }));
  const expectedMessages = [{ type: "played", ...NAME, frameCount: 40 }];
  expect(takeDueMessages(reports)).toEqual(expectedMessages);
  expect(account.unreportedPlayouts).toBeUndefined();
  catchUp.applyReport({ ...NAME, frameCount: 50, isComplete: true } as RecordingInfo, "frames_lost");
  reports.sendDueReports(undefined);

  const reloaded = createReports({ unreportedPlayouts: account.unreportedPlayouts ?? [] });
  expect(takeDueMessages(reloaded)).toEqual(expectedMessages);
  expect([reports.isRepetition(NAME), reloaded.isRepetition(NAME)]).toEqual([false, true]);
});

test("a closing page sends its counts at once, and then says that it is closing", () => {
  const reports = createReports();
  reports.scheduleReport("north", "1", createBurst({ arrivedCount: 0 }));
  reports.sendLastReports(connection);
  expect(connection.send.mock.calls).toEqual([
    [{ type: "played", ...NAME, frameCount: 0 }],
    [{ type: "mode", mode: "primary", isClosing: true }],
  ]);
});
