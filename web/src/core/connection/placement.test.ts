import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { readClock } from "../base/clock";
import type { LinkListener } from "../link/link";
import type { GatewayMessage, PageMessage, Server, StoredPlacement } from "../protocol/protocol";
import type { ConnectionListener } from "./connection";
import { ConnectionPool } from "./connection_pool";

const TICK_MS = 20;
/** The first letter of a name is its site. The page is loaded from a1. */
const describeServer = (name: string): Server => ({ name, site: name.charAt(0), url: `https://${name}` });
const SERVERS = ["a1", "a2", "a3", "b1", "b2", "c1", "c2"].map(describeServer);
const STORED = { site: "a", servers: ["a2", "b2", "c2"].map(describeServer) };

/** "full" refuses a page that can try others, and "released" predates placement. */
let states: Record<string, "silent" | "refusing" | "full" | "released">;
let placement: string[];
let dials: string[];
let hellos: string[];

vi.mock("./server_probe");
vi.mock("../link/link", () => ({
  Link: function (url: string, _context: unknown, listener: LinkListener) {
    const { host: name, searchParams } = new URL(url);
    const state = states[name];
    let isClosed = false;
    const reply = (message: GatewayMessage) =>
      setTimeout(() => isClosed || listener.handleMessage(JSON.stringify(message)), TICK_MS);
    dials.push(name);
    if (state === "refusing" || (state === "full" && searchParams.has("placed")))
      setTimeout(() => listener.handleClose(), TICK_MS);
    else if (state !== "silent")
      reply({ type: "delegation_request", request: "", offersPlacement: state !== "released" });
    const send = (text: string) => {
      const message = JSON.parse(text) as PageMessage;
      if (message.type === "locate")
        reply({ type: "placement", servers: placement.map(describeServer), sender: describeServer(name) });
      if (message.type === "hello" || message.type === "ping")
        reply({ type: "pong", sentAt: message.sentAt, now: readClock() });
      if (message.type !== "hello") return;
      hellos.push(name);
      reply({ type: "event", event: { type: "connected", group: "", token: "0" } });
      reply({ type: "servers", servers: [describeServer(name)] });
    };
    return { advance: vi.fn(), close: () => (isClosed = true), send };
  },
}));

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["Date", "performance", "setTimeout"] });
  [states, placement, dials, hellos] = [{}, ["b2", "a2", "c2"], [], []];
});
afterEach(() => void vi.useRealTimers());

class TestPage implements ConnectionListener {
  readonly pool: ConnectionPool;
  readonly isTransmitting = false;
  readonly rejection = undefined;
  readonly outputState = undefined;
  isUserWaiting = false;

  constructor(public stored?: StoredPlacement) {
    this.pool = new ConnectionPool({ name: "origin", site: "", url: "https://a1" }, SERVERS, this, stored);
  }

  signDelegation = () => Promise.resolve({ certificate: "", authorityKeys: [], signature: "" });
  getHello = () => ({ instance: "1", selection: {} });
  listOpenRanges = () => [];
  listGreetings = () => [];
  handleFrame = () => undefined;
  handleMessage: ConnectionListener["handleMessage"] = (connection, message) => {
    if (message.type === "placement") this.stored = this.pool.applyPlacement(message.servers, connection);
  };

  /** Returns the usable gateways after durationMs, the primary one first. */
  async runTicks(durationMs: number, tickMs = TICK_MS): Promise<string[]> {
    const { pool } = this;
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += tickMs) {
      pool.maintainConnections(undefined);
      pool.assignModes("");
      await vi.advanceTimersByTimeAsync(tickMs);
    }
    const usable = pool.connections.filter(({ isUsable }) => isUsable);
    usable.sort((a, b) => Number(b === pool.primary) - Number(a === pool.primary));
    return usable.map(({ server }) => server.name);
  }
}

test("a first load sends its hellos only to the placement, first in the site of its origin", async () => {
  const page = new TestPage();
  expect(await page.runTicks(1000)).toEqual(["a2", "b2"]);
  expect([dials, hellos]).toEqual([
    ["a1", "a2", "b2"],
    ["a2", "b2"],
  ]);
  expect(page.pool.connections).toHaveLength(2);
  expect(page.stored).toEqual(STORED);
});

