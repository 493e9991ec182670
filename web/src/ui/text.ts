/** What the user reads for each enumerated reason. */
const REASON_TEXTS: Record<string, string> = {
  preempted: "Pre-empted by an emergency",
  revoked: "A dispatcher revoked the floor",
  max_burst: "Talk time limit reached",
  lease_expired: "Connection lost while talking",
  no_quorum: "No majority of this group's servers is reachable",
  queue_full: "The queue is full",
  receive_only: "You can only listen in this group",
  not_member: "You are not a member of this group",
  no_such_group: "This group does not exist",
  overloaded: "The network is overloaded. Try again",
  offline: "Not connected",
  no_microphone: "Microphone unavailable. Check the browser's permission",
};

export function describeReason(reason: string): string {
  return REASON_TEXTS[reason] ?? `Ended: ${reason}`;
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatTime(time: Date): string {
  return time.toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
}
