import { beforeEach, expect, test, vi } from "vitest";
import { readDurableValue } from "../base/durable_storage";
import type { ConnectionPool } from "../connection/connection_pool";
import { getAlarmKey, type Alarm } from "../protocol/protocol";
import { AlarmCenter } from "./alarm_center";

vi.mock("../base/durable_storage");

const ALARM = { handset: "truck", id: "a", sequence: 1, raisedAt: "2027", state: "shown" } as Alarm;

beforeEach(() => {
  vi.mocked(readDurableValue).mockResolvedValue(undefined);
  vi.stubGlobal("localStorage", { getItem: () => null });
  vi.stubGlobal("addEventListener", vi.fn());
  vi.stubGlobal("navigator", {});
  vi.stubGlobal("document", { hasFocus: () => true });
});

/** Returns the board of a console with one gateway and one cut-off server, and a function that removes the latter. */
function startConsole(gatewayAlarms: Alarm[], cutOffAlarm: Alarm) {
  const [gateway, cutOffServer] = [gatewayAlarms, [cutOffAlarm]].map((alarms) => ({
    alarms: new Map(alarms.map((alarm) => [getAlarmKey(alarm), alarm])),
    isUsable: true,
    isAlarmWatchCurrent: true,
    watchAlarms: vi.fn(),
    send: vi.fn(),
  }));
  const pool = { connections: [gateway], alarmConnections: [gateway, cutOffServer] };
  const listener = { playTone: vi.fn(), notifyChange: vi.fn() };
  const center = new AlarmCenter(
    "desk",
    pool as unknown as ConnectionPool,
    listener,
    new AbortController().signal,
  );
  center.applyReports([cutOffAlarm], true);
  center.handleTick(false, true, false);
  const removeCutOffServer = () => {
    pool.alarmConnections = [gateway];
    center.handleTick(false, true, false);
  };
  return { board: center.board, removeCutOffServer };
}

test("an alarm opens again after the failure of the only server that had its acknowledgement", () => {
  const { board, removeCutOffServer } = startConsole([ALARM], { ...ALARM, state: "acknowledged" });
  expect(board.openCount).toBe(0);
  removeCutOffServer();
  expect(board.openCount).toBe(1);
});

test("an acknowledgement stays pending after the failure of the only server that had its alarm", () => {
  const { board, removeCutOffServer } = startConsole([], ALARM);
  board.acknowledgeAlarm(ALARM);
  removeCutOffServer();
  expect([board.openCount, board.isAcknowledging(ALARM)]).toEqual([1, true]);
});
