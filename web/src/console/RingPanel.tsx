import { formatCount } from "../ui/text";
import type { AdminApi, ClusterStatus, ServerStatus } from "./admin_api";
import { usePolling } from "./polling";
import { describeServerState, getSiteColor, RingDiagram } from "./RingDiagram";

const POLL_INTERVAL_MS = 1500;
const MAX_LISTED_SERVERS = 12;
const MAX_LISTED_GROUPS = 30;

export function RingPanel({ api }: { api: AdminApi }) {
  const cluster = usePolling(api.fetchCluster, POLL_INTERVAL_MS);
  return (
    <section class="section ring-panel" aria-label="Network">
      <div class="section-heading">
        <h2>Network</h2>
      </div>
      {cluster ? (
        <>
          <RingDiagram cluster={cluster} />
          <ul class="sites">
            {cluster.sites.map((site) => (
              <li key={site}>
                <SiteMarker cluster={cluster} site={site} />
                {site}
              </li>
            ))}
          </ul>
          <RangeHealth cluster={cluster} />
          <ServerTable cluster={cluster} />
        </>
      ) : (
        <p class="muted">Waiting for the servers…</p>
      )}
    </section>
  );
}

function SiteMarker({ cluster, site }: { cluster: ClusterStatus; site: string }) {
  return <span class="site-marker" title={site} style={{ color: getSiteColor(cluster, site) }} />;
}

function RangeHealth({ cluster }: { cluster: ClusterStatus }) {
  const groups = cluster.groups_without_majority ?? [];
  const unavailableCount = cluster.without_majority?.length ?? 0;
  return (
    <>
      <ul class="counters">
        <li>
          <strong>{cluster.handoffs?.length ?? 0}</strong> ranges in handoff
        </li>
        <li>
          <strong>{cluster.under_replicated?.length ?? 0}</strong> missing a replica
        </li>
        <li class={unavailableCount > 0 ? "alarm" : undefined}>
          <strong>{unavailableCount}</strong> without a majority
        </li>
      </ul>
      {groups.length > 0 && (
        <p class="error" role="alert">
          {formatCount(groups.length, "group")} without a majority:{" "}
          {groups.slice(0, MAX_LISTED_GROUPS).join(", ")}
          {groups.length > MAX_LISTED_GROUPS && "…"}
        </p>
      )}
    </>
  );
}

/** Lists by name the servers that are not active and, as far as there is room, the busiest. */
function ServerTable({ cluster }: { cluster: ClusterStatus }) {
  const isActive = (server: ServerStatus) => describeServerState(server) === "active";
  const servers = cluster.servers
    .toSorted(
      (a, b) => Number(isActive(a)) - Number(isActive(b)) || b.datagrams_per_second - a.datagrams_per_second,
    )
    .slice(0, MAX_LISTED_SERVERS)
    .sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  return (
    <table class="servers">
      <thead>
        <tr>
          <th>Server</th>
          <th>Ranges</th>
          <th>Subscriptions</th>
          <th>Packets/s</th>
        </tr>
      </thead>
      <tbody>
        {servers.map((server) => (
          <tr key={server.name}>
            <td>
              <SiteMarker cluster={cluster} site={server.site} />
              {server.name} {!isActive(server) && <span class="error">{describeServerState(server)}</span>}
            </td>
            <td>{server.leader_count}</td>
            <td>{server.subscription_count}</td>
            <td>{server.datagrams_per_second}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
