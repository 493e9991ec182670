import { beforeEach, expect, test, vi } from "vitest";
import * as clock from "../core/base/clock";
import { AdminApi } from "../console/admin_api";
import { AlarmCenter } from "../core/alarm/alarm_center";
import type { ConnectionPool } from "../core/connection/connection_pool";
import { getAlarmKey, type Alarm } from "../core/protocol/protocol";
import { GroupReceiver } from "../core/reception/group_receiver";
import { PlayoutReports } from "../core/reception/playout_reports";
import { CatchUp } from "../core/recording/catch_up";
import type { Session } from "../core/session";
import { describeLatestActivity } from "./page_view";

beforeEach(() => {
  vi.stubGlobal("localStorage", { getItem: () => null });
  vi.stubGlobal("addEventListener", vi.fn());
  vi.stubGlobal("navigator", {});
  vi.stubGlobal("document", { hasFocus: () => true });
});

/** Returns a console that has received one alarm of each of years. */
function createConsole(...years: string[]) {
  const alarms = years.map((id): Alarm => ({
    handset: "truck",
    id,
    sequence: 1,
    pressCount: 1,
    group: "",
    raisedAt: id,
    state: "stored",
  }));
  const connection = {
    alarms: new Map(alarms.map((alarm) => [getAlarmKey(alarm), alarm])),
    watchAlarms: vi.fn(),
  };
  const pool = { connections: [connection], alarmConnections: [connection] } as unknown as ConnectionPool;
  const playTone = vi.fn();
  const center = new AlarmCenter(
    "dispatch",
    pool,
    { playTone, notifyChange: vi.fn() },
    new AbortController().signal,
  );
  center.applyReports(alarms, true);
  return { center, playTone };
}

test("the latest alarm is pinned, in whatever order a server lists them", () => {
  expect(createConsole("2027", "2026").center.board.splitOpenAlarms(1).pinned).toMatchObject([
    { id: "2027" },
  ]);
});

test.each([
  [true, false, 1],
  [false, false, 0],
  [true, true, 0],
])(
  "only a dispatcher (%s) that has not lost access (%s) hears the tone",
  (isDispatcher, hasLostAccess, toneCount) => {
    const { center, playTone } = createConsole("2027");
    center.handleTick(false, isDispatcher, hasLostAccess);
    expect(playTone).toHaveBeenCalledTimes(toneCount);
  },
);

test("a change without a majority has an unknown outcome", async () => {
  const sendCall = () => Promise.resolve([{ failure: { status: 503, error: "no majority" } }]);
  const session = { pool: { sendCall }, account: {}, membership: { applyChange: vi.fn() } };
  await expect(new AdminApi(session as unknown as Session).joinGroups(["north"])).rejects.toThrow(
    /north.*unknown.*no majority/,
  );
});

test("the page gives no reason for frames that its gateway omitted", () => {
  const readClock = vi.spyOn(clock, "readClock").mockReturnValue(0);
  const catchUp = new CatchUp({ id: "1", name: "truck", role: "crew", servers: [] });
  const [reports, receiver, send] = [
    new PlayoutReports({ id: "1", name: "truck", role: "crew", servers: [] }, catchUp),
    new GroupReceiver(vi.fn()),
    vi.fn(),
  ];
  for (const sequence of [0, 50])
    receiver.acceptFrame({ group: "north", token: 1n, sequence, time: 0, payload: new Uint8Array() }, 100);
  catchUp.countPlayedFrames({ group: "north", token: "1" }, 2);
  reports.scheduleReport("north", "1", receiver.burst);
  readClock.mockReturnValue(1000);
  reports.sendDueReports({ isUsable: true, send });
  expect(send.mock.calls).toMatchObject([[{ type: "played", frameCount: 2 }]]);
});

test("the refusal of a closed incident is not stated of the standing group", () => {
  const press = { group: "storm", frames: [] };
  const session = {
    status: "online",
    pool: {},
    transmitter: { press, recentFailure: "no_such_group", bursts: {}, recorder: {} },
  };
  expect(describeLatestActivity(session as unknown as Session, "north").text).toBe(
    "storm: This group does not exist",
  );
});
