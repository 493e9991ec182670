import { readClock } from "../base/clock";
import {
  FALLBACK_PREFIX,
  type Call,
  type PageMessage,
  type Server,
  type StoredPlacement,
} from "../protocol/protocol";
import { RejectionError } from "../protocol/rejection";
import { CallError, Connection, type ConnectionListener } from "./connection";
import { CutOffServers, selectCutOffServers } from "./cut_off_servers";
import { hasAnswered, Placement } from "./placement";
import { sendProbe } from "./server_probe";
import { StandbyPolicy } from "./standby";

/** A primary gateway, and a standby that takes over before the frames of a failed one expire. */
const CONNECTION_COUNT = 2;
/** Pings are most of an idle page's cost. */
const IDLE_PING_INTERVAL_MS = 4000;
const STANDBY_PING_INTERVAL_MS = 8000;
/** Applies to a connection that carries a press or a call, or whose audio is late. */
const ACTIVE_PING_INTERVAL_MS = 500;
/** Applies to a connection whose answer a press awaits. */
const URGENT_PING_INTERVAL_MS = 80;
/** A longer interval between ticks means that the page stalled, which must not count against a gateway. */
const MAX_TICK_INTERVAL_MS = 100;
/** A gateway is replaced when it has been detached, or has lacked a group that another receives, for this long. */
const DEGRADED_TIMEOUT_MS = 5000;
const REDIAL_WINDOW_MS = 30_000;
/** Servers that a gateway no longer lists are remembered, because they may return before the others. */
const MAX_KNOWN_SERVERS = 32;
/** The wait before a standby is replaced. At once, the handshakes of many pages would delay their audio. */
const MIN_SPARE_DIAL_DELAY_MS = 500;
const SPARE_DIAL_SPREAD_MS = 3000;
/** The mean time from any attempt to one for a standby while the primary gateway is congested. Each costs a TLS handshake. */
const CONGESTED_SPARE_INTERVAL_MS = 10_000;
/** The mean interval between two searches for a gateway in another site, and the servers that each probes. */
const SITE_SEARCH_INTERVAL_MS = 4000;
const MAX_SEARCHED_SERVERS = 3;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 3000;
/** Applies while a press, an alarm or a console waits for the first gateway. */
const MAX_URGENT_BACKOFF_MS = 250;
/** After this many refused attempts, a server is dialed only when a probe is not refused. */
const MAX_UNPROBED_ATTEMPTS = 3;
/** A WebSocket that lasts longer was not refused, even if it then times out. */
const MAX_REFUSAL_DELAY_MS = 4000;
/** One in this many attempts dials nevertheless, in case a proxy blocks only the probes. */
const UNPROBED_ATTEMPT_INTERVAL = 50;

/** A link must be this much faster in each direction to make a page that has lost its first gateway move again. */
const MIN_DELAY_GAIN_MS = 5;
/** A gateway that stalls counts as this much slower, which exceeds the detour through another site. */
const STALL_PENALTY_MS = 50;
/** Frames begin to expire above this round trip. The page leaves such a gateway for one that is twice as fast. */
const SLOW_ROUND_TRIP_MS = 250;
/** That must hold for this long, in which both are pinged several times. */
const SLOW_PRIMARY_TIMEOUT_MS = 1500;

/** What the pool must know of the latest press. */
export interface PressActivity {
  readonly awaitsGateway: boolean;
  usesConnection(connection: Connection): boolean;
  isStalledAt(connection: Connection): boolean;
}