test("a later load dials only its placement", async () => {
  expect(await new TestPage(STORED).runTicks(10_000)).toEqual(["a2", "b2"]);
  expect(dials).toEqual(["a2", "b2"]);
});

test.each([
  ["is in the placement", ["b2", "a1", "c2"], undefined, "b2"],
  ["names no placement", [], undefined, "b1"],
  ["is of the previous release", ["b2", "a2", "c2"], "released", "b1"],
] as const)("an origin that %s serves the page at once", async (_, servers, state, standby) => {
  placement = [...servers];
  if (state) states = { a1: state };
  const page = new TestPage();
  expect(await page.runTicks(5000)).toEqual(["a1", standby]);
  expect(dials).toEqual(["a1", standby]);
});

test("a first load whose origin is silent asks another server", async () => {
  [states, placement] = [{ a1: "silent" }, ["b2", "a3", "c2"]];
  expect(await new TestPage().runTicks(2000)).toEqual(["a3"]);
});

test.each([
  ["first", "silent", undefined],
  ["first", "refusing", undefined],
  ["first", "full", undefined],
  ["later", "silent", STORED],
  ["later", "refusing", STORED],
  ["later", "full", STORED],
] as const)(
  "a %s load whose placement is %s uses its origin before it says offline",
  async (_, state, stored) => {
    states = { a2: state, b2: state, c2: state };
    expect((await new TestPage(stored).runTicks(3800))[0]).toBe("a1");
  },
);

test.each([undefined, STORED])("a press or an alarm waits for no silent placement", async (stored) => {
  states = { a2: "silent", b2: "silent", c2: "silent" };
  const page = new TestPage(stored);
  expect(await page.runTicks(500)).toEqual([]);
  page.isUserWaiting = true;
  expect(await page.runTicks(200)).toEqual(["a1"]);
});

test.each([
  ["press", 10_000],
  ["press", 12_000],
  ["console", 11_000],
  ["console", 13_000],
])("a %s does not wait for the backoff of an outage of %i ms", async (kind, outageMs) => {
  states = Object.fromEntries(SERVERS.map(({ name }) => [name, "refusing"]));
  const page = new TestPage(STORED);
  expect(await page.runTicks(outageMs)).toEqual([]);
  [states, page.isUserWaiting, page.pool.isConsole] = [{}, kind === "press", kind === "console"];
  expect(await page.runTicks(400)).not.toEqual([]);
});

test("a page connects although all servers are full", async () => {
  states = Object.fromEntries(SERVERS.map(({ name }) => [name, name.endsWith("2") ? "full" : "refusing"]));
  expect(await new TestPage(STORED).runTicks(10_000)).not.toEqual([]);
});

test("a page replaces a failed gateway within its placement, and returns to it after minutes", async () => {
  const page = new TestPage(STORED);
  await page.runTicks(1000);
  states = { a2: "refusing" };
  page.pool.primary?.close();
  expect((await page.runTicks(8000)).sort()).toEqual(["b2", "c2"]);
  states = {};
  expect((await page.runTicks(100_000, 100)).sort()).toEqual(["b2", "c2"]);
  expect((await page.runTicks(510_000, 100)).sort()).toEqual(["a2", "b2"]);
});

test("a page follows a changed placement after minutes, and always has gateways in two sites", async () => {
  const page = new TestPage(STORED);
  await page.runTicks(1000);
  const [sender] = page.pool.connections;
  if (sender) page.pool.applyPlacement(["c1", "b1", "a3"].map(describeServer), sender);
  expect(await page.runTicks(110_000, 100)).toEqual(["a2", "b2"]);
  for (let second = 0; second < 500; second++) {
    const sites = (await page.runTicks(1000, 100)).map((name) => name.charAt(0));
    expect(new Set(sites).size).toBeGreaterThan(1);
  }
  expect((await page.runTicks(1000)).sort()).toEqual(["a3", "c1"]);
  expect(hellos).toEqual(["a2", "b2", "a3", "c1"]);
});
