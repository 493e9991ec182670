import { Mic } from "lucide-preact";
import { Priority } from "../core/protocol";
import type { FloorRequest, GroupStatus } from "./admin_api";
import type { ConsoleContext } from "./context";
import { usePolling } from "./polling";

const MAX_LISTED_NAMES = 60;
const INCIDENT_POLL_INTERVAL_MS = 2000;

type DetailsProps = ConsoleContext & { group: string };

/** The holder, queue and members of the selected group. */
export function GroupDetails(props: DetailsProps) {
  const status = props.statuses.get(props.group);
  return (
    <>
      {props.session.isIncident(props.group) && <IncidentSection {...props} />}
      {status && <FloorSection {...props} status={status} />}
      {status && <MemberSection status={status} />}
    </>
  );
}

function IncidentSection({ api, group, reportOutcome }: DetailsProps) {
  const incident = usePolling(() => api.fetchIncident(group), INCIDENT_POLL_INTERVAL_MS);
  const notReached = incident?.not_reached ?? [];
  const closeIncident = () => {
    if (!confirm(`Close ${group}? Its members return to their previous groups.`)) return;
    reportOutcome(api.closeIncident(group), `Closed ${group}`);
  };
  return (
    <section class="section" aria-label="Incident">
      <div class="section-heading">
        <h2>{incident ? `${incident.reached_count} of ${incident.member_count} reached` : "Incident"}</h2>
        <button class="button small" onClick={closeIncident}>
          Close incident
        </button>
      </div>
      {notReached.length > 0 && <p class="muted">These join when they connect:</p>}
      {notReached.length > 0 && <NameList names={notReached} connected={new Set()} />}
    </section>
  );
}

function FloorSection({ api, group, status, reportOutcome }: DetailsProps & { status: GroupStatus }) {
  const { holder } = status;
  return (
    <section class="section" aria-label="Floor">
      <h2>Floor and queue</h2>
      {!status.has_majority && <p class="error">No majority of replicas: new requests are refused.</p>}
      {status.has_majority && !holder && <p class="muted">No holder</p>}
      {holder && (
        <div class="row">
          <Mic />
          <RequestLabel request={holder} />
          <button
            class="button small danger"
            onClick={() => reportOutcome(api.revokeHolder(group, status.token), `Revoked ${holder.handset}`)}
          >
            Revoke
          </button>
        </div>
      )}
      {status.queue?.map((request, index) => (
        <div key={index} class="row queued">
          <span class="badge">{index + 1}</span>
          <RequestLabel request={request} />
        </div>
      ))}
    </section>
  );
}

function RequestLabel({ request }: { request: FloorRequest }) {
  return (
    <>
      <strong class="truncate">{request.handset}</strong>
      {request.priority === Priority.high && <span class="badge">High</span>}
      {request.priority === Priority.emergency && <span class="badge emergency">Emergency</span>}
    </>
  );
}

function MemberSection({ status }: { status: GroupStatus }) {
  const connected = new Set(status.connected);
  const names = new Set([...connected, ...(status.members?.map((member) => member.name) ?? [])]);
  return (
    <section class="section" aria-label="Members">
      <h2>
        {connected.size} of {Math.max(names.size, status.member_count)} connected
      </h2>
      <NameList names={[...names]} connected={connected} />
    </section>
  );
}

function NameList({ names, connected }: { names: string[]; connected: Set<string> }) {
  return (
    <ul class="members">
      {names.slice(0, MAX_LISTED_NAMES).map((name) => (
        <li key={name} class={connected.has(name) ? "connected" : undefined}>
          {name}
        </li>
      ))}
      {names.length > MAX_LISTED_NAMES && <li>{names.length - MAX_LISTED_NAMES} more</li>}
    </ul>
  );
}