/** Keeps connections to two gateways, in different sites if possible, and chooses the primary one. */
export class ConnectionPool {
  connections: Connection[] = [];
  /** Carries presses and admin calls. */
  primary: Connection | undefined;
  /** An alarm may be waiting for a console at any time. */
  isConsole = false;
  private readonly lastHealthyAt = new WeakMap<Connection, number>();
  private readonly formerPrimaries = new WeakSet<Connection>();
  private readonly secondAttempts = new WeakSet<Connection>();
  private readonly urgentConnections = new WeakSet<Connection>();
  private hasChangedPrimary = false;
  /** The time for which the primary connection has been slow, and another fast. */
  private slowPrimaryTime = 0;
  private readonly lastDialedAt = new Map<string, number>();
  /** The dials and probes of each URL since its last WebSocket that was not refused. */
  private readonly attemptCounts = new Map<string, number>();
  /** Has not refused a probe, and is dialed next. */
  private probedUrl: string | undefined;
  private readonly standbyPolicy = new StandbyPolicy();
  private readonly cutOffServers: CutOffServers;
  private readonly placement: Placement;
  private lastTickAt = readClock();
  private nextDialAt = 0;
  private nextUrgentDialAt = 0;
  private nextSpareDialAt = 0;
  private nextCongestedDialAt = 0;
  private readonly lastSearchedAt = new Map<string, number>();
  private nextSiteSearchAt = 0;
  /** A gateway may ask the page to return to the same site, so a standby is not replaced again at once. */
  private nextSiteChangeAt = 0;
  private backoff = MIN_BACKOFF_MS;

  constructor(
    private origin: Server,
    private servers: Server[],
    private readonly listener: ConnectionListener,
    storedPlacement?: StoredPlacement,
  ) {
    this.placement = new Placement(storedPlacement);
    this.cutOffServers = new CutOffServers(listener);
  }

  /** All connections that can report alarms to a console. */
  get alarmConnections(): Connection[] {
    return [...this.connections, ...this.cutOffServers.connections];
  }

  /** Detects failures and replaces connections. press is the latest one. */
  maintainConnections(press: PressActivity | undefined): void {
    const carriesPress = (connection: Connection) => press?.usesConnection(connection) ?? false;
    const now = readClock();
    const elapsedTime = Math.min(now - this.lastTickAt, MAX_TICK_INTERVAL_MS);
    this.lastTickAt = now;
    this.placement.settleHeldConnections(this.connections, this.isUserWaiting);
    for (const connection of this.connections) {
      connection.checkLiveness(elapsedTime, this.selectPingInterval(connection, press));
      if (press?.isStalledAt(connection)) connection.stalledUntil = now + DEGRADED_TIMEOUT_MS;
      // The placement still names such a server, which would refuse the replacement after a TLS handshake.
      if (connection.isDraining) this.lastDialedAt.set(connection.server.url, now);
      if (connection.server.url === this.origin.url) this.origin = connection.server;
      // Until its first pong, a connection has its own timeout.
      if (connection.roundTripTime === 0 || this.isHealthy(connection))
        this.lastHealthyAt.set(connection, now);
      const unhealthyTime = now - (this.lastHealthyAt.get(connection) ?? now);
      const isDegraded = unhealthyTime > DEGRADED_TIMEOUT_MS + 4 * connection.offset.estimateDelay();
      if (
        !carriesPress(connection) &&
        (isDegraded || this.isReplaced(connection) || this.isDuplicate(connection))
      )
        connection.close();
      const age = now - (this.lastDialedAt.get(connection.server.url) ?? now);
      if (connection.roundTripTime > 0 || age > MAX_REFUSAL_DELAY_MS)
        this.attemptCounts.delete(connection.server.url);
    }
    this.connections = this.connections.filter((connection) => !connection.isClosed);
    this.slowPrimaryTime = this.isPrimarySlow() ? this.slowPrimaryTime + elapsedTime : 0;
    if (this.primary && this.slowPrimaryTime > SLOW_PRIMARY_TIMEOUT_MS)
      this.primary.stalledUntil = now + DEGRADED_TIMEOUT_MS;
    const mayBeSlow = this.hasChangedPrimary || this.primary?.isStalling;
    if (mayBeSlow && !this.connections.some(carriesPress)) this.preferFasterConnection();
    const unreachableServers = selectCutOffServers(this.connections).filter((server) => this.canDial(server));
    this.cutOffServers.maintainConnections(unreachableServers, this.connections, elapsedTime);
    // A gateway that has gone silent is replaced before it is closed, in case the other one fails too.
    const isAvailable = (connection: Connection) =>
      !connection.isLeaving &&
      !connection.isHeld &&
      !connection.isOverdue &&
      (connection.isResponsive || !connection.isAttached);
    const available = this.connections.filter(isAvailable);
    // A busy gateway delays the attempts that began before the user waited.
    const isPrompt = (connection: Connection) =>
      connection.isUsable || this.urgentConnections.has(connection);
    if (available.length < CONNECTION_COUNT || (this.isUserWaiting && !available.some(isPrompt))) {
      this.dialServer(now);
    } else if (available.every((connection) => connection.isUsable)) {
      this.backoff = MIN_BACKOFF_MS;
      this.nextSpareDialAt = now + MIN_SPARE_DIAL_DELAY_MS + SPARE_DIAL_SPREAD_MS * Math.random();
      const spares = available.filter(
        (connection) => connection !== this.primary && !carriesPress(connection),
      );
      const misplaced = available.some(isCutOff) ? undefined : this.placement.findMisplaced(available);
      if (available.length === CONNECTION_COUNT) {
        if (!available.some(carriesPress)) this.dialPlacedServer(now);
        void this.searchOtherSites(available, now);
      } else if (misplaced) {
        misplaced.isMisplaced = !carriesPress(misplaced);
      } else {
        this.selectSurplusConnection(spares)?.close();
      }
    } else if (this.needsOrigin(now)) {
      this.openConnection(this.origin, false, now);
    }
  }

