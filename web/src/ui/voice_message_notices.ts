import { Voicemail } from "lucide-preact";
import type { VoiceMessage } from "../core/floor/voice_messages";
import { Priority } from "../core/protocol/protocol";
import { replayOwnSpeech, replayRecording } from "../core/replay";
import type { Session } from "../core/session";
import { formatGroupName } from "../view/fallback_view";
import { describeLostAccess } from "../view/page_view";
import { describeOwnMessages, formatCaptureTime } from "../view/voice_message_view";
import type { Notice, NoticeHandlers } from "./notice";

/** Returns a notice for the received voice messages, and one for each state of the page's own. */
export function listVoiceMessageNotices(session: Session, handlers: NoticeHandlers): (Notice | undefined)[] {
  const { messages } = session.transmitter.recorder;
  const byOutcome = new Map<string, [VoiceMessage, ...VoiceMessage[]]>();
  for (const message of messages.all.filter(({ state }) => state !== "open")) {
    const key = `voice messages ${message.state} ${message.refusal ?? ""}`;
    if (!byOutcome.get(key)?.push(message)) byOutcome.set(key, [message]);
  }
  const ownNotices = [...byOutcome].map(([id, alike]): Notice => {
    const { state, refusal } = alike[0];
    const run = () => alike.forEach((message) => messages.dismissMessage(message));
    const lostAccess = describeLostAccess(session);
    const isFinal = state !== "waiting" || lostAccess !== undefined;
    const play = { label: "Play", run: () => handlers.reportOutcome(replayOwnSpeech(session, alike)) };
    return {
      id,
      kind: state === "stored" ? "success" : refusal === "withdrawn" ? "warning" : "danger",
      needsAction: alike.some(({ isTruncated }) => isTruncated),
      Icon: Voicemail,
      ...describeOwnMessages(alike, lostAccess),
      action: isFinal ? { label: state === "stored" ? "OK" : "Discard", run } : undefined,
      secondaryAction: state === "stored" ? undefined : play,
    };
  });
  return [...ownNotices, buildReceivedNotice(session, handlers)];
}

/** Offers the oldest emergency, or else the oldest message. */
function buildReceivedNotice(session: Session, { reportOutcome }: NoticeHandlers): Notice | undefined {
  const { catchUp } = session.reception;
  const unheard = catchUp.missedBursts.filter(({ capturedAt, wasReplayed }) => capturedAt && !wasReplayed);
  const next = unheard.findLast(({ priority }) => priority === Priority.emergency) ?? unheard.at(-1);
  if (!next) return undefined;
  const isEmergency = next.priority === Priority.emergency;
  const play = { label: "Play", run: () => reportOutcome(replayRecording(session, next)) };
  const dismiss = { label: "OK", run: () => catchUp.dismissBursts([next]) };
  const origin = `${formatGroupName(next.group)}, spoken at ${formatCaptureTime(next)}.`;
  const others = unheard.length > 1 ? ` ${unheard.length - 1} more.` : "";
  return {
    id: "received voice messages",
    kind: isEmergency ? "danger" : "warning",
    needsAction: true,
    Icon: Voicemail,
    text: `${isEmergency ? "Emergency voice" : "Voice"} message from ${session.names.lookUp(next.talker)}`,
    detail: origin + (next.refusal ? " It cannot be played." : "") + others,
    action: session.speaker.replay.current ? undefined : next.refusal ? dismiss : play,
  };
}
