import { beforeEach, expect, test, vi } from "vitest";
import type { Account } from "../account/account_format";
import type { RecordingInfo } from "../protocol/protocol";
import { CatchUp } from "./catch_up";

let account: Account;
let catchUp: CatchUp;

beforeEach(() => {
  vi.stubGlobal("localStorage", { getItem: () => null });
  account = { id: "1", name: "truck", role: "crew", servers: [], lastTokens: [["north", "0"]] };
  catchUp = new CatchUp(account);
});

function describeBurst(token: number, change: Partial<RecordingInfo> = {}): RecordingInfo {
  const name = { group: "north", token: String(token), talker: "van", startedAt: "2027" };
  return { ...name, frameCount: 1000, priority: 1, isComplete: true, isAvailable: true, ...change };
}

function reloadPage(): void {
  catchUp.saveState();
  catchUp = new CatchUp((account = JSON.parse(JSON.stringify(account)) as Account));
}

test("the next gateway is asked for exactly the tokens that have no complete report", () => {
  for (const token of [6, 4, 1]) catchUp.applyReport(describeBurst(token), "offline");
  catchUp.applyReport(describeBurst(7, { isComplete: false }), "offline");
  reloadPage();
  expect(account.lastTokens).toEqual([["north", "7"]]);
  expect(account.openRanges).toEqual([
    ["north", "1", "3"],
    ["north", "4", "5"],
    ["north", "6", "7"],
  ]);
});

test("a burst of which one frame was not played is missed", () => {
  catchUp.countPlayedFrames(describeBurst(1), 999);
  catchUp.applyReport(describeBurst(1), "frames_lost");
  expect(catchUp.missedBursts).toMatchObject([{ token: "1", playedFrameCount: 999 }]);
});

test("a burst that was played just before a reload is not missed", () => {
  catchUp.countPlayedFrames(describeBurst(1), 1000);
  reloadPage();
  catchUp.applyReport(describeBurst(1), "offline");
  reloadPage();
  expect(account).toMatchObject({ lastTokens: [["north", "1"]], playedCounts: [] });
  expect(catchUp.missedBursts).toEqual([]);
});

test("a group that has ended continues at its last token when its name is used again", () => {
  catchUp.tokens.endGroup("storm", "2");
  reloadPage();
  catchUp.tokens.startGroup("storm", 0n);
  expect([2n, 3n].map((token) => catchUp.tokens.isOpen("storm", token))).toEqual([false, true]);
  expect(account.openRanges).toEqual([]);
});

test("a count is unknown only for the burst during which a page load ended without pagehide", () => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  catchUp.prepareFrame({ group: "north", token: "1" });
  vi.advanceTimersByTime(2000);
  catchUp.saveChanges(2000);
  catchUp.prepareFrame({ group: "north", token: "2" });
  vi.useRealTimers();
  const listKnown = () => {
    const next = new CatchUp(structuredClone(account));
    return [1, 2, 3].map((token) => next.isPlayedCountKnown(describeBurst(token, { startedAt: "2020" })));
  };
  expect(listKnown()).toEqual([true, false, true]);
  catchUp.saveState(true);
  expect(listKnown()).toEqual([true, true, true]);
});

test.each([
  { closedAt: 7, isKnown: true },
  { closedAt: undefined, isKnown: false },
])("the previous release's counts are complete only if its page was closed: %j", ({ closedAt, isKnown }) => {
  const next = new CatchUp({ ...account, playedCountsSavedAt: 7, closedAt });
  expect(next.isPlayedCountKnown(describeBurst(1, { startedAt: "2020" }))).toBe(isKnown);
});
