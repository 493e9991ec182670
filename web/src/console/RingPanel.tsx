import { sortByName } from "../core/base/search";
import { SearchList } from "../ui/SearchList";
import { formatCount } from "../view/text";
import type { ClusterStatus, ServerStatus } from "./api_types";
import { describeServerState, getSiteColor, RingDiagram } from "./RingDiagram";

export function RingPanel({ cluster }: { cluster: ClusterStatus | undefined }) {
  return (
    <section class="section ring-panel" aria-label="Network">
      <div class="section-heading">
        <h2>Network</h2>
      </div>
      {cluster ? (
        <>
          {cluster.partial_view && (
            <p class="warning">
              This is only the view of {cluster.reported_by}, which reaches no majority. Servers that it lists
              as down may be running.
            </p>
          )}
          <RingDiagram cluster={cluster} />
          <ul class="sites">
            {cluster.sites?.map((site) => (
              <li key={site}>
                <SiteMarker cluster={cluster} site={site} />
                {site}
              </li>
            ))}
          </ul>
          <RangeHealth cluster={cluster} />
          <ServerList cluster={cluster} />
        </>
      ) : (
        <p class="muted">Unknown: waiting for the servers…</p>
      )}
    </section>
  );
}

function SiteMarker({ cluster, site }: { cluster: ClusterStatus; site: string }) {
  return <span class="site-marker" title={site} style={{ color: getSiteColor(cluster, site) }} />;
}

function RangeHealth({ cluster }: { cluster: ClusterStatus }) {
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
      <UnavailableGroups cluster={cluster} />
      <RangeWaits cluster={cluster} />
      {cluster.fallback_groups?.map(
        ({ site, has_majority }) =>
          !has_majority && (
            <p key={site} class="warning">
              The fallback group of {site} does not answer. If that site is cut off, its crews talk there.
            </p>
          ),
      )}
      {cluster.awaiting_restore && (
        <p class="error">
          Groups and handsets are missing in {formatCount(cluster.awaiting_restore.length, "range")} until an
          operator restores them.
        </p>
      )}
      {cluster.conflicts && (
        <p class="error">A recovery has replaced confirmed changes. An operator must review them.</p>
      )}
    </>
  );
}

/** The reasons differ mostly in their servers, so a few stand for all. */
const MAX_LISTED_WAITS = 3;

function RangeWaits({ cluster }: { cluster: ClusterStatus }) {
  const explanations = [...new Set(cluster.without_majority?.flatMap(({ wait }) => wait?.explanation ?? []))];
  if (explanations.length === 0) return null;
  const omittedCount = explanations.length - MAX_LISTED_WAITS;
  return (
    <section class="section" aria-label="Why ranges wait">
      {explanations.slice(0, MAX_LISTED_WAITS).map((explanation) => (
        <p key={explanation}>{explanation}</p>
      ))}
      {omittedCount > 0 && (
        <p class="muted">
          <code>ringtalk status</code> lists {formatCount(omittedCount, "further reason")}.
        </p>
      )}
      {cluster.recovery_command && (
        <p>
          To resume without those servers, an operator makes sure that they are stopped, and runs{" "}
          <code style={{ overflowWrap: "anywhere" }}>{cluster.recovery_command}</code>
        </p>
      )}
    </section>
  );
}

function UnavailableGroups({ cluster }: { cluster: ClusterStatus }) {
  const groups = cluster.groups_without_majority ?? [];
  const unlistedCount = cluster.unlisted_range_count;
  const isPartial = unlistedCount > 0;
  if (groups.length === 0 && !isPartial) return null;
  return (
    <div class="section" role="alert">
      {groups.length > 0 && (
        <p class="error">
          {isPartial && "At least "}
          {formatCount(groups.length, "group")} without a majority
        </p>
      )}
      {isPartial && (
        <p class="warning">
          In {formatCount(unlistedCount, "range")} no replica answers. Any groups there have no majority, and
          cannot be listed.
        </p>
      )}
      <SearchList
        label="groups without a majority"
        class="chips"
        source={groups}
        getText={String}
        getSortName={String}
        emptyText=""
        noMatchText={isPartial ? "Not listed. It may be one of the groups that cannot be listed." : undefined}
        renderItem={(group) => <span key={group}>{group}</span>}
      />
    </div>
  );
}

/** Lists first the servers that are not active. */
function ServerList({ cluster }: { cluster: ClusterStatus }) {
  const isActive = (server: ServerStatus) => describeServerState(server) === "active";
  const servers = sortByName(cluster.servers ?? [], ({ name }) => name).sort(
    (a, b) => Number(isActive(a)) - Number(isActive(b)),
  );
  const renderItem = (server: ServerStatus) => (
    <div key={server.name}>
      <span>
        <SiteMarker cluster={cluster} site={server.site} />
        {server.name} {!isActive(server) && <span class="error">{describeServerState(server)}</span>}
      </span>
      {server.is_reachable && (
        <small>
          {formatCount(server.leader_count, "range")} ·{" "}
          {formatCount(server.subscription_count, "subscription")} · {server.datagrams_per_second} packets/s
        </small>
      )}
    </div>
  );
  const getText = (server: ServerStatus) => `${server.name} ${server.site} ${describeServerState(server)}`;
  return (
    <SearchList
      label="servers"
      class="servers"
      source={servers}
      getText={getText}
      emptyText=""
      renderItem={renderItem}
    />
  );
}
