import { Megaphone, Mic } from "lucide-preact";
import { useRef, useState } from "preact/hooks";
import { readClock } from "../core/base/clock";
import { Priority, type FloorRequest } from "../core/protocol/protocol";
import type { Session } from "../core/session";
import { Confirmation } from "../ui/Dialog";
import { useReportOutcome } from "../ui/Toast";
import { useSettled } from "../ui/settling";
import { IncidentDialog } from "./IncidentDialog";
import type { ClusterStatus } from "./api_types";
import type { ConsoleContext } from "./context";
import { convertPresence, MemberList } from "./MemberList";
import { usePolling } from "./polling";

const POLL_INTERVAL_MS = 2000;

type DetailsProps = ConsoleContext & { group: string; cluster: ClusterStatus | undefined };

/** The holder, queue and members of the selected group. */
export function GroupDetails(props: DetailsProps) {
  if (props.session.membership.isFallback(props.group)) return <FloorSection {...props} />;
  const isIncident = props.session.membership.isIncident(props.group);
  return (
    <>
      <FloorSection {...props} />
      {isIncident && <IncidentSection {...props} />}
      <MemberSection {...props} />
      {!isIncident && <BroadcastSection {...props} />}
    </>
  );
}

/** Each server reports the handsets that are registered with it, so during an outage some may be missing. */
function isHealthy(cluster: ClusterStatus | undefined): boolean {
  return (
    cluster?.servers?.every((server) => server.is_reachable) === true && !cluster.without_majority?.length
  );
}

function formatPresence(count: number, total: number, isComplete: boolean): string {
  if (isComplete || count === total) return `${count} of ${total}`;
  return count > 0 ? `At least ${count} of ${total}` : `Unknown how many of ${total} are`;
}

function IncidentSection(props: DetailsProps) {
  const { session, api, group, cluster } = props;
  const reportOutcome = useReportOutcome();
  const fetchIncident = async () => {
    const requestedAt = readClock();
    const info = await api.fetchIncident(group);
    const presence =
      info.presence ?? info.not_reached?.map((handset) => ({ handset, state: "unconfirmed" })) ?? [];
    const notReached = presence.filter(({ state }) => state !== "listening");
    return { ...info, notReached: convertPresence(notReached, requestedAt) };
  };
  const incident = usePolling(fetchIncident, POLL_INTERVAL_MS);
  const [isExtending, setExtending] = useState(false);
  const notReached = incident?.notReached ?? [];
  const [isClosing, setClosing] = useState(false);
  const closeIncident = () => api.closeIncident(group).then(() => reportOutcome(`Closed ${group}`));
  return (
    <section class="section" aria-label="Incident">
      <h2>
        {incident
          ? `${formatPresence(incident.reached_count, incident.member_count, !incident.is_presence_partial && isHealthy(cluster))} reached`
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
      {notReached.length > 0 && <MemberList {...props} label="handsets not reached" members={notReached} />}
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

function BroadcastSection({ session, api, group }: DetailsProps) {
  const [target, setTarget] = useState<{ isBroadcast: boolean }>();
  const isBroadcast = session.membership.isBroadcast(group);
  return (
    <section class="section" aria-label="Broadcast">
      <button
        class="button"
        aria-pressed={isBroadcast}
        onClick={() => setTarget({ isBroadcast: !isBroadcast })}
      >
        <Megaphone /> Broadcast group
      </button>
      {target && (
        <Confirmation
          title={`Make ${group} ${target.isBroadcast ? "a broadcast" : "an ordinary"} group?`}
          label="Yes, change it"
          onConfirm={() => api.setBroadcast(group, target.isBroadcast)}
          onClose={() => setTarget(undefined)}
        >
          <p>
            {target.isBroadcast
              ? "Its members will always hear it, whatever they have selected. Any member that may talk in it can then interrupt all the others."
              : "Its members will hear it only if they select or scan it."}
          </p>
        </Confirmation>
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

function MemberSection(props: DetailsProps) {
  const { api, group, cluster } = props;
  const fetchMembers = async () => {
    const requestedAt = readClock();
    const status = await api.fetchGroup(group);
    if (!status.has_majority) return undefined;
    const connected = new Set(status.connected);
    const presence =
      status.presence ??
      status.members?.map(({ name }) => ({
        handset: name,
        state: connected.has(name) ? "connected" : "offline",
      })) ??
      [];
    return {
      members: convertPresence(presence, requestedAt),
      connectedCount: connected.size,
      listeningCount: status.presence?.filter(({ state }) => state === "listening").length,
      isPartial: status.is_presence_partial,
    };
  };
  const answer = usePolling(fetchMembers, POLL_INTERVAL_MS);
  const isComplete = !answer?.isPartial && isHealthy(cluster);
  return (
    <section class="section" aria-label="Members">
      <h2>
        {answer
          ? `${formatPresence(answer.connectedCount, answer.members.length, isComplete)} connected`
          : "Members unknown"}
        {answer?.listeningCount !== undefined && `, ${answer.listeningCount} listening`}
      </h2>
      {answer?.isPartial && <p class="warning">A server did not answer, so more members may be listening.</p>}
      {answer && <MemberList {...props} label="members" members={answer.members} />}
    </section>
  );
}
