// What the page says about its connection, its alarms and its latest burst.
import { Priority, type Alarm, type Rejection } from "../core/protocol";
import type { Session } from "../core/session";
import { describeReason, formatTime } from "./text";

const REJECTION_TEXTS: Record<Rejection, string> = {
  revoked: "This handset's access has ended or has been revoked. Ask your dispatcher for a new code.",
  expired: "This handset's access has expired. Ask your dispatcher for a new code.",
  missing_key: "The browser has erased this handset's key. Ask your dispatcher for a new code.",
  clock: "This device's date is wrong. Correct it in the device's settings.",
  version: "The servers have been updated. Reload this page.",
  other: "The servers do not accept this handset. Ask your dispatcher for a new code.",
};

const STORAGE_TEXTS: Record<string, string> = {
  storing: "is being stored",
  stored: "is stored",
  incomplete: "is only partly stored",
  recording_off: "is not stored: this group is not recorded",
  disk_full: "is not stored: the servers have no room",
  offline: "is not confirmed as stored",
  unknown: "is not confirmed as stored",
};

export interface ConnectionView {
  status: "connecting" | "online" | "degraded" | "offline";
  label: string;
  /** The cause of an outage and the next step. */
  problem?: string;
  action?: "sign_in" | "reload";
}

export function viewConnection(session: Session): ConnectionView {
  const { status, rejection, membership } = session;
  if (status !== "online" && rejection) {
    const action = rejection === "version" || rejection === "clock" ? "reload" : "sign_in";
    return { status: "offline", label: "Refused", problem: REJECTION_TEXTS[rejection], action };
  }
  if (status === "connecting") return { status, label: "Connecting…" };
  if (status === "offline") {
    const cause = navigator.onLine ? "No server is reachable." : "This device has no network.";
    return {
      status,
      label: "Offline",
      problem: `${cause} Check your signal. The page reconnects by itself.`,
    };
  }
  if (!membership.isConfirmed && !session.isStarting) {
    const problem = "Some servers are down, so your list of groups may be incomplete or out of date.";
    return { status: "degraded", label: "Limited", problem };
  }
  const isImpaired = (group: string) => session.getFloor(group)?.isAvailable === false;
  if (membership.groups.some(isImpaired)) return { status: "degraded", label: "Limited" };
  return { status, label: session.pool.primary?.server.name ?? "" };
}

export function describeOwnAlarm(session: Session, alarm: Alarm): string {
  if (alarm.state === "acknowledged") {
    const text = `acknowledged by ${session.names.lookUp(alarm.acknowledgedBy ?? "")} at ${formatTime(alarm.acknowledgedAt ?? "")}`;
    return alarm.isWithdrawn ? `Alarm withdrawn, and ${text}` : `Alarm ${text}`;
  }
  if (alarm.isWithdrawn)
    return alarm.isWithdrawalStored ? "Alarm withdrawn" : "Withdrawal not sent yet. Still trying…";
  return {
    not_sent: "Alarm NOT SENT yet. Still trying…",
    stored: "Alarm sent. No dispatcher has seen it yet",
    shown: "Alarm shown on a console. Not acknowledged yet",
  }[alarm.state];
}

/** Returns the line under an idle floor: a recent refusal, or else the latest burst, own or heard. */
export function describeLatestActivity(
  session: Session,
  group: string,
): { text: string; isWarning: boolean } {
  const { recentFailure, press } = session.transmitter;
  const ownBurst = session.transmitter.bursts.latest;
  if (recentFailure) {
    const prefix = press?.priority === Priority.emergency ? "Alarm only, without speech. " : "";
    return { text: prefix + describeReason(recentFailure), isWarning: true };
  }
  const heard = session.reception.getReceiver(group).burst;
  if (heard?.talker) {
    return {
      text: `Last: ${session.names.lookUp(heard.talker)} at ${formatTime(heard.startedAt)}`,
      isWarning: false,
    };
  }
  if (ownBurst?.press.group !== group) return { text: "", isWarning: false };
  const { storage, wasDelayed } = ownBurst;
  const subject = wasDelayed ? "Your burst did not all go out live. It" : "Your burst";
  const isStorageExpected = ["storing", "stored", "recording_off"].includes(storage);
  return {
    text: `${subject} ${STORAGE_TEXTS[storage] ?? "is not stored"}`,
    isWarning: wasDelayed || !isStorageExpected,
  };
}
