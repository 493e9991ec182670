import { expect, onTestFinished, test, vi } from "vitest";
import { Link } from "../link/link";
import { Connection, type ConnectionListener } from "./connection";
import { ConnectionPool } from "./connection_pool";
import { sendProbe } from "./server_probe";

vi.mock("./server_probe");
vi.mock("../link/link");

function createConnection(name: string, delayMs: number): Connection {
  return {
    server: { name, site: name, url: `https://${name}` },
    isAttached: true,
    isResponsive: true,
    isUsable: true,
    joinedGroups: new Set(["north"]),
    unreachable: { servers: [] },
    link: { usesDatagrams: true },
    offset: { estimateDelay: () => delayMs },
    checkLiveness: () => undefined,
  } as unknown as Connection;
}

test("a page leaves a stalling gateway once, between presses, for a standby that uses datagrams and does not stall", () => {
  const [near, far] = [createConnection("near", 35), createConnection("far", 50)];
  const pool = new ConnectionPool(near.server, [], {} as ConnectionListener);
  [pool.connections, pool.primary] = [[near, far], near];
  const selectPrimary = (isPressOpen = false) => {
    pool.maintainConnections({
      awaitsGateway: false,
      usesConnection: () => isPressOpen,
      isStalledAt: () => false,
    });
    return pool.primary?.server.name;
  };
  near.isStalling = far.isStalling = true;
  expect(selectPrimary()).toBe("near");
  far.isStalling = false;
  expect(selectPrimary(true)).toBe("near");
  Object.assign(far.link, { usesDatagrams: false });
  expect(selectPrimary()).toBe("near");
  Object.assign(far.link, { usesDatagrams: true });
  expect(selectPrimary()).toBe("far");
  [near.isStalling, far.isStalling] = [false, true];
  expect(selectPrimary()).toBe("far");
});

test.each([
  ["south", true],
  ["_fallback-west", false],
])("a gateway lacks %s, which the other has joined: it is replaced: %s", (group, isReplaced) => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  const [primary, standby] = [createConnection("near", 35), createConnection("far", 50)];
  const pool = new ConnectionPool(primary.server, [], {} as ConnectionListener);
  const close = (primary.close = vi.fn());
  [pool.connections, pool.primary] = [[primary, standby], primary];
  pool.maintainConnections(undefined);
  standby.joinedGroups.add(group);
  vi.advanceTimersByTime(6000);
  pool.maintainConnections(undefined);
  expect(close.mock.calls.length > 0).toBe(isReplaced);
});

test.each([
  ["are in one site", "north", false, true],
  ["are cut off", "south", true, true],
  ["are connected in two sites", "south", false, false],
])("a page whose gateways %s replaces its standby", async (_, standbySite, isCutOff, isReplaced) => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  vi.mocked(sendProbe).mockResolvedValue("answered");
  const [primary, standby, west] = ["north", "standby", "west"].map((name) => createConnection(name, 35)) as [
    Connection,
    Connection,
    Connection,
  ];
  standby.server.site = standbySite;
  primary.fallback = standby.fallback = { isActive: isCutOff };
  const close = (standby.close = vi.fn());
  const pool = new ConnectionPool(
    primary.server,
    [primary.server, standby.server, west.server],
    {} as ConnectionListener,
  );
  [pool.connections, pool.primary] = [[primary, standby], primary];
  for (let count = 0; count < 10 && pool.connections.length === 2; count++) {
    pool.maintainConnections(undefined);
    await new Promise((resolve) => setTimeout(resolve));
    vi.advanceTimersByTime(1000);
  }
  const added = pool.connections.filter((connection) => connection instanceof Connection);
  expect(added.map(({ server }) => server.name)).toEqual(isReplaced ? ["west"] : []);
  added.forEach((connection) => (connection.isAttached = true));
  pool.maintainConnections(undefined);
  expect(close.mock.calls.length > 0).toBe(isReplaced);
});

