import { Mic } from "lucide-preact";
import { useRef, useState } from "preact/hooks";
import { sortByName } from "../core/base/search";
import { Priority, type FloorRequest } from "../core/protocol/protocol";
import type { Session } from "../core/session";
import { Confirmation } from "../ui/Dialog";
import { SearchList } from "../ui/SearchList";
import { useReportOutcome } from "../ui/Toast";
import { useSettled } from "../ui/settling";
import { IncidentDialog } from "./IncidentDialog";
import type { ClusterStatus } from "./api_types";
import type { ConsoleContext } from "./context";
import { usePolling } from "./polling";

const POLL_INTERVAL_MS = 2000;

type DetailsProps = ConsoleContext & { group: string; cluster: ClusterStatus | undefined };

/** The holder, queue and members of the selected group. */
export function GroupDetails(props: DetailsProps) {
  return (
    <>
      <FloorSection {...props} />
      {props.session.membership.isIncident(props.group) && <IncidentSection {...props} />}
      <MemberSection {...props} />
    </>
  );
}

/** Each server reports the handsets that are registered with it, so during an outage some may be missing. */
function formatPresence(count: number, total: number, cluster: ClusterStatus | undefined): string {
  const isComplete =
    count === total ||
    (cluster?.servers?.every((server) => server.is_reachable) && !cluster.without_majority?.length);
  if (isComplete) return `${count} of ${total}`;
  return count > 0 ? `At least ${count} of ${total}` : `Unknown how many of ${total} are`;
}

function IncidentSection({ session, api, group, cluster }: DetailsProps) {
  const reportOutcome = useReportOutcome();
  const fetchIncident = async () => {
    const info = await api.fetchIncident(group);
    return { ...info, not_reached: sortByName(info.not_reached ?? []) };
  };
  const incident = usePolling(fetchIncident, POLL_INTERVAL_MS);
  const [isExtending, setExtending] = useState(false);
  const notReached = incident?.not_reached ?? [];
  const [isClosing, setClosing] = useState(false);
  const closeIncident = () => api.closeIncident(group).then(() => reportOutcome(`Closed ${group}`));
  return (
    <section class="section" aria-label="Incident">
      <h2>
        {incident
          ? `${formatPresence(incident.reached_count, incident.member_count, cluster)} reached`
          : "Reach unknown"}
      </h2>
      <div class="button-row">
        <button class="button" onClick={() => setExtending(true)}>
          Add crews
        </button>
        <button class="button" onClick={() => setClosing(true)}>
          Close incident
        </button>
      </div>
      {notReached.length > 0 && <p class="muted">Not confirmed as able to hear it:</p>}
      {notReached.length > 0 && (
        <HandsetList session={session} label="handsets not reached" names={notReached} />
      )}
      {isClosing && (
        <Confirmation
          title={`Close ${group}?`}
          label="Yes, close"
          onConfirm={closeIncident}
          onClose={() => setClosing(false)}
        >
          <p>Its members return to their previous groups.</p>
        </Confirmation>
      )}
      {isExtending && (
        <IncidentDialog session={session} api={api} incident={group} onClose={() => setExtending(false)} />
      )}
    </section>
  );
}

function FloorSection({ session, api, group }: DetailsProps) {
  const reportOutcome = useReportOutcome();
  const floor = session.getFloor(group);
  const holder = floor?.holder;
  const revokeButton = useRef<HTMLButtonElement>(null);
  const isSettled = useSettled(`${group} ${floor?.token ?? ""}`, revokeButton);
  const [revokedToken, setRevokedToken] = useState<string>();
  const revokeHolder = async (token: string) => {
    setRevokedToken(token);
    const result = await api.revokeHolder(group, token).catch((error: unknown) => {
      setRevokedToken(undefined);
      throw error;
    });
    return result.holder
      ? `Took the floor from ${session.names.lookUpBoth(result.holder)}`
      : "That hold had already ended.";
  };
  return (
    <section class="section" aria-label="Floor">
      <h2>Floor and queue</h2>
      {!floor && <p class="muted">Unknown</p>}
      {floor?.isAvailable === false && (
        <p class="error">No majority of replicas: new requests are refused.</p>
      )}
      {floor?.isAvailable && !holder && <p class="muted">No holder</p>}
      {holder && (
        <div class="row">
          <Mic />
          <RequestLabel session={session} request={holder} />
          <button
            ref={revokeButton}
            class="button danger"
            disabled={!isSettled || floor.token === revokedToken}
            onClick={() => reportOutcome(revokeHolder(floor.token))}
          >
            Revoke
          </button>
        </div>
      )}
      {floor?.queue?.map((request, index) => (
        <div key={index} class="row">
          <span class="badge">{index + 1}</span>
          <RequestLabel session={session} request={request} />
        </div>
      ))}
    </section>
  );
}

function RequestLabel({ session, request }: { session: Session; request: FloorRequest }) {
  return (
    <>
      <strong class="row-text">{session.names.lookUpBoth(request.handset)}</strong>
      {request.priority === Priority.high && <span class="badge">High</span>}
      {request.priority === Priority.emergency && <span class="badge emergency">Emergency</span>}
    </>
  );
}

function MemberSection({ session, api, group, cluster }: DetailsProps) {
  const fetchMembers = async () => {
    const status = await api.fetchGroup(group);
    if (!status.has_majority) return undefined;
    const connected = new Set(status.connected);
    return {
      connected,
      names: sortByName(
        new Set([...connected, ...(status.members?.map((member) => member.name) ?? [])]),
      ).sort((a, b) => Number(connected.has(b)) - Number(connected.has(a))),
    };
  };
  const members = usePolling(fetchMembers, POLL_INTERVAL_MS);
  return (
    <section class="section" aria-label="Members">
      <h2>
        {members
          ? `${formatPresence(members.connected.size, members.names.length, cluster)} connected`
          : "Members unknown"}
      </h2>
      {members && <HandsetList session={session} label="members" {...members} />}
    </section>
  );
}

function HandsetList(props: { session: Session; label: string; names: string[]; connected?: Set<string> }) {
  const { names } = props.session;
  return (
    <SearchList
      label={props.label}
      class="chips"
      source={props.names}
      getText={(name) => [name, names.lookUp(name)]}
      emptyText="No members."
      renderItem={(name) => (
        <span key={name} class={props.connected?.has(name) ? "connected" : undefined}>
          {names.lookUpBoth(name)}
        </span>
      )}
    />
  );
}
