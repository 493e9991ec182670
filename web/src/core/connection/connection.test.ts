import { afterEach, beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { readClock } from "../base/clock";
import type { LinkListener } from "../link/link";
import { Connection, type ConnectionListener } from "./connection";
import { ConnectionPool } from "./connection_pool";

const TICK_MS = 100;

let linkListener: LinkListener;
vi.mock("../link/link", () => ({
  Link: function (_url: string, _context: unknown, listener: LinkListener) {
    linkListener = listener;
    return { advance: vi.fn(), close: vi.fn(), send: vi.fn() };
  },
}));

beforeEach(() => void vi.useFakeTimers({ toFake: ["Date", "performance", "setTimeout"] }));
afterEach(() => void vi.useRealTimers());

function openConnection(): Connection {
  const listener = { handleMessage: () => undefined } as unknown as ConnectionListener;
  return new Connection({ name: "north", site: "north", url: "https://north" }, listener, "");
}

async function runTicks(connection: Connection, durationMs: number): Promise<void> {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
    await vi.advanceTimersByTimeAsync(TICK_MS);
    if (!connection.isClosed) connection.checkLiveness(TICK_MS, 4000);
  }
}

function receivePong(roundTripMs: number): void {
  const sentAt = readClock();
  vi.advanceTimersByTime(roundTripMs);
  linkListener.handleMessage(JSON.stringify({ type: "pong", sentAt, now: readClock() }));
}

test("a pong that has waited for a dead zone does not count once a fast one has followed", () => {
  const connection = openConnection();
  for (const roundTripMs of [20, 2500, 20]) receivePong(roundTripMs);
  expect(connection.roundTripTime).toBe(120);
});

test("a new connection does not rely on two slow round trips", () => {
  const sendPing = vi.spyOn(openConnection(), "sendPing");
  const pingCounts = Array.from({ length: 6 }, () => {
    receivePong(360);
    return sendPing.mock.calls.length;
  });
  expect(pingCounts).toEqual([1, 2, 3, 4, 4, 4]);
});

test("a connection outlasts a ping on a link whose round trip exceeds the least timeout", async () => {
  const connection = openConnection();
  receivePong(3500);
  connection.sendPing();
  await runTicks(connection, 4000);
  expect(connection.isClosed).toBe(false);
  await runTicks(connection, 7000);
  expect(connection.isClosed).toBe(true);
});

/** Returns a connection that has had a pong, and the function that passes it a message. */
function openAnsweredConnection(): [Connection, (message: object) => void] {
  const [connection, listener] = [openConnection(), linkListener];
  receivePong(4);
  onTestFinished(() => connection.close());
  return [connection, (message) => listener.handleMessage(JSON.stringify(message))];
}

test.each([
  { isPingEarlier: false, expectedLifetimeMs: 5100 },
  { isPingEarlier: true, expectedLifetimeMs: 3100 },
])("only replies that can precede a pong postpone the close timeout: %j", async (options) => {
  const [[silent], [other, receiveMessage]] = [openAnsweredConnection(), openAnsweredConnection()];
  if (options.isPingEarlier) silent.sendPing();
  vi.advanceTimersByTime(1);
  const call = other.sendCall({ type: "call", method: "GET", path: "/v1/status" });
  silent.sendPing();
  await runTicks(silent, 2000);
  receiveMessage({ type: "reply", id: 1 });
  await call;
  await runTicks(silent, options.expectedLifetimeMs - 2000 - TICK_MS);
  expect(silent.isClosed).toBe(false);
  await runTicks(silent, TICK_MS);
  expect(silent.isClosed).toBe(true);
});

test.each(["completes", "fails"])(
  "a call's next fragment waits until an update of alarms %s",
  async (end) => {
    const [[watcher, receiveUpdate], [caller, receiveReply]] = [
      openAnsweredConnection(),
      openAnsweredConnection(),
    ];
    const sendMessage = vi.spyOn(caller, "send");
    caller.sendCall({ type: "call", method: "GET", path: "/v1/status" }).catch(() => undefined);
    receiveUpdate({ type: "large_message", id: -1 });
    receiveReply({ type: "reply", id: 1, fragment: "{" });
    await vi.advanceTimersByTimeAsync(TICK_MS);
    expect(sendMessage.mock.calls.map(([{ type }]) => type)).toEqual(["call"]);
    if (end === "fails") watcher.close();
    else receiveUpdate({ type: "reply", id: -1, fragment: '{"type":"keepalive"}', isLast: true });
    await vi.advanceTimersByTimeAsync(TICK_MS);
    expect(sendMessage.mock.calls.map(([{ type }]) => type)).toEqual(["call", "read_reply"]);
  },
);

test("one attempt outlasts the handshakes of a slow link, while short ones continue", () => {
  const servers = ["north", "south", "west"].map((name) => ({ name, site: name, url: `https://${name}` }));
  const pool = new ConnectionPool(
    { name: "north", site: "north", url: "https://north" },
    servers,
    {} as ConnectionListener,
  );
  const lifetimes = new Map<Connection, number>();
  for (let elapsedMs = 0; elapsedMs < 18_000; elapsedMs += TICK_MS) {
    vi.advanceTimersByTime(TICK_MS);
    pool.maintainConnections(undefined);
    for (const connection of pool.connections)
      lifetimes.set(connection, (lifetimes.get(connection) ?? 0) + TICK_MS);
  }
  expect([...lifetimes.values()].filter((lifetimeMs) => lifetimeMs > 6000)).toEqual([18_000]);
  expect(lifetimes.size).toBeGreaterThan(5);
});
