import { expect, test } from "vitest";
import { StandbyPolicy } from "./standby";

function createPolicy() {
  const createSource = () => ({
    isCongested: false,
    latestFrameAt: new Map<string, number>(),
    activityAt: new Map<string, number>(),
    receivedAt: 0,
  });
  const [primary, standby, policy] = [createSource(), createSource(), new StandbyPolicy()];
  const listModes = (times: number[], selected = primary) =>
    times.map((now) => policy.selectStandbyMode(selected, [primary, standby], now));
  return { primary, standby, listModes };
}

test("a standby listens from a silence during a burst until the primary has been on time for a while", () => {
  const { primary, listModes } = createPolicy();
  expect(listModes([1000])).toEqual(["standby"]);
  primary.latestFrameAt.set("north", (primary.receivedAt = 1000));
  expect(listModes([1100, 1140])).toEqual(["standby", "listening"]);
  primary.latestFrameAt.set("north", (primary.receivedAt = 1600));
  expect(listModes([1600, 1660])).toEqual(["listening", "standby"]);
});

test("keepalives excuse an overdue batch only while they continue, and for a limited time", () => {
  for (const [receivedAt, now, expectedMode] of [
    [1140, 1180, "standby"],
    [1100, 1180, "listening"],
    [1400, 1420, "listening"],
  ] as const) {
    const { primary, listModes } = createPolicy();
    primary.latestFrameAt.set("north", 1000).set("muted", 0).set("south", receivedAt);
    primary.receivedAt = receivedAt;
    expect(listModes([now])).toEqual([expectedMode]);
  }
});

test("a congested gateway owes no keepalives", () => {
  const { primary, listModes } = createPolicy();
  primary.isCongested = true;
  primary.latestFrameAt.set("north", 0);
  expect(listModes([300, 420])).toEqual(["standby", "listening"]);
});

test("a standby listens if it alone announces a burst", () => {
  const { primary, standby, listModes } = createPolicy();
  standby.activityAt.set("north", 1000);
  primary.activityAt.set("north", 1020);
  expect(listModes([1060])).toEqual(["standby"]);
  standby.activityAt.set("south", 1100);
  expect(listModes([1120, 1160])).toEqual(["standby", "listening"]);
});

test("the previous primary keeps listening while the new one starts", () => {
  const { standby, listModes } = createPolicy();
  expect([...listModes([0]), ...listModes([20, 600], standby)]).toEqual(["standby", "listening", "standby"]);
});
