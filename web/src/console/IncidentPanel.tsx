import { SearchList } from "../ui/SearchList";
import { useReportOutcome } from "../ui/Toast";
import { formatCount, formatTime } from "../view/text";
import type { GroupInfo } from "./api_types";
import type { ConsoleContext } from "./context";
import { usePolling } from "./polling";

/** Each poll reads every range. */
const POLL_INTERVAL_MS = 30_000;

/** The open incidents of the overlay, whoever opened them. */
export function IncidentPanel(context: ConsoleContext) {
  const { membership, status } = context.session;
  const ownIncidents = membership.groups.filter((group) => membership.isIncident(group));
  return (
    <section class="section" aria-label="Incidents">
      <IncidentList key={JSON.stringify([status, ownIncidents])} {...context} />
    </section>
  );
}

function IncidentList(context: ConsoleContext) {
  const fetchListing = async () => ({ listedAt: new Date(), ...(await context.api.listIncidents()) });
  const listing = usePolling(fetchListing, POLL_INTERVAL_MS);
  if (!listing) return <p class="muted">Waiting for the servers…</p>;
  const isPartial = listing.unanswered_range_count > 0;
  return (
    <>
      <p class="muted">
        As of {formatTime(listing.listedAt)}. This list updates every {POLL_INTERVAL_MS / 1000} s.
      </p>
      {isPartial && <p class="warning">Some servers did not answer, so incidents may be missing here.</p>}
      <SearchList
        label="incidents"
        source={listing.incidents ?? []}
        getSortName={({ name }) => name}
        getText={({ name, created_by }) => [name, created_by]}
        emptyText={isPartial ? "" : "No incident is open."}
        renderItem={(incident) => <IncidentRow key={incident.name} {...context} incident={incident} />}
      />
    </>
  );
}

function IncidentRow({ session, api, incident }: ConsoleContext & { incident: GroupInfo }) {
  const reportOutcome = useReportOutcome();
  const { name, created_by, created_at, member_count } = incident;
  const isMember = session.membership.groups.includes(name);
  const label = isMember ? "Select" : "Join";
  const selectIncident = async () => {
    const selectGroup = session.beginSelection();
    if (!isMember) await api.extendIncident({ name, groups: [], tags: [], handsets: [session.account.name] });
    selectGroup(name);
  };
  return (
    <div class="row card" aria-current={name === session.membership.selection.selected}>
      <div class="row-text">
        <strong>{name}</strong>
        <small>
          Opened by {session.names.lookUpBoth(created_by)} at {formatTime(created_at)} ·{" "}
          {formatCount(member_count, "member")}
        </small>
      </div>
      <button class="button" aria-label={`${label} ${name}`} onClick={() => reportOutcome(selectIncident())}>
        {label}
      </button>
    </div>
  );
}
