import { expect, test } from "vitest";
import type { Alarm } from "../protocol/protocol";
import { AlarmBoard, mergeReports } from "./alarm_board";

const OWNED: Alarm = {
  handset: "truck",
  id: "a",
  group: "north",
  sequence: 1,
  pressCount: 1,
  raisedAt: "2027-01-01T10:00:00Z",
  state: "acknowledged",
  acknowledgedBy: "dana",
  needsResolution: true,
};
const RESOLVED: Alarm = { ...OWNED, needsResolution: undefined, resolvedBy: "derek" };

function createNote(id: string) {
  return { dispatcher: "dana", id, time: `2027-01-01T10:00:0${id}Z`, text: id };
}

test("the notes of both sides of a partition are shown, and are unconfirmed until one gateway has all", () => {
  const reports = [2, 1].map((id) => ({ ...OWNED, notes: [createNote(String(id))] }));
  const notes = [createNote("1"), createNote("2")];
  expect(mergeReports(OWNED, reports)).toMatchObject({ notes, isUnconfirmed: true });
  expect(mergeReports(OWNED, [...reports, { ...OWNED, notes }])).toMatchObject({
    notes,
    isUnconfirmed: false,
  });
});

test("a gateway that lags does not undo a resolution, and a resolution does not cover a later press", () => {
  expect(mergeReports(OWNED, [OWNED, RESOLVED, OWNED]).needsResolution).toBeUndefined();
  const laterPress = { ...OWNED, sequence: 2 };
  expect(mergeReports(laterPress, [RESOLVED, laterPress]).needsResolution).toBe(true);
});

test("an alarm moves between the lists as its acknowledgement and resolution are made and become void", () => {
  const board = new AlarmBoard(() => undefined);
  const open: Alarm = { ...OWNED, state: "shown", needsResolution: undefined };
  const applyReport = (report: Alarm) => [
    board.applyReport(report),
    board.openCount,
    board.listOwnedAlarms().length,
  ];
  expect(applyReport(open)).toEqual([true, 1, 0]);
  expect(applyReport(OWNED)).toEqual([false, 0, 1]);
  expect(applyReport({ ...RESOLVED, isUnconfirmed: true })).toEqual([false, 0, 1]);
  expect(applyReport(RESOLVED)).toEqual([false, 0, 0]);
  expect(applyReport(OWNED)).toEqual([false, 0, 1]);
  expect(applyReport(open)).toEqual([true, 1, 0]);
});
