import { expect, test, vi } from "vitest";
import type { Account } from "./account";
import { Membership } from "./membership";

test("an outdated profile from another gateway does not move the talk button", () => {
  const account: Account = { id: "1", name: "truck", role: "crew", servers: [] };
  const listener = { playTone: vi.fn(), handleSelectionChange: vi.fn() };
  const membership = new Membership(account, listener);
  const applyGroups = (version: string, ...groups: string[]) =>
    membership.applyProfile({
      role: "crew",
      groups,
      receiveOnly: [],
      selection: membership.selection,
      revision: 0,
      version,
    });
  applyGroups("2", "north", "south");
  applyGroups("1", "south");
  expect([membership.selection.selected, account.groupNotice]).toEqual(["north", undefined]);
  applyGroups("3", "south");
  expect([membership.selection.selected, account.groupNotice]).toEqual([
    "south",
    "You are no longer in north.",
  ]);
  expect(listener.playTone.mock.calls).toEqual([["groupChanged"]]);
});
