import { CallError } from "../core/connection/connection";

/** What the user reads for each enumerated reason. */
const REASON_TEXTS: Record<string, string> = {
  preempted: "Pre-empted by an emergency",
  revoked: "The floor was revoked",
  max_burst: "Talk time limit reached",
  lease_expired: "Connection lost while talking. The microphone is off",
  restored: "An operator restored this group from an earlier state. Press again",
  no_quorum: "No majority of this group's servers is reachable",
  queue_full: "The queue is full",
  receive_only: "You can only listen in this group",
  not_member: "You are not a member of this group",
  no_such_group: "This group does not exist",
  overloaded: "The network is busy. Try again in a moment",
  offline: "Not connected",
  message_too_short: "Too short for a voice message. Nothing was sent: hold and speak",
  device_full: "This device has no room for more speech that is not stored",
  microphone_timeout: "The microphone did not open. Allow it, then press again",
  no_microphone: "Microphone unavailable. Check the browser's permission",
};

export function describeReason(reason: string): string {
  return REASON_TEXTS[reason] ?? `Ended: ${reason}`;
}

export function describeError(error: unknown): string {
  if (error instanceof CallError && error.status === 503) {
    return `Some servers are down, so this did not complete. Try again shortly. (${error.message})`;
  }
  return error instanceof Error ? error.message : String(error);
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

const TIME_FORMAT = new Intl.DateTimeFormat([], { timeStyle: "medium", hourCycle: "h23" });
const DATE_FORMAT = new Intl.DateTimeFormat([], { dateStyle: "medium" });

/** Returns the local time of day, preceded by the date unless that is today. A string is in RFC 3339. */
export function formatTime(time: Date | string): string {
  const date = new Date(time);
  if (!(date.getTime() > 0)) return "an unknown time";
  const isToday = date.toDateString() === new Date().toDateString();
  return `${isToday ? "" : `${DATE_FORMAT.format(date)} `}${TIME_FORMAT.format(date)}`;
}
