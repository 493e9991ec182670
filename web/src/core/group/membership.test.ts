import { expect, test, vi } from "vitest";
import type { Account } from "../account/account_format";
import { Membership } from "./membership";

const clock = vi.hoisted(() => ({ now: 0 }));
vi.mock("../base/clock", () => ({ readClock: () => clock.now }));

function createMembership(role: Account["role"]) {
  const account: Account = { id: "1", name: "truck", role, servers: [] };
  const listener = { playTone: vi.fn(), handleSelectionChange: vi.fn() };
  const membership = new Membership(account, listener);
  const applyGroups = (version: string, ...groups: string[]) =>
    membership.applyProfile({
      role,
      groups,
      receiveOnly: [],
      selection: membership.selection,
      revision: 0,
      version,
    });
  return { account, listener, membership, applyGroups };
}

test("an outdated profile from another gateway does not move the talk button", () => {
  const { account, listener, membership, applyGroups } = createMembership("crew");
  applyGroups("2", "north", "south");
  applyGroups("1", "south");
  expect([membership.selection.selected, account.talkGroupChange]).toEqual(["north", undefined]);
  applyGroups("3", "south");
  expect(membership.selection.selected).toBe("south");
  expect(account.talkGroupChange).toEqual({ previousGroup: "north", cause: "removed" });
  expect(listener.playTone.mock.calls).toEqual([["groupChanged"]]);
});

test("a confirmed change outlasts an unchanged profile, but not one that has caught up without it", () => {
  const { membership, applyGroups } = createMembership("dispatcher");
  const advanceMinute = () => {
    clock.now += 60_000;
    membership.expireChanges();
  };
  applyGroups("1", "north", "south");
  membership.applyChange(["west"], "added");
  membership.applyChange(["south"], "removed");
  applyGroups("1", "north", "south");
  advanceMinute();
  expect(membership.selection.scanned).toEqual(["north", "west"]);
  applyGroups("2", "north", "south", "west");
  expect(membership.groups).toEqual(["north", "west"]);
  advanceMinute();
  expect(membership.groups).toEqual(["north", "south", "west"]);
});

test("the page selects a broadcast group only for an emergency that has no other group", () => {
  const { membership } = createMembership("crew");
  const selection = { assigned: { broadcastGroups: ["all-call"] } };
  const profile = { role: "crew" as const, receiveOnly: [], selection, revision: 0 };
  membership.applyProfile({ ...profile, groups: ["all-call"], version: "1" });
  expect([membership.selection.selected, membership.isMonitored("all-call")]).toEqual([undefined, true]);
  membership.selectEmergencyGroup();
  expect(membership.selection.selected).toBe("all-call");
  membership.applyProfile({ ...profile, groups: ["all-call", "north"], version: "2" });
  expect(membership.selection.selected).toBe("north");
});

test("a fallback group that a dispatcher outside the cut has chosen replaces no group", () => {
  const { membership, applyGroups } = createMembership("dispatcher");
  const group = "_fallback-north";
  applyGroups("1", "south");
  membership.selectGroup("south");
  membership.applyFallback({ group, isActive: true });
  membership.selectGroup(group);
  expect(membership.replacedGroup).toBe("south");
  membership.applyFallback({ group });
  expect([membership.talkGroup, membership.replacedGroup]).toEqual([group, undefined]);
});

test("speech in the fallback group is meant for the group of an emergency or an order", () => {
  const { membership, applyGroups } = createMembership("crew");
  applyGroups("1", "north", "south");
  membership.talk.hearOrder(clock.now, { group: "south", token: "5" });
  expect([membership.selection.selected, membership.replacedGroup]).toEqual(["north", "south"]);
});