test.each([
  [600, 20, "far"],
  [600, 500, "near"],
  [200, 20, "near"],
])(
  "with round trips of %d ms to the primary and %d ms to the standby, %s is the primary",
  (nearMs, farMs, expectedName) => {
    vi.useFakeTimers({ toFake: ["Date", "performance"] });
    onTestFinished(() => void vi.useRealTimers());
    const [near, far] = [createConnection("near", 10), createConnection("far", 10)];
    [near.latestRoundTrip, far.latestRoundTrip] = [nearMs, farMs];
    for (const connection of [near, far])
      Object.assign(connection, {
        latestFrameAt: new Map(),
        activityAt: new Map(),
        floors: new Map(),
        setMode: vi.fn(),
      });
    const pool = new ConnectionPool(near.server, [], {} as ConnectionListener);
    [pool.connections, pool.primary] = [[near, far], near];
    for (let count = 0; count < 20; count++) {
      vi.advanceTimersByTime(100);
      pool.maintainConnections(undefined);
      pool.assignModes("north");
    }
    expect(pool.primary.server.name).toBe(expectedName);
  },
);

test("a page whose gateways both drain dials another at once", () => {
  const [near, far, other] = [
    createConnection("near", 10),
    createConnection("far", 10),
    createConnection("other", 10),
  ];
  const pool = new ConnectionPool(near.server, [other.server], {} as ConnectionListener);
  [pool.connections, pool.primary] = [[near, far], near];
  pool.maintainConnections(undefined);
  for (const connection of [near, far]) Object.assign(connection, { isDraining: true, isLeaving: true });
  pool.maintainConnections(undefined);
  expect(pool.connections.map(({ server }) => server.name)).toEqual(["near", "far", "other"]);
});

test("a page does not dial the draining server that it has left", () => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  const [near, far, other] = [
    createConnection("near", 10),
    createConnection("far", 10),
    createConnection("other", 10),
  ];
  const pool = new ConnectionPool(near.server, [other.server], {} as ConnectionListener);
  [pool.connections, pool.primary] = [[near, far], far];
  pool.maintainConnections(undefined);
  const close = () => Object.assign(near, { isClosed: true });
  Object.assign(near, { isDraining: true, isLeaving: true, mode: "standby", close });
  pool.maintainConnections(undefined);
  vi.advanceTimersByTime(4000);
  pool.maintainConnections(undefined);
  expect(pool.connections.map(({ server }) => server.name)).toEqual(["far", "other"]);
});

test("a user who waits for a connection gets one urgent attempt beside those that a gateway may delay", () => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  vi.mocked(Link).mockClear();
  const servers = ["a", "b", "c", "d"].map((name) => createConnection(name, 35).server);
  const listener = { isUserWaiting: false };
  const pool = new ConnectionPool(createConnection("a", 35).server, servers, listener as ConnectionListener);
  const listUrgencies = () => {
    for (let count = 0; count < 5; count++) {
      vi.advanceTimersByTime(100);
      pool.maintainConnections(undefined);
    }
    return vi.mocked(Link).mock.calls.map(([url]) => url.includes("urgent"));
  };
  const ordinary = listUrgencies();
  expect(new Set(ordinary)).toEqual(new Set([false]));
  listener.isUserWaiting = true;
  expect(listUrgencies().slice(ordinary.length)).toContain(true);
  expect(pool.connections.length).toBeLessThanOrEqual(3);
});

test("a page marks its second attempt, and waits with the next one while its gateway is congested", () => {
  vi.useFakeTimers({ toFake: ["Date", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  vi.mocked(Link).mockClear();
  const servers = ["a", "b", "c", "d"].map((name) => createConnection(name, 35).server);
  const primary = createConnection("a", 35);
  const pool = new ConnectionPool(primary.server, servers, {} as ConnectionListener);
  const listQueries = (durationMs: number) => {
    vi.mocked(Link).mockClear();
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      vi.advanceTimersByTime(100);
      pool.maintainConnections(undefined);
    }
    return vi.mocked(Link).mock.calls.map(([url]) => new URL(url).search);
  };
  expect(listQueries(1500)).toEqual(["", "?second"]);
  primary.isCongested = true;
  [pool.connections, pool.primary] = [[primary], primary];
  expect(listQueries(3000)).toEqual([]);
  primary.isCongested = false;
  expect(listQueries(200)).toEqual(["?spare"]);
});
