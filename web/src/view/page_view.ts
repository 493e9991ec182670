// What the page says about its connection, its alarms and its latest burst.
import type { BurstOutcome } from "../core/account/account_format";
import { isWithdrawalLate } from "../core/alarm/alarms";
import { readClock } from "../core/base/clock";
import { needsNotice } from "../core/floor/burst_outcomes";
import { PENDING_STATES } from "../core/floor/own_bursts";
import { getAlarmKey, Priority, type Alarm, type Rejection } from "../core/protocol/protocol";
import { REJECTION_TEXTS } from "../core/protocol/rejection";
import type { Session } from "../core/session";
import { formatGroupName } from "./fallback_view";
import { describeReason, formatTime } from "./text";
import { describeContinuation } from "./voice_message_view";

const REJECTION_LABELS: Partial<Record<Rejection, string>> = { revoked: "Revoked", expired: "Expired" };

/** A lost permission ends a hold with the same reason as a dispatcher does. The page learns of it within this time. */
const PERMISSION_DELAY_MS = 2000;

const STORAGE_TEXTS: Record<string, string> = {
  storing: "is being stored",
  stored: "is stored",
  incomplete: "is only partly stored",
  recording_off: "is not stored: this group is not recorded",
  disk_full: "is not stored: the servers have no room",
  storage_failed: "is not stored: the servers' disks have failed",
  upload_refused: "is not stored in full: the servers refused this device's copy",
  discarded: "is not confirmed as stored, and this device had no room to keep it",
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

/** Returns why no server accepts this page, if that is so. */
export function getRejection({ status, rejection, pool }: Session): Rejection | undefined {
  return status === "online" && pool.primary?.isUsable ? undefined : rejection;
}

/** Returns a clause that says why nothing can be sent without a new code, if that is so. */
export function describeLostAccess(session: Session): string | undefined {
  const rejection = getRejection(session);
  return rejection && rejection in REJECTION_LABELS ? `this handset is ${rejection}` : undefined;
}

export function viewConnection(session: Session): ConnectionView {
  const { status, membership } = session;
  const rejection = getRejection(session);
  if (rejection) {
    const action = rejection === "version" || rejection === "clock" ? "reload" : "sign_in";
    return {
      status: "offline",
      label: REJECTION_LABELS[rejection] ?? "Refused",
      problem: REJECTION_TEXTS[rejection],
      action,
    };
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
  if (membership.fallback.state.isActive) return { status: "degraded", label: "Fallback" };
  if (!membership.isConfirmed) {
    if (session.isStarting) return { status: "connecting", label: "Connecting…" };
    const problem = "Some servers are down, so your list of groups may be incomplete or out of date.";
    return { status: "degraded", label: "Limited", problem };
  }
  const isImpaired = (group: string) => session.getFloor(group)?.isAvailable === false;
  if (session.isRecovering || membership.groups.some(isImpaired))
    return { status: "degraded", label: "Limited" };
  return { status, label: session.pool.primary?.server.name ?? "" };
}

/** Returns whether a gateway would report a change of alarm now. Otherwise its state may be outdated. */
function isAlarmReported({ pool }: Session, alarm: Alarm): boolean {
  return pool.connections.some(({ isUsable, alarms }) => isUsable && alarms.has(getAlarmKey(alarm)));
}

export function describeOwnAlarm(session: Session, alarm: Alarm): string {
  if (alarm.state === "acknowledged") {
    const text = `acknowledged by ${session.names.lookUp(alarm.acknowledgedBy ?? "")} at ${formatTime(alarm.acknowledgedAt ?? "")}`;
    if (isWithdrawalLate(alarm))
      return `Alarm ${text}, ${alarm.isWithdrawalStored ? "perhaps " : ""}without your withdrawal. Help may be coming: tell your dispatcher`;
    return alarm.isWithdrawn ? `Alarm withdrawn, and ${text}` : `Alarm ${text}`;
  }
  if (getRejection(session) && !alarm.isWithdrawalStored) {
    const cause = `this handset is ${viewConnection(session).label.toLowerCase()}`;
    if (alarm.isWithdrawn) return `Withdrawal NOT SENT: ${cause}. Tell your dispatcher another way`;
    const result = alarm.state === "not_sent" ? "Alarm NOT SENT" : "Alarm sent, but no answer can reach you";
    return `${result}: ${cause}. Call for help another way`;
  }
  if (alarm.state === "not_sent" && !alarm.isWithdrawn && session.status === "offline")
    return "Alarm NOT SENT yet. Still trying. If you can, call for help another way";
  if (alarm.isWithdrawn)
    return alarm.isWithdrawalStored ? "Alarm withdrawn" : "Withdrawal not sent yet. Still trying…";
  if (alarm.state !== "not_sent" && !isAlarmReported(session, alarm))
    return `Alarm ${alarm.state === "shown" ? "shown on a console" : "sent"}. You get the answer when you are connected`;
  return {
    not_sent: "Alarm NOT SENT yet. Still trying…",
    stored: "Alarm sent. No dispatcher has seen it yet",
    shown: "Alarm shown on a console. Not acknowledged yet",
  }[alarm.state];
}

/** Says why the talk button moved by itself, in terms of the present groups and press. */
export function describeTalkGroupChange({
  account,
  membership,
  transmitter,
  talkGroup,
}: Session): string | undefined {
  if (!account.talkGroupChange || membership.isFallback(talkGroup ?? "")) return undefined;
  const { previousGroup, cause } = account.talkGroupChange;
  const { selected } = membership.selection;
  const isMemberAgain =
    (cause === "incident_ended" || cause === "removed") && membership.groups.includes(previousGroup);
  const causeText = isMemberAgain
    ? `You are in ${previousGroup} again.`
    : {
        incident_opened: "A dispatcher opened an incident.",
        incident_ended: `Incident ${previousGroup} has ended for you.`,
        removed: `You are no longer in ${previousGroup}.`,
        profile: "A dispatcher has set your group.",
        emergency: "Emergencies have their own group.",
        receive_only: `You can only listen in ${previousGroup}.`,
      }[cause];
  if (!selected) return `${causeText} You have no group to talk in.`;
  const { call, emergency, readBack } = membership.talk.claims;
  const claim = call ?? emergency ?? readBack;
  if (claim && claim.group !== selected) {
    const condition = claim === call ? "call" : claim === emergency ? "alarm is acknowledged" : "read-back";
    return `${causeText} After your ${condition}, Talk goes to ${selected}.`;
  }
  return transmitter.isPressInUse && talkGroup && talkGroup !== selected
    ? `${causeText} This press stays in ${formatGroupName(talkGroup)}; the next goes to ${selected}.`
    : `${causeText} Talk now goes to ${selected}.`;
}

/** A missing confirmation does not prove that a frame was lost: a server can fail after it has forwarded it. */
export function describeBurstOutcome(
  { storage, wasDelayed, isTruncated, hasGap }: BurstOutcome,
  lostAccess?: string,
): string {
  const isAbandoned = lostAccess !== undefined && PENDING_STATES.includes(storage);
  const storageText = isAbandoned
    ? "is not confirmed as stored"
    : (STORAGE_TEXTS[storage] ?? "is not stored");
  const advice = lostAccess ?? "say it again";
  const liveText = wasDelayed ? "may not all have gone out live, and " : "";
  if (hasGap) return `Part of your burst is missing: ${advice}. The rest ${liveText}${storageText}`;
  if (isTruncated) return `The end of your burst is missing: ${advice}. The start ${liveText}${storageText}`;
  return `${wasDelayed ? "Your burst may not all have gone out live. It" : "Your burst"} ${storageText}${isAbandoned ? `: ${lostAccess}` : ""}`;
}

/** Explains the reason for which the latest press ended with what else the page knows. */
function describePressFailure(session: Session, reason: string): string {
  const { press } = session.transmitter;
  if (getRejection(session))
    return `${viewConnection(session).label}: this handset can neither talk nor raise an alarm`;
  if (!press) return describeReason(reason);
  const cause = reason === "no_quorum" && session.status !== "online" ? "offline" : reason;
  const continuation = describeContinuation(session, press, cause);
  if (continuation) return continuation;
  if (reason !== "revoked") {
    const hasSpeech = press.frames.length > 0;
    const prefix = press.priority === Priority.emergency && !hasSpeech ? "Alarm only, without speech. " : "";
    if (!hasSpeech && (reason === "lease_expired" || reason === "max_burst"))
      return `${prefix}Connection lost before your turn. Nothing was sent: press again`;
    return prefix + describeReason(cause);
  }
  const { group, frames } = press;
  if (!session.membership.groups.includes(group) || session.reception.getReceiver(group).refusalReason)
    return `Your burst ended: you are no longer in ${group}`;
  if (session.membership.isReceiveOnly(group)) return describeReason("receive_only");
  const isCauseKnown = readClock() - (frames.at(-1)?.capturedAt ?? Infinity) > PERMISSION_DELAY_MS;
  return isCauseKnown && session.isJoined(group) ? "A dispatcher revoked the floor" : describeReason(reason);
}

/** Returns the latest burst of group that the page knows of, received or missed, unless its own came later. */
export function findLastBurst({ reception }: Session, group: string) {
  const { burst, highestToken } = reception.getReceiver(group);
  const missed = reception.catchUp.missedBursts.find((entry) => entry.group === group && !entry.capturedAt);
  if (missed?.talker && highestToken > 0n && BigInt(missed.token) > highestToken) return missed;
  return burst?.talker ? burst : undefined;
}

export function describeLastBurst(session: Session, group: string): string | undefined {
  const burst = findLastBurst(session, group);
  return burst && `Last: ${session.names.lookUp(burst.talker)} at ${formatTime(burst.startedAt)}`;
}

/** Returns the line under an idle floor: a recent refusal, or else the latest burst. talker is the one that it names. */
export function describeLatestActivity(
  session: Session,
  group: string,
): { text: string; isWarning: boolean; talker?: string } {
  const { recentFailure, press } = session.transmitter;
  const ownBurst = session.transmitter.bursts.latest;
  if (recentFailure) {
    const prefix = press && press.group !== group ? `${formatGroupName(press.group)}: ` : "";
    return { text: prefix + describePressFailure(session, recentFailure), isWarning: true };
  }
  const lastHeard = session.membership.isDispatcher ? undefined : session.reception.lastHeard;
  const ownTime = ownBurst?.group === group ? Date.parse(ownBurst.startedAt) : 0;
  const lastBurst = findLastBurst(session, group);
  if (lastHeard && lastHeard.group !== group && lastHeard.burst.talker) {
    const { talker, startedAt } = lastHeard.burst;
    const text = `Last: ${session.names.lookUp(talker)} in ${formatGroupName(lastHeard.group)} at ${formatTime(startedAt)}`;
    if (+startedAt > Math.max(ownTime, +new Date(lastBurst?.startedAt ?? 0)))
      return { text, isWarning: false, talker };
  }
  if (lastBurst)
    return { text: describeLastBurst(session, group) ?? "", isWarning: false, talker: lastBurst.talker };
  if (ownBurst?.group !== group) return { text: "", isWarning: false };
  return {
    text: describeBurstOutcome(ownBurst, describeLostAccess(session)),
    isWarning: needsNotice(ownBurst),
  };
}
