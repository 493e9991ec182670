import { readClock } from "../base/clock";
import type { Connection } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import type { RecordingInfo } from "../protocol/protocol";

const REFRESH_INTERVAL_MS = 300_000;
const RETRY_INTERVAL_MS = 5000;
/** Keeps the request's URL within the server's limit, whatever the names are. */
const MAX_NAMES_PER_REQUEST = 50;

/** Looks up the display names of the handsets that the page shows. */
export class DisplayNames {
  /** isUncertain says that the latest answer may have omitted the handset because of a cut. */
  private readonly entries = new Map<
    string,
    { displayName?: string; staleAt: number; isUncertain: boolean }
  >();
  private readonly requestedNames = new Set<string>();
  private nextRequestAt = 0;

  constructor(
    private readonly pool: Pick<ConnectionPool, "sendCall"> & { primary?: Pick<Connection, "fallback"> },
  ) {}

  private get isCutOff(): boolean {
    return this.pool.primary?.fallback.isActive ?? false;
  }

  /** Returns the display name of handset, or else its name. An unknown one is requested for a later render. */
  lookUp(handset: string): string {
    const entry = this.entries.get(handset);
    const isStale = !entry || readClock() > entry.staleAt || (entry.isUncertain && !this.isCutOff);
    if (handset !== "" && isStale) this.requestedNames.add(handset);
    return entry?.displayName ?? handset;
  }

  /** Returns both names, where a dispatcher must be able to tell handsets apart. */
  lookUpBoth(handset: string): string {
    return formatBothNames(handset, this.lookUp(handset));
  }

  /** Includes the handset's name, because its display name may have changed since recording. */
  lookUpTalker(recording: RecordingInfo): string {
    return recording.talkerLabel ?? this.lookUpBoth(recording.talker);
  }

  async fetchRequestedNames(): Promise<void> {
    if (this.requestedNames.size === 0 || readClock() < this.nextRequestAt || !this.pool.primary) return;
    const names = [...this.requestedNames].slice(0, MAX_NAMES_PER_REQUEST);
    const path = `/v1/display-names?${new URLSearchParams(names.map((name) => ["name", name])).toString()}`;
    this.nextRequestAt = readClock() + RETRY_INTERVAL_MS;
    const wasCutOff = this.isCutOff;
    const reply = await this.pool
      .sendCall<Record<string, string>>({ type: "call", method: "GET", path })
      .catch(() => undefined);
    if (!reply) return;
    const displayNames = new Map(Object.entries(reply));
    for (const name of names) {
      const isUncertain = !displayNames.has(name) && (wasCutOff || this.isCutOff);
      this.entries.set(name, {
        displayName: isUncertain ? this.entries.get(name)?.displayName : displayNames.get(name),
        isUncertain,
        staleAt: readClock() + REFRESH_INTERVAL_MS,
      });
      this.requestedNames.delete(name);
    }
    this.nextRequestAt = 0;
  }
}

export function formatBothNames(name: string, displayName = name): string {
  return displayName === name ? name : `${displayName} (${name})`;
}
