// Each test asserts the right result of an open bug, and fails the suite once it passes.
import { afterEach, expect, test, vi } from "vitest";
import { addAccount, loadAccount, saveAccount, type Account } from "./account";
import { describeLatestActivity } from "../view/page_view";
import type { Session } from "./session";
import { OwnAlarms } from "./alarms";
import { readClock } from "./clock";

afterEach(() => vi.restoreAllMocks());

test.fails("K62: a stored alarm list of another shape does not stop the page", () => {
  vi.stubGlobal("localStorage", { getItem: () => "{}" });
  vi.stubGlobal("addEventListener", vi.fn());
  expect(new OwnAlarms("truck", vi.fn(), vi.fn(), new AbortController().signal).activeAlarms).toEqual([]);
});

test.fails("K87: a forward step of the wall clock does not use up a lease", () => {
  const [startedAt, readWallClock] = [readClock(), Date.now];
  vi.spyOn(Date, "now").mockImplementation(() => readWallClock() + 60_000);
  expect(readClock() - startedAt).toBeLessThan(3000);
});

test.fails("page-8: a tab that closes does not erase another tab's notice", () => {
  const items = new Map<string, string>();
  for (const name of ["localStorage", "sessionStorage"])
    vi.stubGlobal(name, { getItem: items.get.bind(items), setItem: items.set.bind(items) });
  const account: Account = { id: "1", name: "truck", role: "crew", servers: [] };
  addAccount(account);
  saveAccount({ ...account, groupNotice: "notice" });
  saveAccount(account);
  expect(loadAccount()?.groupNotice).toBe("notice");
});

test.fails("page-8: the refusal of a closed incident is not stated of the standing group", () => {
  const press = { group: "storm", frames: [] };
  const session = {
    status: "online",
    pool: {},
    transmitter: { press, recentFailure: "no_such_group", bursts: {} },
  };
  expect(describeLatestActivity(session as unknown as Session, "north").text).not.toBe(
    "This group does not exist",
  );
});
