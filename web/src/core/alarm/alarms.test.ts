import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { readDurableValue, writeDurableValue } from "../base/durable_storage";
import type { Alarm, PageMessage } from "../protocol/protocol";
import { AlarmBoard } from "./alarm_board";
import { OwnAlarms, selectLatestReport } from "./alarms";

vi.mock("../base/durable_storage");

const ALARM: Alarm = {
  handset: "truck",
  id: "a",
  sequence: 1,
  pressCount: 1,
  group: "north",
  raisedAt: "2027-01-01T10:00:00Z",
  state: "stored",
};

let messages: PageMessage[];
const broadcast = (message: PageMessage) => void messages.push(structuredClone(message));
const loadOwnAlarms = () => new OwnAlarms("truck", broadcast, vi.fn(), new AbortController().signal);

beforeEach(() => {
  messages = [];
  vi.mocked(readDurableValue).mockResolvedValue(undefined);
  vi.mocked(writeDurableValue).mockResolvedValue(undefined);
  const items = new Map<string, string>();
  vi.stubGlobal("localStorage", { getItem: items.get.bind(items), setItem: items.set.bind(items) });
  vi.stubGlobal("addEventListener", vi.fn());
});

test("the acknowledgement of an earlier press does not cover a later one", () => {
  const own = loadOwnAlarms();
  own.raiseAlarm("north");
  const firstPress = { ...ALARM, ...own.alarms[0] };
  own.raiseAlarm("north");
  own.applyReport({ ...firstPress, state: "acknowledged" });
  expect(loadOwnAlarms().alarms).toMatchObject([{ sequence: 2, state: "not_sent" }]);
});

test("a press of a tab with an outdated alarm is not covered by the acknowledgement of another tab's press", () => {
  const own = loadOwnAlarms();
  own.raiseAlarm("north");
  const otherPress = { ...ALARM, id: own.alarms[0]?.id ?? "", sequence: 2, raisedAt: "2020-01-01T00:00:00Z" };
  own.raiseAlarm("north");
  own.applyReport({ ...otherPress, state: "acknowledged" });
  expect(own.alarms).toMatchObject([{ sequence: 3, state: "not_sent" }]);
  expect(messages.at(-1)).toMatchObject({ type: "alarm", alarm: { sequence: 3 } });
});

test("a press is sent even if the storage is full, or the handset has many open alarms", () => {
  vi.spyOn(console, "warn").mockReturnValue();
  localStorage.setItem = () => {
    throw new DOMException("full", "QuotaExceededError");
  };
  const own = loadOwnAlarms();
  for (let index = 0; index < 100; index++) own.raiseAlarm(`group ${index}`);
  expect(own.alarms.length).toBeLessThan(64);
  expect(messages.at(-1)).toMatchObject({ type: "alarm", alarm: { group: "group 99" } });
});

test("a console acknowledges only the displayed press, and repeats that for a new gateway", () => {
  const board = new AlarmBoard(broadcast);
  expect(board.applyReport(ALARM)).toBe(true);
  board.acknowledgeAlarm(ALARM);
  expect(board.applyReport(ALARM)).toBe(false);
  expect(board.applyReport({ ...ALARM, sequence: 2 })).toBe(true);
  board.applyReport({ ...ALARM, state: "acknowledged" });
  expect(board.listOpenAlarms()).toMatchObject([{ sequence: 2 }]);
  expect(messages).toEqual(
    Array(2).fill({
      type: "acknowledge_alarm",
      alarm: { ...ALARM, needsResolution: true },
      age: expect.any(Number) as number,
    }),
  );
});

test("of two gateways' reports, a later press outranks an acknowledgement", () => {
  const [acknowledged, repeated] = [
    { ...ALARM, state: "acknowledged" as const },
    { ...ALARM, sequence: 2 },
  ];
  expect(selectLatestReport([acknowledged, ALARM])).toBe(acknowledged);
  expect(selectLatestReport([repeated, acknowledged])).toBe(repeated);
});

test.each<[string, Partial<Alarm>, Partial<Alarm>]>([
  ["second press", { isWithdrawn: true }, { sequence: 2, state: "not_sent" }],
  ["withdrawal", {}, { isWithdrawn: true }],
])("a %s that only one of the two storages has is sent", async (_, earlierChange, laterChange) => {
  const [earlier, later] = [earlierChange, laterChange].map((change) => ({ ...ALARM, ...change }));
  for (const [local, durable] of [
    [earlier, later],
    [later, earlier],
  ]) {
    localStorage.setItem("ringtalk.alarms.v1.truck", JSON.stringify([local]));
    vi.mocked(readDurableValue).mockResolvedValue([durable]);
    const own = loadOwnAlarms();
    await new Promise((resolve) => setTimeout(resolve));
    expect(own.listMessages()).toEqual([{ type: "alarm", alarm: later }]);
  }
});

test.each([
  ["drops a press that", false, []],
  ["keeps a later press than the one that", true, [{ sequence: 2, state: "not_sent" }]],
])("a resumed tab %s another tab saw acknowledged", (_, pressesAgain, expectedAlarms) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const active = loadOwnAlarms();
  active.raiseAlarm("north");
  const frozen = loadOwnAlarms();
  const handleStorageEvent = vi.mocked(addEventListener).mock.lastCall?.[1] as (event: object) => void;
  active.raiseAlarm("north");
  active.applyReport({ ...ALARM, ...active.alarms[0], state: "acknowledged" });
  active.alarms.forEach((alarm) => active.dismissAlarm(alarm));
  vi.advanceTimersByTime(1000);
  if (pressesAgain) frozen.raiseAlarm("north");
  handleStorageEvent({ key: null });
  expect(frozen.alarms).toMatchObject(expectedAlarms);
  expect(loadOwnAlarms().alarms).toMatchObject(expectedAlarms);
});
