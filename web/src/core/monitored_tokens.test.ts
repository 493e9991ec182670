import { expect, test, vi } from "vitest";
import type { Account } from "./account";
import type { Connection } from "./connection";
import type { Membership } from "./membership";
import { MonitoredTokens } from "./monitored_tokens";
import { OpenTokens } from "./open_tokens";

test("a gateway's outdated floor does not hide the bursts of a group that was left offline", async () => {
  const account = { lastTokens: [["north", "3"]], departedGroups: ["north"] } as Account;
  const tokens = new OpenTokens(account);
  const primary = {
    isUsable: true,
    hasConfirmedSelection: true,
    floors: new Map([["north", { isAvailable: true, token: "4" }]]),
    sendCall: () => Promise.resolve({ recordings: [{ token: "5" }] }),
  } as unknown as Connection;
  new MonitoredTokens(account, tokens, { isMonitored: () => false } as unknown as Membership).applyFloors(
    primary,
  );
  await vi.waitUntil(() => tokens.listGroups().length === 0);
  expect(tokens.ranges).toEqual([["north", "3", "5"]]);
});