  private get isUserWaiting(): boolean {
    return this.listener.isUserWaiting ?? false;
  }

  /** Adopts the placement that sender has named, and returns the state to store. */
  applyPlacement(servers: Server[], sender: Connection): StoredPlacement {
    if (sender.server.url === this.origin.url) this.origin = sender.server;
    const reachable = servers.filter((server) => this.canDial(server));
    return this.placement.applyServers(reachable, sender.server, this.origin);
  }

  /** Adds a third gateway if one of the two has been outside the placement for long enough. */
  private dialPlacedServer(now: number): void {
    if (this.connections.length > CONNECTION_COUNT || this.connections.some(isCutOff)) return;
    const mayDial = (candidate: Server) =>
      !this.wasDialedRecently(candidate, now) &&
      !this.connections.some(({ server }) => server.name === candidate.name);
    const target = this.placement.selectMoveTarget(this.connections, mayDial);
    if (target) this.openConnection(target, true, now);
  }

  /** Returns whether the page should not wait any longer for the servers of its stored placement. */
  private needsOrigin(now: number): boolean {
    return (
      this.placement.excludes(this.origin) &&
      (this.placement.isOverdue || this.isUserWaiting) &&
      !this.wasDialedRecently(this.origin, now) &&
      !this.connections.some(hasAnswered) &&
      this.connections.length < 2 * CONNECTION_COUNT
    );
  }

  private wasDialedRecently({ url }: Server, now: number): boolean {
    return now - (this.lastDialedAt.get(url) ?? -Infinity) < REDIAL_WINDOW_MS;
  }

  /** Returns the one of spares that adds the least to the primary connection. */
  private selectSurplusConnection(spares: Connection[]): Connection | undefined {
    return (
      spares.find(isCutOff) ??
      spares.findLast(({ server }) => server.site === this.primary?.server.site) ??
      spares.at(-1)
    );
  }

  /** Adds a third gateway, which then replaces the standby, if gateways are in one site or are all cut off. */
  private async searchOtherSites(gateways: Connection[], now: number): Promise<void> {
    const usedSites = new Set(gateways.map(({ server }) => server.site));
    const areCutOff = gateways.every(isCutOff);
    const mayReplaceStandby = usedSites.size === 1 && now >= this.nextSiteChangeAt;
    const computeNextSearch = () => readClock() + SITE_SEARCH_INTERVAL_MS * (0.5 + Math.random());
    if (!areCutOff && !mayReplaceStandby) this.nextSiteSearchAt = computeNextSearch();
    if (now < this.nextSiteSearchAt) return;
    this.nextSiteSearchAt = Infinity;
    const isUnused = ({ name }: Server) => !this.connections.some(({ server }) => server.name === name);
    const unused = this.servers.filter((server) => isUnused(server) && this.canDial(server));
    const remote = unused.filter(({ site }) => !usedSites.has(site));
    const getSearchTime = ({ url }: Server) => this.lastSearchedAt.get(url) ?? -Infinity;
    const candidates = (remote.length > 0 || !areCutOff ? remote : unused)
      .sort(
        (a, b) => Number(getSearchTime(a) > getSearchTime(b)) - Number(getSearchTime(a) < getSearchTime(b)),
      )
      .slice(0, MAX_SEARCHED_SERVERS);
    const probes = candidates.map(async (server) => {
      this.lastSearchedAt.set(server.url, now);
      if ((await sendProbe(server.url)) !== "answered") throw new Error(`${server.url} has not answered`);
      return server;
    });
    const server = await Promise.any(probes).catch(() => undefined);
    this.nextSiteSearchAt = computeNextSearch();
    if (!server || !isUnused(server) || gateways.some(({ isClosed }) => isClosed)) return;
    this.nextSiteChangeAt = readClock() + REDIAL_WINDOW_MS;
    this.openConnection(server, !areCutOff, readClock());
  }

