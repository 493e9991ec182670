import { isCallGroup } from "../core/group/call_groups";
import type { Session } from "../core/session";
import { describeGroupName } from "../view/call_view";
import { getDisplayedGroup, getTalkGroup, viewGroup } from "../view/group_view";
import { describeLatestActivity } from "../view/page_view";
import { formatCaptureTime } from "../view/voice_message_view";
import { CallButton } from "./CallButton";
import { LevelMeter } from "./LevelMeter";

/** Shows one group: that of the press, the one being heard, the one being replayed, or the selected one. */
export function Display({ session }: { session: Session }) {
  const group = getDisplayedGroup(session);
  const replay = session.speaker.replay.current;
  if (replay?.phase === "playing") {
    return (
      <div class="display" data-state="replay">
        <div class="display-heading">
          <h1>{describeGroupName(session, replay.recording.group)}</h1>
          <span class="badge recording">{replay.recording.capturedAt ? "Voice message" : "Recording"}</span>
        </div>
        <p class="display-floor">{session.names.lookUpTalker(replay.recording)}</p>
        <p class="display-detail muted">Not live. Recorded at {formatCaptureTime(replay.recording)}</p>
        <LevelMeter analyser={session.speaker.analyser} state="replay" />
      </div>
    );
  }
  if (!group) {
    const { isConfirmed, groups } = session.membership;
    const exception = groups.some((name) => session.membership.isBroadcast(name))
      ? " other than a broadcast group"
      : "";
    const text = isConfirmed
      ? `${session.account.name} is not a member of any group${exception}.`
      : "Your groups are not known yet.";
    return (
      <div class="display muted" data-state="unknown">
        {text}
      </div>
    );
  }
  const view = viewGroup(session, group);
  const activity = describeLatestActivity(session, group);
  const showsActivity = view.detail === undefined || session.transmitter.recentFailure !== undefined;
  // The telephone calls only the handset that the display names.
  const holder =
    session.reception.getReceiver(group).activeBurst?.talker ?? session.getFloor(group)?.holder?.handset;
  const isHolderNamed = ["receiving", "emergency", "held"].includes(view.state);
  const namedTalker = isHolderNamed ? holder : showsActivity ? activity.talker : undefined;
  const { isTalking } = session.transmitter;
  const outputAnalyser = session.reception.getReceiver(group).activeBurst && session.speaker.analyser;
  return (
    <div class="display" data-state={view.state}>
      <div class="display-heading">
        <h1>{describeGroupName(session, group)}</h1>
        {isCallGroup(group) ? (
          <span class="badge private">Private</span>
        ) : session.membership.isBroadcast(group) ? (
          <span class="badge broadcast">Broadcast</span>
        ) : (
          group !== getTalkGroup(session) && <span class="badge">Scan</span>
        )}
        {session.membership.isIncident(group) && <span class="badge incident">Incident</span>}
        {session.reception.getReceiver(group).activeBurst?.isOrder && (
          <span class="badge recording">Order</span>
        )}
        {view.state === "emergency" && <span class="badge emergency">Emergency</span>}
      </div>
      <p class="display-floor" role="status">
        {view.text}
      </p>
      <p class={`display-detail ${showsActivity && activity.isWarning ? "error" : "muted"}`} role="status">
        {showsActivity ? activity.text : view.detail}
      </p>
      {!isCallGroup(group) && !session.transmitter.press?.isOpen && (
        <CallButton session={session} handset={namedTalker} />
      )}
      <LevelMeter analyser={isTalking ? session.microphone.analyser : outputAnalyser} state={view.state} />
    </div>
  );
}
