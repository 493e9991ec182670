// Each notice is derived from the present state whenever it is rendered, so none can become outdated.
import { ArrowRightLeft, History, Mic, RefreshCw, Siren, WifiOff, Zap } from "lucide-preact";
import { isOpen, isWithdrawalLate, isWithdrawalUnsent } from "../core/alarm/alarms";
import { isCallGroup } from "../core/group/call_groups";
import { getAlarmKey, type Alarm } from "../core/protocol/protocol";
import { replayOldestMissedBurst } from "../core/replay";
import type { Session } from "../core/session";
import { describeFallback, formatGroupName } from "../view/fallback_view";
import {
  describeBurstOutcome,
  describeOwnAlarm,
  describeTalkGroupChange,
  viewConnection,
} from "../view/page_view";
import { formatCount, formatTime } from "../view/text";
import { listCallNotices, listMissedCallNotices } from "./call_notices";
import { isUpdateInstalled } from "./installation";
import type { Notice, NoticeHandlers } from "./notice";
import { listOrderNotices } from "./order_notices";
import { listVoiceMessageNotices } from "./voice_message_notices";

const RELOAD_ACTION = { label: "Reload", run: () => location.reload() };
const SIGN_IN_ACTION = { label: "Enter a code", run: () => void (location.hash = "code=") };

/** Returns the most urgent first. */
export function listNotices(session: Session, handlers: NoticeHandlers): Notice[] {
  const { own } = session.alarms;
  const alarms = own.alarms.toReversed();
  const activeAlarms = own.activeAlarms.toReversed();
  const urgentAlarms = new Set([
    ...activeAlarms.filter(({ state }) => state === "not_sent"),
    ...alarms.filter(isWithdrawalUnsent),
    ...activeAlarms,
    ...alarms.filter(isWithdrawalLate),
  ]);
  const otherAlarms = alarms.filter((alarm) => !urgentAlarms.has(alarm) && !alarm.isWithdrawalDismissed);
  return [
    ...[...urgentAlarms].map((alarm) => buildAlarmNotice(session, alarm, handlers)),
    ...listVoiceMessageNotices(session, handlers),
    buildConnectionNotice(session),
    ...listCallNotices(session, handlers),
    buildFallbackNotice(session),
    buildAlarmWatchNotice(session),
    ...otherAlarms
      .filter((alarm) => !alarm.isWithdrawn)
      .map((alarm) => buildAlarmNotice(session, alarm, handlers)),
    ...session.alarms.board.lateWithdrawals.map((alarm) => buildWithdrawalNotice(session, alarm)),
    ...listOrderNotices(session, handlers),
    buildTalkGroupNotice(session),
    ...buildOutcomeNotices(session),
    ...otherAlarms
      .filter((alarm) => alarm.isWithdrawn)
      .map((alarm) => buildAlarmNotice(session, alarm, handlers)),
    buildIncidentNotice(session),
    ...listMissedCallNotices(session, handlers),
    buildReplayNotice(session) ?? buildMissedNotice(session, handlers),
    buildUpdateNotice(session),
  ]
    .filter((notice) => notice !== undefined)
    .sort((a, b) => rankNotice(b) - rankNotice(a));
}

function rankNotice({ kind, needsAction = false }: Notice): number {
  return kind === "danger" ? 2 : Number(needsAction);
}

function buildAlarmNotice(session: Session, alarm: Alarm, { confirmWithdrawal }: NoticeHandlers): Notice {
  const dismiss = { label: "OK", run: () => session.alarms.own.dismissAlarm(alarm) };
  const openKind = alarm.isWithdrawalStored ? "warning" : "danger";
  const closedKind = isWithdrawalLate(alarm) ? "danger" : "success";
  const openAction = alarm.isWithdrawn
    ? undefined
    : { label: "Withdraw", run: () => confirmWithdrawal(alarm) };
  const isAtRisk = !session.alarms.own.isSaved && (alarm.state === "not_sent" || isWithdrawalUnsent(alarm));
  return {
    id: alarm.id,
    kind: isOpen(alarm) ? openKind : closedKind,
    Icon: Siren,
    text:
      describeOwnAlarm(session, alarm) +
      (isAtRisk ? " (keep this page open: the device cannot save it)" : ""),
    detail: `${describeOrigin(alarm)}, ${alarm.location ? "with your location" : "without a location"}`,
    action: isOpen(alarm) && !alarm.isWithdrawalStored ? openAction : dismiss,
  };
}