  /** Chooses the primary connection for group, and tells each gateway whether to send audio. */
  assignModes(group: string): void {
    const previous = this.primary;
    this.choosePrimary(group);
    if (previous && previous !== this.primary) {
      this.formerPrimaries.add(previous);
      this.hasChangedPrimary = true;
    }
    const { primary, connections } = this;
    const wasLate = this.standbyPolicy.isPrimaryLate;
    const standbyMode = this.standbyPolicy.selectStandbyMode(primary, connections, readClock());
    if (this.standbyPolicy.isPrimaryLate && !wasLate && !primary?.isCongested) primary?.sendPing(true);
    for (const connection of connections) {
      if (connection === primary) connection.setMode("primary");
      else if (!connection.isCongested || connection.mode !== "standby") connection.setMode(standbyMode);
    }
  }

  /** Changes the primary connection only if another one serves group strictly better. */
  private choosePrimary(group: string): void {
    if (this.primary?.isClosed) this.primary = undefined;
    for (const connection of this.connections) {
      if (rankConnection(connection, group) > rankConnection(this.primary, group)) this.primary = connection;
    }
    if (!this.isPrimaryCutOff(group)) return;
    const primaryRank = rankConnection(this.primary, group);
    const reachesFloor = (connection: Connection) =>
      connection.floors.get(group)?.isAvailable && rankConnection(connection, group) >= primaryRank;
    this.primary = this.connections.find(reachesFloor) ?? this.primary;
  }

  /**
   * A standby is in another site, so after a failover the replacement of the first gateway may be the faster one.
   * So may the standby itself, while the primary gateway stalls.
   */
  private preferFasterConnection(): void {
    const { primary } = this;
    if (!primary?.isUsable) return;
    const isFaster = (other: Connection) =>
      other.isUsable &&
      !other.isLeaving &&
      !this.formerPrimaries.has(other) &&
      hasAllGroups(other, primary) &&
      (other.link.usesDatagrams || !primary.link.usesDatagrams) &&
      estimateAudioDelay(other) + MIN_DELAY_GAIN_MS < estimateAudioDelay(primary);
    this.primary = this.connections.find(isFaster) ?? primary;
    if (this.primary !== primary) this.formerPrimaries.add(primary);
  }

  /** Returns whether the primary gateway cannot reach the controller of group. Another one may, in a partition. */
  isPrimaryCutOff(group: string): boolean {
    return this.primary?.floors.get(group)?.isAvailable === false;
  }

  /** Adds a gateway's list to the servers that may be dialed, and returns them all. */
  addServers(servers: Server[]): Server[] {
    const unlisted = this.servers.filter((known) => !servers.some(({ name }) => name === known.name));
    return (this.servers = [...servers, ...unlisted].slice(0, MAX_KNOWN_SERVERS));
  }

  /** Tests the connections, and dials without waiting for the backoff that the previous network caused. */
  handleNetworkChange(): void {
    for (const connection of this.connections) {
      if (connection.isOverdue) connection.close();
      else connection.sendPing();
    }
    this.nextDialAt = 0;
    this.backoff = MIN_BACKOFF_MS;
  }

  broadcast(message: PageMessage): void {
    for (const connection of this.connections) connection.send(message);
  }

  /** Returns the connection for a call. A large reply delays what follows it, so a bulk call avoids the primary. */
  findConnection(isBulk: boolean): Connection | undefined {
    const usable = this.connections.filter((connection) => connection.isUsable);
    return usable.find((candidate) => (candidate !== this.primary) === isBulk) ?? usable[0];
  }

