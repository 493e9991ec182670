import { readClock } from "../base/clock";
import type { ConnectionPool } from "../connection/connection_pool";
import type { Floor } from "../protocol/protocol";
import type { Membership } from "./membership";

/** Equals maxWatchedFloors of the gateway. */
const MAX_WATCHED_FLOORS = 256;
/**
 * A gateway reports a floor only after a profile or a join has proved the membership. Each needs a majority,
 * so a floor that stays unreported for this long counts as unavailable.
 */
const REPORT_TIMEOUT_MS = 3000;

/** Asks the gateways for the floors of the groups that the page shows. */
export class FloorWatch {
  /** For each monitored and watched group without a report, since when a usable gateway has owed one. */
  private unreportedSince = new Map<string, number>();

  constructor(
    private readonly pool: ConnectionPool,
    private readonly membership: Membership,
  ) {}

  /** Returns undefined if the floor of group is unknown. */
  getFloor(group: string): Floor | undefined {
    const { primary } = this.pool;
    if (!primary?.isUsable) return undefined;
    const isOverdue = readClock() - (this.unreportedSince.get(group) ?? Infinity) > REPORT_TIMEOUT_MS;
    return primary.floors.get(group) ?? (isOverdue ? { group, isAvailable: false, token: "0" } : undefined);
  }

  /** A console also watches its muted tiles, as far as the limit permits. */
  updateWatches(departedGroups: string[]): void {
    const { groups, isDispatcher } = this.membership;
    const { primary, connections } = this.pool;
    const monitoredGroups = [
      ...groups.filter((group) => this.membership.isMonitored(group)),
      ...this.membership.calls.activeGroups,
    ];
    const watchedGroups = [
      ...new Set([...monitoredGroups, ...departedGroups, ...(isDispatcher ? groups : [])]),
    ].slice(0, MAX_WATCHED_FLOORS);
    const { selected = "" } = this.membership.selection;
    if (groups.includes(selected) && !watchedGroups.includes(selected)) watchedGroups.splice(-1, 1, selected);
    const standbyGroups = this.pool.isPrimaryCutOff(selected) ? [selected] : [];
    for (const connection of connections) {
      connection.watchFloors(connection === primary ? watchedGroups : standbyGroups);
    }
    const unreportedGroups = monitoredGroups.filter(
      (group) => primary?.isUsable && !primary.floors.has(group) && watchedGroups.includes(group),
    );
    this.unreportedSince = new Map(
      unreportedGroups.map((group) => [group, this.unreportedSince.get(group) ?? readClock()]),
    );
  }
}
