import { formatCount } from "../view/text";
import type { ClusterStatus, ServerStatus } from "./api_types";

const RING_RADIUS = 104;
const LABEL_RADIUS = 152;
const MAX_LABELED_SERVERS = 16;
const SITE_COLORS = ["#5eb1ff", "#3dd68c", "#bf9bff", "#ff9bd2", "#e9e26b"];

export function getSiteColor(cluster: ClusterStatus, site: string): string | undefined {
  return SITE_COLORS.at((cluster.sites ?? []).indexOf(site) % SITE_COLORS.length);
}

export function describeServerState(server: ServerStatus): string {
  if (!server.is_reachable) return "down";
  return server.is_disk_stalled ? "disk stalled" : server.state;
}

/** Draws the servers in Node-ID order. A halo's area shows load, and each arc is a handoff. */
export function RingDiagram({ cluster }: { cluster: ClusterStatus }) {
  const servers = cluster.servers ?? [];
  const locateServer = (name: string, radius: number) => {
    const angle = (2 * Math.PI * servers.findIndex((server) => server.name === name)) / servers.length;
    return `${radius * Math.sin(angle)} ${-radius * Math.cos(angle)}`;
  };
  const markerRadius = Math.min(10, (2.4 * RING_RADIUS) / servers.length);
  const maxLoad = Math.max(1, ...servers.map((server) => server.datagrams_per_second));
  return (
    <svg class="ring" viewBox="-180 -164 360 328" role="img" aria-label="Ring of servers">
      <circle class="ring-track" r={RING_RADIUS} />
      {listHandoffPairs(cluster).map(([from, to]) => (
        <path
          key={`${from},${to}`}
          class="ring-handoff"
          d={`M${locateServer(from, RING_RADIUS)} Q0 0 ${locateServer(to, RING_RADIUS)}`}
        />
      ))}
      {servers.map((server) => (
        <g
          key={server.name}
          class="ring-server"
          style={{ color: getSiteColor(cluster, server.site) }}
          data-server-state={describeServerState(server)}
        >
          <title>{`${server.name} (${server.site}): ${describeServerState(server)}, ${server.datagrams_per_second} packets/s`}</title>
          <g transform={`translate(${locateServer(server.name, RING_RADIUS)})`}>
            <circle
              class="ring-load"
              r={markerRadius + 13 * Math.sqrt(server.datagrams_per_second / maxLoad)}
            />
            <circle class="ring-marker" r={markerRadius} />
          </g>
          {servers.length <= MAX_LABELED_SERVERS && (
            <text transform={`translate(${locateServer(server.name, LABEL_RADIUS)})`}>{server.name}</text>
          )}
        </g>
      ))}
      <text class="ring-total" y="-8">
        {servers.filter((server) => server.is_reachable).length} / {servers.length}
      </text>
      <text y="18">servers up · {formatCount(cluster.range_count, "range")}</text>
    </svg>
  );
}

/** Returns each distinct (source, destination) pair. A range that only gains a replica is copied from its leader. */
function listHandoffPairs(cluster: ClusterStatus): [string, string][] {
  const pairs = new Map<string, [string, string]>();
  for (const handoff of cluster.handoffs ?? []) {
    handoff.to?.forEach((to, index) => {
      const from = handoff.from?.[index] ?? handoff.leader;
      pairs.set(`${from},${to}`, [from, to]);
    });
  }
  return [...pairs.values()];
}
