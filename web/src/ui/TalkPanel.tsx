import { FRAME_DURATION_MS } from "../core/protocol";
import type { Session } from "../core/session";
import { describeFloor, describeReception, getTalkGroup } from "./floor_view";
import { LevelMeter } from "./LevelMeter";
import { ReplayButton } from "./ReplayButton";
import { EmergencyButton, TalkButton } from "./TalkControls";
import { describeReason, formatTime } from "./text";

/** The display and the controls for the selected group. */
export function TalkPanel({ session }: { session: Session }) {
  const group = getTalkGroup(session);
  if (!group) {
    const text = session.groups
      ? `${session.account.name} is not a member of any group yet.`
      : "Loading groups…";
    return <section class="talk-panel empty">{text}</section>;
  }
  return (
    <section class="talk-panel">
      <Display session={session} group={group} />
      <TalkButton session={session} group={group} />
      <div class="talk-actions">
        <ReplayButton session={session} group={findLastHeardGroup(session, group)} hasLabel />
        <EmergencyButton session={session} />
      </div>
    </section>
  );
}

/** A console shows each group in its own tile. A handset shows whichever group the scan has played last. */
function findLastHeardGroup(session: Session, talkGroup: string): string {
  return session.isDispatcher ? talkGroup : (session.lastHeardGroup ?? talkGroup);
}

function Display({ session, group }: { session: Session; group: string }) {
  const press = session.transmitter.press;
  const heardGroup = findLastHeardGroup(session, group);
  const isReceiving = session.getReceiver(heardGroup).activeBurst !== undefined;
  const floor =
    isReceiving && !press?.isOpen ? describeReception(session, heardGroup) : describeFloor(session, group);
  const isTalking = press?.phase === "holding";
  const outputAnalyser = isReceiving || session.speaker.replay ? session.speaker.analyser : undefined;
  const reason = session.transmitter.recentFailure;
  return (
    <div class="display" data-state={floor.state}>
      <div class="display-heading">
        <h1 class="truncate">{group}</h1>
        {session.isIncident(group) && <span class="badge incident">Incident</span>}
        {floor.state === "emergency" && <span class="badge emergency">Emergency</span>}
      </div>
      <p class="display-floor truncate" role="status">
        {floor.text}
      </p>
      {reason ? (
        <p class="display-detail error" role="alert">
          {describeReason(reason)}
        </p>
      ) : (
        <p class="display-detail muted">
          {isTalking ? "Release to listen" : describeActivity(session, heardGroup, group)}
        </p>
      )}
      <LevelMeter analyser={isTalking ? session.microphone.analyser : outputAnalyser} state={floor.state} />
    </div>
  );
}

function describeActivity(session: Session, heardGroup: string, talkGroup: string): string {
  const { activeBurst, recording } = session.getReceiver(heardGroup);
  const suffix = heardGroup === talkGroup ? "" : ` in ${heardGroup}`;
  if (activeBurst)
    return session.transmitter.press?.isOpen
      ? `${activeBurst.talker} is talking${suffix}`
      : `is talking${suffix}`;
  if (!recording) return "Nothing heard yet";
  const seconds = Math.ceil((recording.packets.length * FRAME_DURATION_MS) / 1000);
  return `Last: ${recording.talker}${suffix} · ${formatTime(recording.startedAt)} · ${seconds} s`;
}