function buildWithdrawalNotice({ alarms, names }: Session, alarm: Alarm): Notice {
  return {
    id: `withdrawal ${getAlarmKey(alarm)}`,
    kind: "warning",
    needsAction: true,
    Icon: Siren,
    text: `${names.lookUpBoth(alarm.handset)} has withdrawn the alarm that ${names.lookUp(alarm.acknowledgedBy ?? "")} acknowledged.`,
    detail: describeOrigin(alarm),
    action: { label: "OK", run: () => alarms.board.dismissWithdrawal(alarm) },
  };
}

function describeOrigin({ group, raisedAt }: Alarm): string {
  return `Raised ${group && `in ${formatGroupName(group)} `}at ${formatTime(raisedAt)}`;
}

function buildConnectionNotice(session: Session): Notice | undefined {
  const { status, problem, action } = viewConnection(session);
  if (!problem) return undefined;
  return {
    id: "connection",
    kind: status === "offline" ? "danger" : "warning",
    Icon: WifiOff,
    text: problem,
    action: action && { reload: RELOAD_ACTION, sign_in: SIGN_IN_ACTION }[action],
  };
}

function buildFallbackNotice(session: Session): Notice | undefined {
  const texts = session.status === "online" ? describeFallback(session) : undefined;
  return texts && { id: "fallback", kind: "warning", needsAction: true, Icon: ArrowRightLeft, ...texts };
}

function buildAlarmWatchNotice({ membership, alarms, isStarting }: Session): Notice | undefined {
  if (!membership.isDispatcher || alarms.isBoardCurrent || isStarting) return undefined;
  const text = "Alarms are unknown: this console is not receiving new ones.";
  return { id: "alarm watch", kind: "danger", Icon: Siren, text };
}

function buildTalkGroupNotice(session: Session): Notice | undefined {
  const text = describeTalkGroupChange(session);
  const action = { label: "OK", run: () => session.membership.dismissTalkGroupChange() };
  return text
    ? { id: "talk group", kind: "warning", needsAction: true, Icon: ArrowRightLeft, text, action }
    : undefined;
}

/** Bursts with the same outcome share a notice, since on a slow link every burst has one. */
function buildOutcomeNotices({ outcomes }: Session): Notice[] {
  const unseen = outcomes.unseen.toReversed();
  return [...new Set(unseen.map(describeBurstOutcome))].map((text) => {
    const bursts = unseen.filter((outcome) => describeBurstOutcome(outcome) === text);
    const [latest = ""] = bursts.map(
      ({ group, startedAt }) => `${formatGroupName(group)} at ${formatTime(startedAt)}`,
    );
    return {
      id: text,
      kind: "warning",
      needsAction: bursts.some(({ isTruncated, hasGap }) => isTruncated || hasGap),
      Icon: Mic,
      text,
      detail:
        bursts.length > 1 ? `${latest}, and ${formatCount(bursts.length - 1, "earlier burst")}` : latest,
      action: { label: "OK", run: () => bursts.forEach((outcome) => outcomes.dismissOutcome(outcome)) },
    };
  });
}

function buildIncidentNotice({ account, membership }: Session): Notice | undefined {
  const text = account.groupNotice;
  const action = { label: "OK", run: () => membership.showNotice(undefined) };
  return text ? { id: "incident", kind: "warning", needsAction: true, Icon: Zap, text, action } : undefined;
}

function buildReplayNotice({ speaker }: Session): Notice | undefined {
  const phase = speaker.replay.current?.phase;
  if (!phase || phase === "playing") return undefined;
  const text =
    phase === "loading" ? "Loading the recording…" : "The recording waits while there is live audio.";
  return { id: "replay", kind: "warning", Icon: History, text };
}

function buildMissedNotice(session: Session, { reportOutcome }: NoticeHandlers): Notice | undefined {
  const { catchUp } = session.reception;
  // Missed orders, calls and voice messages have notices of their own.
  if (
    catchUp.missedBursts.every(
      (burst) =>
        (burst.isOrder || burst.capturedAt !== undefined || isCallGroup(burst.group)) && !burst.wasReplayed,
    )
  )
    return undefined;
  const play = { label: "Play oldest", run: () => reportOutcome(replayOldestMissedBurst(session)) };
  return {
    id: "missed",
    kind: "warning",
    Icon: History,
    text: `You missed ${formatCount(catchUp.missedBursts.length, "burst")}.`,
    detail: "History lists them.",
    action: catchUp.findOldestPlayable() && !session.speaker.replay.current ? play : undefined,
  };
}

function buildUpdateNotice(session: Session): Notice | undefined {
  if (!isUpdateInstalled() || viewConnection(session).action) return undefined;
  const text = "A new version of this page is ready.";
  return { id: "update", kind: "warning", Icon: RefreshCw, text, action: RELOAD_ACTION };
}