  /** Is like findConnection, but throws if there is none. */
  selectConnection(isBulk: boolean): Connection {
    const connection = this.findConnection(isBulk);
    if (connection) return connection;
    const { rejection } = this.listener;
    throw rejection ? new RejectionError(rejection) : new CallError("No server is reachable.");
  }

  async sendCall<Result>(call: Call, isBulk = false): Promise<Result> {
    return (await this.selectConnection(isBulk).sendCall(call)) as Result;
  }

  close(): void {
    this.alarmConnections.forEach((connection) => connection.close());
  }

  /** A page that was loaded over HTTPS may not open an unencrypted WebSocket. */
  private canDial(server: Server): boolean {
    return server.url.startsWith("https:") || this.origin.url.startsWith("http:");
  }

  private selectPingInterval(connection: Connection, press: PressActivity | undefined): number {
    const isPrimary = connection === this.primary;
    if (isPrimary && !connection.isCongested && press?.awaitsGateway) return URGENT_PING_INTERVAL_MS;
    const isLate = isPrimary && this.standbyPolicy.isPrimaryLate;
    if (isLate || this.slowPrimaryTime > 0 || connection.hasPendingCall || press?.usesConnection(connection))
      return ACTIVE_PING_INTERVAL_MS;
    const isStandby = connection.mode === "standby" && this.primary?.isUsable;
    return isStandby ? STANDBY_PING_INTERVAL_MS : IDLE_PING_INTERVAL_MS;
  }

  /** The load of a congested gateway would only move to the other one. */
  private isPrimarySlow(): boolean {
    const { primary } = this;
    if (!primary || primary.isCongested) return false;
    const isFaster = (other: Connection) =>
      other.isUsable && 2 * other.latestRoundTrip < primary.latestRoundTrip;
    return primary.latestRoundTrip > SLOW_ROUND_TRIP_MS && this.connections.some(isFaster);
  }

  private isHealthy(connection: Connection): boolean {
    return connection.isAttached && this.connections.every((other) => hasAllGroups(connection, other));
  }

  /** A server is dialed again while an attempt is overdue, and the first of the two that it answers stays. */
  private isDuplicate(connection: Connection): boolean {
    const first = this.connections.find(
      ({ server, roundTripTime }) => server.url === connection.server.url && roundTripTime > 0,
    );
    return first !== undefined && first !== connection;
  }

  private isReplaced(connection: Connection): boolean {
    const canReplace = (other: Connection) =>
      other.isUsable && !other.isLeaving && hasAllGroups(other, connection);
    return connection.isLeaving && connection.mode === "standby" && this.connections.some(canReplace);
  }

  /** Prefers a server that was not dialed within REDIAL_WINDOW_MS, then one in an unused site, then the placement. */
  private dialServer(now: number): void {
    const isUrgent =
      (this.isUserWaiting || this.isConsole) &&
      !this.listener.rejection &&
      !this.connections.some(hasAnswered);
    const dueAt = isUrgent ? Math.min(this.nextDialAt, this.nextUrgentDialAt) : this.nextDialAt;
    if (now < dueAt || this.connections.length >= 2 * CONNECTION_COUNT) return;
    if (this.placement.isAwaited(this.connections) && !this.isUserWaiting) return;
    const isSpare = this.connections.some(({ isUsable, isDraining }) => isUsable && !isDraining);
    if (isSpare && now < this.nextSpareDialAt) return;
    const isMoving = this.connections.some((connection) => connection.isLeaving);
    if (isSpare && !isMoving && this.primary?.isCongested && now < this.nextCongestedDialAt) return;
    const isUsed = (server: Server, key: keyof Server) =>
      this.connections.some((connection) => connection.server[key] === server[key] && !connection.isOverdue);
    // The replacement of a gateway that asks the page to move may be in the same site.
    const isSiteUsed = ({ site }: Server) =>
      this.connections.some(
        (connection) => connection.server.site === site && !connection.isLeaving && !connection.isHeld,
      );
    const getDialTime = (server: Server) =>
      Math.max(this.lastDialedAt.get(server.url) ?? -Infinity, now - REDIAL_WINDOW_MS);
    const others = isMoving ? [...this.servers, this.origin] : [this.origin, ...this.servers];
    const candidates = [...this.placement.servers, ...others]
      .filter((candidate) => !isUsed(candidate, "name") && !isUsed(candidate, "url"))
      .filter((candidate) => this.canDial(candidate))
      .sort((a, b) => getDialTime(a) - getDialTime(b) || Number(isSiteUsed(a)) - Number(isSiteUsed(b)));
    const probedServer = candidates.find(({ url }) => url === this.probedUrl);
    const server = probedServer ?? candidates[0];
    const held = this.connections.find((connection) => connection.isHeld && !isSiteUsed(connection.server));
    if (held && !(server && this.placement.includes(server) && !this.wasDialedRecently(server, now))) {
      this.placement.sendHeldHello(held);
      return;
    }
    if (!server) return;
    this.probedUrl = undefined;
    this.nextDialAt = now + this.backoff * (0.5 + Math.random());
    this.nextUrgentDialAt = now + MAX_URGENT_BACKOFF_MS;
    this.backoff = Math.min(this.backoff * 1.5, MAX_BACKOFF_MS);
    const attemptCount = (this.attemptCounts.get(server.url) ?? 0) + 1;
    this.attemptCounts.set(server.url, attemptCount);
    if (
      probedServer ||
      attemptCount <= MAX_UNPROBED_ATTEMPTS ||
      attemptCount % UNPROBED_ATTEMPT_INTERVAL === 0
    )
      this.openConnection(server, isSpare, now);
    else void this.probeServer(server.url, now);
  }

