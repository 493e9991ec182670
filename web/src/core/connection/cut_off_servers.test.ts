import { expect, test, vi } from "vitest";
import { readClock } from "../base/clock";
import type { Server } from "../protocol/protocol";
import type { ConnectionListener } from "./connection";
import { CutOffServers, selectCutOffServers } from "./cut_off_servers";

vi.mock("../base/clock");
vi.mock("./server_probe", () => ({ sendProbe: () => Promise.resolve("answered") }));
vi.mock("./connection", () => ({
  Connection: class {
    isClosed = false;
    checkLiveness = vi.fn();
    constructor(readonly server: Server) {}
    close() {
      this.isClosed = true;
    }
  },
}));

const SERVERS = Array.from({ length: 8 }, (_, index) => ({ name: `s${index}`, site: "west", url: "" }));

test("more cut-off servers than connections are watched in rotation", async () => {
  const cutOffServers = new CutOffServers({} as ConnectionListener);
  const watchedNames = new Set<string>();
  for (let now = 0; now < 45_000; now += 100) {
    vi.mocked(readClock).mockReturnValue(now);
    cutOffServers.maintainConnections(SERVERS, [], 100);
    await Promise.resolve();
    if (now > 0) expect(cutOffServers.connections).toHaveLength(4);
    for (const { server } of cutOffServers.connections) watchedNames.add(server.name);
  }
  expect(watchedNames.size).toBe(SERVERS.length);
});

test("a sample is used only if no gateway has a complete list of unreachable servers", () => {
  const createGateway = (servers: Server[], isSample: boolean) => ({ unreachable: { servers, isSample } });
  const [sample, completeList] = [SERVERS.slice(0, 4), SERVERS.slice(4, 6)];
  expect(selectCutOffServers([createGateway(sample, true), createGateway([], false)])).toEqual(sample);
  expect(selectCutOffServers([createGateway(sample, true), createGateway(completeList, false)])).toEqual(
    completeList,
  );
});
