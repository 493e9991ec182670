// What the page says about voice messages.
import type { Press } from "../core/floor/press";
import { MAX_MESSAGE_COUNT, MAX_MESSAGE_FRAMES, type VoiceMessage } from "../core/floor/voice_messages";
import type { RecordingInfo } from "../core/protocol/protocol";
import type { Session } from "../core/session";
import { formatGroupName } from "./fallback_view";
import { describeReason, formatCount, formatTime } from "./text";

const CAUSE_TEXTS: Record<string, string> = {
  overloaded: "The network is busy",
  lease_expired: "Connection lost while talking",
};

const REFUSAL_TEXTS: Record<string, string> = {
  recording_off: "This group is not recorded",
  no_such_group: "The group or incident has ended",
  upload_refused: "The servers refused this device's copy",
  withdrawn: "You withdrew the alarm",
};

/** Returns when the speech of recording was spoken. */
export function formatCaptureTime({ capturedAt, startedAt }: RecordingInfo): string {
  return formatTime(capturedAt ?? startedAt);
}

/** Returns undefined unless press, which ended for reason, continued as a voice message or was denied one. */
export function describeContinuation(
  { transmitter }: Session,
  press: Press,
  reason: string,
): string | undefined {
  const { press: continuedPress, message } = transmitter.recorder;
  if (press !== continuedPress) return undefined;
  const cause = CAUSE_TEXTS[reason] ?? describeReason(reason);
  if (!message) return `${cause}. Nothing is recorded: ${MAX_MESSAGE_COUNT} voice messages are the limit`;
  if (message.payloads.length >= MAX_MESSAGE_FRAMES && message.isTruncated)
    return "A voice message ends after one minute. Press again for the rest";
  return `${cause}. ${message.state === "open" ? "This is sent later" : "That was a voice message"}`;
}

/** messages have the same state and refusal, and are oldest first. lostAccess is from describeLostAccess. */
export function describeOwnMessages(
  messages: [VoiceMessage, ...VoiceMessage[]],
  lostAccess?: string,
): {
  text: string;
  detail: string;
} {
  const [{ state, refusal = "", group, startedAt }] = messages;
  const subject = messages.length > 1 ? formatCount(messages.length, "voice message") : "Voice message";
  const isAtRisk = messages.some(({ savedFrameCount, payloads }) => savedFrameCount < payloads.length);
  const result = {
    open: "",
    waiting: lostAccess
      ? `NOT SENT: ${lostAccess}`
      : `NOT SENT yet. ${isAtRisk ? "Keep this page open" : "Still trying"}`,
    stored: "stored. Your group can play it",
    refused: `NOT SENT. ${REFUSAL_TEXTS[refusal] ?? describeReason(refusal)}`,
  }[state];
  const truncated = messages.findLast(({ isTruncated }) => isTruncated);
  const warning = truncated ? ` Part of the one at ${formatTime(truncated.startedAt)} is missing.` : "";
  const origin = `${formatGroupName(group)} at ${formatTime(startedAt)}${messages.length > 1 ? " and later" : ""}.`;
  return {
    text: `${subject} ${messages.length > 1 ? result.replace(/ it$/, " them") : result}`,
    detail: origin + (truncated && messages.length === 1 ? " Part of it is missing." : warning),
  };
}
