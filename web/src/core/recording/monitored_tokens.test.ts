import { expect, onTestFinished, test, vi } from "vitest";
import type { Account } from "../account/account_format";
import type { Connection } from "../connection/connection";
import type { Membership } from "../group/membership";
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

test("a reload does not hide the bursts of a group that was selected offline", async () => {
  const membership = { groups: ["north"], isMonitored: () => true } as unknown as Membership;
  const saved = {} as Account;
  new MonitoredTokens(saved, new OpenTokens(saved), membership).handleSelectionChange(true);
  const startedAt = new Date(Date.now() + 5000).toISOString();
  vi.useFakeTimers({ now: Date.now() + 10_000, toFake: ["Date"] });
  onTestFinished(() => void vi.useRealTimers());
  const account = JSON.parse(JSON.stringify(saved)) as Account;
  const tokens = new OpenTokens(account);
  new MonitoredTokens(account, tokens, membership).applyFloors({
    isUsable: true,
    hasConfirmedSelection: true,
    floors: new Map([["north", { group: "north", isAvailable: true, token: "1" }]]),
    sendCall: () =>
      Promise.resolve({
        listedAt: new Date().toISOString(),
        recordings: [{ token: "1", startedAt }],
        nextToken: "0",
      }),
  } as unknown as Connection);
  await expect.poll(() => tokens.ranges).toEqual([["north", "0", "1"]]);
  expect(account.pendingJoins).toEqual([]);
});