  private async probeServer(url: string, now: number): Promise<void> {
    this.lastDialedAt.set(url, now);
    if ((await sendProbe(url)) === "refused") return;
    this.probedUrl = url;
    this.nextDialAt = 0;
  }

  private openConnection(server: Server, isSpare: boolean, now: number): void {
    const stayingCount = this.connections.filter(
      ({ isUsable, isDraining }) => isUsable && !isDraining,
    ).length;
    const isUrgent = this.isUserWaiting && !isSpare;
    const isFirstAttempt = (other: Connection) =>
      !other.isAttached && !other.isHeld && !other.isOverdue && !this.secondAttempts.has(other);
    const isSecond = !isSpare && !isUrgent && this.connections.some(isFirstAttempt);
    const flags = Object.entries({
      urgent: isUrgent,
      second: isSecond,
      spare: isSpare,
      moving: isSpare && stayingCount >= CONNECTION_COUNT,
      placed: this.placement.includes(server) && !this.wasDialedRecently(server, now) && !this.isUserWaiting,
    }).flatMap(([name, isSet]) => (isSet ? name : []));
    const query = flags.length > 0 ? `?${flags.join("&")}` : "";
    const tryLocate = (isOffered: boolean) => this.placement.tryLocate(isOffered && !this.isUserWaiting);
    // One attempt at a time allows for a slow link. The others are short, because TCP backs off in a dead zone.
    const hasLongTimeout = !this.connections.some((other) => other.hasLongTimeout && !other.roundTripTime);
    const connection = new Connection(server, this.listener, query, hasLongTimeout, tryLocate);
    this.lastDialedAt.set(server.url, now);
    this.nextCongestedDialAt = now + CONGESTED_SPARE_INTERVAL_MS * (0.5 + Math.random());
    if (isSecond) this.secondAttempts.add(connection);
    if (isUrgent) this.urgentConnections.add(connection);
    this.connections.push(connection);
    this.lastHealthyAt.set(connection, now);
  }
}

/** Ignores a fallback group, which only a gateway that is cut off joins. */
function hasAllGroups(connection: Connection, other: Connection): boolean {
  return [...other.joinedGroups].every(
    (group) => connection.joinedGroups.has(group) || FALLBACK_PREFIX.test(group),
  );
}

function isCutOff({ fallback }: Partial<Connection>): boolean {
  return fallback?.isActive ?? false;
}

function rankConnection(connection: Connection | undefined, group: string): number {
  if (!connection?.isUsable) return 0;
  const isAvoided = connection.isLeaving || readClock() < connection.stalledUntil;
  return 1 + (connection.joinedGroups.has(group) ? 2 : 0) + (isAvoided ? 0 : 1);
}

function estimateAudioDelay({ offset, isStalling }: Connection): number {
  return offset.estimateDelay() + (isStalling ? STALL_PENALTY_MS : 0);
}
