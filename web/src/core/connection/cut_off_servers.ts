import { readClock } from "../base/clock";
import type { Server } from "../protocol/protocol";
import { Connection, type ConnectionListener } from "./connection";
import { sendProbe } from "./server_probe";

/** The directory tracks eight handsets per identity, and the pool has up to four. */
const MAX_CONNECTION_COUNT = 4;
/** A server is still watched while it passes its alarms on, or while the gateway that named it is replaced. */
const WATCH_LIFETIME_MS = 10_000;
/** Further servers that answer get a connection in rotation, since each may be cut off from the others. */
const ROTATION_INTERVAL_MS = 10_000;
const PING_INTERVAL_MS = 4000;
const PROBE_INTERVAL_MS = 1000;
const MAX_DIAL_BACKOFF_MS = 16_000;

interface Watch {
  server: Server;
  namedAt: number;
  nextProbeAt: number;
  hasAnsweredProbe: boolean;
  dialCount: number;
  connection?: Connection;
}

/** A gateway that sends a sample may be cut off itself, so another's complete list takes precedence. */
export function selectCutOffServers(gateways: Pick<Connection, "unreachable">[]): Server[] {
  const lists = gateways.map(({ unreachable }) => unreachable).filter(({ servers }) => servers.length > 0);
  const completeLists = lists.filter(({ isSample }) => !isSample);
  return (completeLists.length > 0 ? completeLists : lists).flatMap(({ servers }) => servers);
}

/** A console's connections to the servers that its gateways do not reach. They carry only alarms. */
export class CutOffServers {
  private readonly watches = new Map<string, Watch>();
  private readonly listener: ConnectionListener;
  private lastDialedAt = 0;

  constructor(page: ConnectionListener) {
    this.listener = {
      isTransmitting: false,
      rejection: undefined,
      get outputState() {
        return page.outputState;
      },
      signDelegation: (request, gatewayUrl) => page.signDelegation(request, gatewayUrl),
      getHello: () => ({
        instance: page.getHello().instance,
        selection: { ignoresIncidents: true, ignoresAssignment: true },
      }),
      listOpenRanges: () => [],
      listGreetings: () => [],
      handleMessage: (connection, message) => {
        if (message.type === "alarms" || message.type === "acknowledgement_refused")
          page.handleMessage(connection, message);
      },
      handleFrame: () => undefined,
    };
  }

  get connections(): Connection[] {
    return [...this.watches.values()].flatMap(({ connection }) =>
      connection && !connection.isClosed ? [connection] : [],
    );
  }

  /** Connects to namedServers, except those with a connection in gateways. */
  maintainConnections(namedServers: Server[], gateways: Connection[], elapsedTime: number): void {
    const now = readClock();
    for (const server of namedServers) {
      const watch = this.watches.get(server.name) ?? {
        nextProbeAt: now,
        hasAnsweredProbe: false,
        dialCount: 0,
      };
      this.watches.set(server.name, Object.assign(watch, { server, namedAt: now }));
    }
    for (const [name, watch] of this.watches) {
      const { connection } = watch;
      if (now - watch.namedAt > WATCH_LIFETIME_MS || gateways.some(({ server }) => server.name === name)) {
        connection?.close();
        this.watches.delete(name);
      } else if (connection && !connection.isClosed) {
        connection.checkLiveness(elapsedTime, PING_INTERVAL_MS);
        if (connection.isAlarmWatchCurrent) watch.dialCount = 0;
      } else if (now >= watch.nextProbeAt) {
        void probeServer(watch);
      } else if (watch.hasAnsweredProbe && this.acquireSlot(now)) {
        this.lastDialedAt = now;
        watch.connection = new Connection(watch.server, this.listener, "");
        watch.hasAnsweredProbe = false;
        watch.nextProbeAt = now + Math.min(PROBE_INTERVAL_MS * 2 ** watch.dialCount++, MAX_DIAL_BACKOFF_MS);
      }
    }
  }

  /** At the limit it closes the oldest connection, whose server becomes the last in order when it is named again. */
  private acquireSlot(now: number): boolean {
    if (this.connections.length < MAX_CONNECTION_COUNT) return true;
    const oldest = [...this.watches.values()].find(({ connection }) => connection && !connection.isClosed);
    if (!oldest || now - this.lastDialedAt < ROTATION_INTERVAL_MS) return false;
    oldest.connection?.close();
    return this.watches.delete(oldest.server.name);
  }
}

/** Most such servers are down, and after many failed WebSockets a browser delays all, even those of a failover. */
async function probeServer(watch: Watch): Promise<void> {
  watch.nextProbeAt = Infinity;
  watch.hasAnsweredProbe = false;
  watch.hasAnsweredProbe = (await sendProbe(watch.server.url)) === "answered";
  watch.nextProbeAt = readClock() + PROBE_INTERVAL_MS;
}
