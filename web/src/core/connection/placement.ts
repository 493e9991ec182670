import { readClock } from "../base/clock";
import type { Server, StoredPlacement } from "../protocol/protocol";
import type { Connection } from "./connection";

/** A first load dials a second server only after this long, because the first is about to name better ones. */
const LOCATE_DIAL_DELAY_MS = 1000;
/** After this long without a gateway, the page uses its own server, wherever it should be. */
const PLACEMENT_TIMEOUT_MS = 3000;
/** The handshakes of a move cost the servers what it saves them in several minutes. */
const MIN_MOVE_DELAY_MS = 120_000;
const MOVE_DELAY_SPREAD_MS = 480_000;

export function hasAnswered({ roundTripTime, isClosed }: Connection): boolean {
  return roundTripTime > 0 && !isClosed;
}

function isSameServer(a: Server, b: Server): boolean {
  return a.name === b.name || a.url === b.url;
}

/** The servers that carry the page's group anyway. The page dials them first, but depends on none of them. */
export class Placement {
  /** Lasts from a load without a stored placement until the first placement or hello. */
  private isLocating: boolean;
  /** When a gateway last served the page, or the search for one last advanced. */
  private answeredAt = readClock();
  /** When the page replaces a gateway whose rank is above 0. Undefined if there is none. */
  private moveAt: number | undefined;

  constructor(private stored: StoredPlacement | undefined) {
    this.isLocating = stored === undefined;
  }

  /** That of the origin's site is the first. */
  get servers(): Server[] {
    return this.stored?.servers ?? [];
  }

  get isOverdue(): boolean {
    return readClock() - this.answeredAt > PLACEMENT_TIMEOUT_MS;
  }

  includes(server: Server): boolean {
    return this.servers.some((placed) => isSameServer(placed, server));
  }

  excludes(server: Server): boolean {
    return this.servers.length > 0 && !this.includes(server);
  }

  /** Adopts the servers that sender has named, and returns the state to store. */
  applyServers(servers: Server[], sender: Server, origin: Server): StoredPlacement {
    const site = (sender.url === origin.url ? "" : this.stored?.site) || sender.site;
    const first = servers.find((server) => server.site === site);
    const ordered = first ? [first, ...servers.filter((server) => server !== first)] : servers;
    if (this.isLocating) this.restartTimeout();
    this.isLocating = false;
    // The URL from which the page was loaded is known to be reachable.
    const replaceOrigin = (server: Server) => (server.name === origin.name ? origin : server);
    return (this.stored = { site, servers: ordered.map(replaceOrigin) });
  }

  private restartTimeout(): void {
    this.answeredAt = readClock();
  }

  /** Returns whether a further dial would probably reach a server that the page does not need. */
  isAwaited(connections: Connection[]): boolean {
    const mayAnswer = ({ isHeld, dialedAt }: Connection) =>
      isHeld || readClock() - dialedAt < LOCATE_DIAL_DELAY_MS;
    return this.isLocating && connections.some(mayAnswer);
  }

  /** Sends the hello of each connection that has sent "locate", or closes it, when that is due. */
  settleHeldConnections(connections: Connection[], isUserWaiting: boolean): void {
    const hasGateway = connections.some(hasAnswered);
    if (hasGateway) this.restartTimeout();
    for (const connection of connections.filter(({ isHeld }) => isHeld)) {
      const isChosen = !this.isLocating && !this.excludes(connection.server);
      if (isChosen || (!hasGateway && (this.isOverdue || isUserWaiting))) this.sendHeldHello(connection);
      else if (hasGateway) connection.close();
    }
  }

  sendHeldHello(connection: Connection): void {
    this.isLocating = false;
    connection.sendHeldHello();
  }

  /** Returns whether a connection that has just opened sends "locate". If not, it sends its hello. */
  tryLocate(isPossible: boolean): boolean {
    this.isLocating &&= isPossible;
    if (this.isLocating) this.restartTimeout();
    return this.isLocating;
  }

  /**
   * Returns 0 for the first two servers, 1 for another of the placement, and 2 for any other. A page returns to the
   * first two, so that a site which has failed gets its share again.
   */
  private rankServer(server: Server): number {
    if (this.excludes(server)) return 2;
    return Number(this.servers.findIndex((placed) => isSameServer(placed, server)) >= 2);
  }

  /** Returns the worst of gateways that has a rank above 0, and without which they and addedSites keep a second site. */
  findMisplaced(gateways: Connection[], ...addedSites: string[]): Connection | undefined {
    const countSites = (excluded?: Connection) => {
      const sites = gateways.filter((gateway) => gateway !== excluded).map(({ server }) => server.site);
      return Math.min(new Set([...sites, ...addedSites]).size, 2);
    };
    return gateways
      .filter((gateway) => this.rankServer(gateway.server) > 0 && countSites(gateway) === countSites())
      .sort((a, b) => this.rankServer(a.server) - this.rankServer(b.server))
      .at(-1);
  }

  /** Returns the server that should now replace one of gateways, if mayDial accepts any. */
  selectMoveTarget(gateways: Connection[], mayDial: (server: Server) => boolean): Server | undefined {
    if (!gateways.some(({ server }) => this.rankServer(server) > 0)) return (this.moveAt = undefined);
    if (readClock() < (this.moveAt ?? 0)) return undefined;
    const isTarget = (server: Server) => mayDial(server) && this.findMisplaced(gateways, server.site);
    const target = this.moveAt === undefined ? undefined : this.servers.slice(0, 2).find(isTarget);
    if (!target) this.moveAt = readClock() + MIN_MOVE_DELAY_MS + MOVE_DELAY_SPREAD_MS * Math.random();
    return target;
  }
}
