import { Play, Square } from "lucide-preact";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { MissedEntry } from "../core/account/account_format";
import { sortByName } from "../core/base/search";
import { FRAME_DURATION_MS, Priority, type RecordingInfo } from "../core/protocol/protocol";
import { getBurstKey } from "../core/recording/catch_up";
import { listRecordings, REFUSAL_TEXTS, type RecordedFrames } from "../core/recording/recordings";
import { replayRecording } from "../core/replay";
import type { Session } from "../core/session";
import { describeGroupName } from "../view/call_view";
import { formatTime } from "../view/text";
import { formatCaptureTime } from "../view/voice_message_view";
import { CallButton } from "./CallButton";
import { SearchList, type PageFetcher } from "./SearchList";
import { useReportOutcome } from "./Toast";
import { useRecordingRevision } from "./recording_revision";

const MISS_REASON_TEXTS: Record<string, string> = {
  offline: "you were offline",
  other_group: "other audio had priority",
  frames_lost: "audio was lost or late",
  sound_off: "the sound was off",
  suspended: "this page was suspended",
};

export const PARTIAL_HISTORY_TEXT = "Some servers did not answer, so recordings may be missing here.";
const LOST_HISTORY_TEXT = "Some recordings may have been lost together with their servers.";

/** The bursts that this handset missed, and the recordings of one group, at first the selected one or its fallback. */
export function History({ session }: { session: Session }) {
  const { catchUp } = session.reception;
  const { groups, formerGroups, talkGroup, calls } = session.membership;
  const [chosenGroup, setChosenGroup] = useState<string>();
  const listedGroup = chosenGroup ?? talkGroup ?? formerGroups[0];
  const revision = useRecordingRevision(session, listedGroup ?? "");
  const getText = ({ group, talker, startedAt }: RecordingInfo) => [
    group,
    talker,
    session.names.lookUp(talker),
    formatTime(startedAt),
  ];
  const fetchPage: PageFetcher<RecordingInfo> = async (_, cursor) => {
    const { recordings, nextToken, isPartial, mayOmitLost } = await listRecordings(
      session.pool,
      listedGroup ?? "",
      cursor || "0",
    );
    return {
      items: recordings,
      nextCursor: nextToken === "0" ? undefined : nextToken,
      warning: isPartial ? PARTIAL_HISTORY_TEXT : mayOmitLost ? LOST_HISTORY_TEXT : undefined,
    };
  };
  return (
    <>
      {catchUp.missedBursts.length > 0 && (
        <section class="section" aria-label="Missed">
          <div class="section-heading">
            <h2>Missed</h2>
            <button class="button" onClick={() => catchUp.dismissBursts(catchUp.missedBursts)}>
              Dismiss all
            </button>
          </div>
          <SearchList
            label="missed bursts"
            source={catchUp.missedBursts}
            getText={getText}
            emptyText=""
            renderItem={(burst) => (
              <RecordingRow
                key={getBurstKey(burst)}
                session={session}
                recording={burst}
                note={describeMiss(burst)}
              />
            )}
          />
        </section>
      )}
      {listedGroup && (
        <section class="section" aria-label="History">
          <label class="history-group">
            <h2>Recordings of</h2>
            <select value={listedGroup} onChange={(event) => setChosenGroup(event.currentTarget.value)}>
              <GroupOptions session={session} label="Your groups" groups={groups} />
              <GroupOptions
                session={session}
                label="Private calls"
                groups={calls.recent.map(({ group }) => group)}
              />
              <GroupOptions
                session={session}
                label="Closed incidents and former groups"
                groups={formerGroups}
              />
            </select>
          </label>
          <SearchList
            key={listedGroup}
            refresh={{ revision, getKey: getBurstKey }}
            label="recordings"
            source={fetchPage}
            getText={getText}
            emptyText="No recordings."
            renderItem={(recording) => (
              <RecordingRow key={recording.token} session={session} recording={recording} />
            )}
          />
        </section>
      )}
    </>
  );
}

function GroupOptions({ session, label, groups }: { session: Session; label: string; groups: string[] }) {
  if (groups.length === 0) return null;
  return (
    <optgroup label={label}>
      {sortByName(groups).map((group) => (
        <option key={group} value={group}>
          {describeGroupName(session, group)}
        </option>
      ))}
    </optgroup>
  );
}

function describeMiss({ playedFrameCount, reason, refusal, capturedAt }: MissedEntry): string {
  if (capturedAt && !refusal) return "Not played yet";
  if (refusal) return `Missed. ${REFUSAL_TEXTS[refusal]}`;
  return `${playedFrameCount > 0 ? "Partly missed" : "Missed"}: ${MISS_REASON_TEXTS[reason] ?? "cause unknown"}`;
}

interface RecordingRowProps {
  session: Session;
  recording: RecordingInfo;
  note?: string;
  /** Replaces the fetch with a member's entitlement. */
  fetchFrames?: () => Promise<RecordedFrames>;
  /** Further buttons. */
  children?: ComponentChildren;
}

export function RecordingRow({
  session,
  recording,

  note,
  fetchFrames,
  children,
}: RecordingRowProps) {
  const reportOutcome = useReportOutcome();
  const { replay } = session.speaker;
  const isPlaying =
    replay.current !== undefined && getBurstKey(replay.current.recording) === getBurstKey(recording);
  const toggleReplay = () =>
    isPlaying ? replay.stop() : reportOutcome(replayRecording(session, recording, fetchFrames?.()));
  const seconds = Math.ceil((recording.frameCount * FRAME_DURATION_MS) / 1000);
  return (
    <div class="row card">
      <div class="row-text">
        <strong>{session.names.lookUpTalker(recording) || "Unknown talker"}</strong>
        <small>
          {describeGroupName(session, recording.group)} · {formatCaptureTime(recording)} · {seconds} s
        </small>
        {recording.capturedAt && <small>Voice message, arrived at {formatTime(recording.startedAt)}</small>}
        {note && <small class="warning">{note}</small>}
      </div>
      {recording.isOrder && <span class="badge">Order</span>}
      {recording.priority === Priority.emergency && <span class="badge emergency">Emergency</span>}
      {!(recording.isComplete && recording.isAvailable) && (
        <span class="badge">{recording.isAvailable ? "Incomplete" : "Not recorded"}</span>
      )}
      {children}
      <CallButton session={session} handset={recording.talker} />
      <button
        class="icon-button"
        title={isPlaying ? "Stop the recording" : "Play the recording"}
        disabled={!recording.isAvailable}
        onClick={toggleReplay}
      >
        {isPlaying ? <Square /> : <Play />}
      </button>
    </div>
  );
}
