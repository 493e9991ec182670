// Each notice is derived from the present state whenever it is rendered, so none can become outdated.
import { ArrowRightLeft, History, Mic, RefreshCw, Siren, WifiOff, Zap } from "lucide-preact";
import type { BurstOutcome } from "../core/account/account_format";
import { isOpen, isWithdrawalLate, isWithdrawalUnsent } from "../core/alarm/alarms";
import { readUptime } from "../core/base/clock";
import { isCallGroup } from "../core/group/call_groups";
import { getAlarmKey, type Alarm } from "../core/protocol/protocol";
import { getBurstKey } from "../core/recording/catch_up";
import { replayOldestMissedBurst, replayOwnSpeech } from "../core/replay";
import type { Session } from "../core/session";
import { describeFallback, formatGroupName } from "../view/fallback_view";
import {
  describeBurstOutcome,
  describeLostAccess,
  describeOwnAlarm,
  describeTalkGroupChange,
  viewConnection,
} from "../view/page_view";
import { formatCount, formatTime } from "../view/text";
import { listCallNotices, listMissedCallNotices } from "./call_notices";
import { isUpdateInstalled } from "./installation";
import type { Notice, NoticeHandlers } from "./notice";
import { listGivenOrderNotices, listOrderNotices } from "./order_notices";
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
  const notices = [
    ...[...urgentAlarms].map((alarm) => buildAlarmNotice(session, alarm, handlers)),
    ...listVoiceMessageNotices(session, handlers),
    buildFullDeviceNotice(session, handlers),
    buildConnectionNotice(session),
    ...listCallNotices(session, handlers),
    buildFallbackNotice(session),
    buildAlarmWatchNotice(session),
    ...otherAlarms.map((alarm) => buildAlarmNotice(session, alarm, handlers)),
    ...session.alarms.board.lateWithdrawals.map((alarm) => buildWithdrawalNotice(session, alarm)),
    ...listOrderNotices(session, handlers),
    buildTalkGroupNotice(session),
    ...listMissedCallNotices(session, handlers),
    ...listGivenOrderNotices(session, handlers),
    buildReplayNotice(session) ?? buildMissedNotice(session, handlers),
    ...buildOutcomeNotices(session, handlers),
    buildIncidentNotice(session),
    buildUpdateNotice(session),
  ].filter((notice) => notice !== undefined);
  return sortNotices(notices);
}

/** By getNewsKey, when each of the present notices was first listed. */
let listingTimes = new Map<string, number>();

function getNewsKey({ id, text, isOwnAlarm }: Notice): string {
  return isOwnAlarm ? `${id} ${text}` : id;
}

/** News of the user's own alarm yields only to a later notice that is a danger or needs action. */
function sortNotices(notices: Notice[]): Notice[] {
  const now = readUptime();
  listingTimes = new Map(notices.map(getNewsKey).map((key) => [key, listingTimes.get(key) ?? now]));
  const getTime = (notice: Notice) => listingTimes.get(getNewsKey(notice)) ?? now;
  const alarmTime = Math.max(...notices.filter(({ isOwnAlarm }) => isOwnAlarm).map(getTime));
  const getRank = (notice: Notice) => {
    const { kind, isOwnAlarm, needsAction } = notice;
    const [isDanger, followsAlarm] = [kind === "danger", getTime(notice) > alarmTime];
    const earlierRanks = [true, kind !== "success", needsAction, isDanger, isOwnAlarm];
    const laterRanks = [followsAlarm && needsAction, followsAlarm && isDanger, isOwnAlarm && isDanger];
    return [...earlierRanks, ...laterRanks].lastIndexOf(true);
  };
  return notices.sort((a, b) => getRank(b) - getRank(a));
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
    isOwnAlarm: true,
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
function buildOutcomeNotices(session: Session, { reportOutcome }: NoticeHandlers): Notice[] {
  const { outcomes, transmitter } = session;
  const byText = new Map<string, BurstOutcome[]>();
  for (const outcome of outcomes.unseen.toReversed()) {
    const text = describeBurstOutcome(outcome, describeLostAccess(session));
    if (!byText.get(text)?.push(outcome)) byText.set(text, [outcome]);
  }
  return [...byText].map(([text, bursts]) => {
    const [latest = ""] = bursts
      .slice(0, 1)
      .map(({ group, startedAt }) => `${formatGroupName(group)} at ${formatTime(startedAt)}`);
    const keys = new Set(bursts.map(getBurstKey));
    const copies = transmitter.bursts.kept.filter(
      (copy) => copy.storage !== "storing" && keys.has(getBurstKey(copy)),
    );
    const refusedCopies = copies.filter(({ refusal }) => refusal !== undefined);
    const dismiss = () => {
      refusedCopies.forEach((copy) => transmitter.bursts.discardBurst(copy));
      outcomes.dismissOutcomes(bursts);
    };
    const play = { label: "Play", run: () => reportOutcome(replayOwnSpeech(session, copies)) };
    return {
      id: text,
      kind: "warning",
      needsAction:
        refusedCopies.length > 0 || bursts.some(({ isTruncated, hasGap }) => isTruncated || hasGap),
      Icon: Mic,
      text,
      detail:
        bursts.length > 1 ? `${latest}, and ${formatCount(bursts.length - 1, "earlier burst")}` : latest,
      action: { label: refusedCopies.length > 0 ? "Discard" : "OK", run: dismiss },
      secondaryAction: copies.length > 0 ? play : undefined,
    };
  });
}

function buildFullDeviceNotice(session: Session, { reportOutcome }: NoticeHandlers): Notice | undefined {
  const { bursts } = session.transmitter;
  const [oldest] = bursts.kept;
  if (!oldest || !bursts.isFull) return undefined;
  return {
    id: "device full",
    kind: "danger",
    Icon: Mic,
    text: `Talk is refused: this device is full with ${formatCount(bursts.kept.length, "burst")} that the servers have not stored.`,
    detail: `The oldest is from ${formatGroupName(oldest.group)} at ${formatTime(oldest.startedAt)}.`,
    action: { label: "Discard oldest", run: () => bursts.discardBurst(oldest) },
    secondaryAction: { label: "Play", run: () => reportOutcome(replayOwnSpeech(session, [oldest])) },
  };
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
  const missedCount = catchUp.missedBursts.filter(
    (burst) =>
      burst.wasReplayed === true ||
      !(burst.isOrder || burst.capturedAt !== undefined || isCallGroup(burst.group)),
  ).length;
  if (missedCount === 0) return undefined;
  const play = { label: "Play oldest", run: () => reportOutcome(replayOldestMissedBurst(session)) };
  return {
    id: "missed",
    kind: "warning",
    Icon: History,
    text: `You missed ${formatCount(missedCount, "burst")}.`,
    detail: "History lists them.",
    action: catchUp.findOldestPlayable() && !session.speaker.replay.current ? play : undefined,
  };
}

function buildUpdateNotice(session: Session): Notice | undefined {
  if (!isUpdateInstalled() || viewConnection(session).action) return undefined;
  const text = "A new version of this page is ready.";
  return { id: "update", kind: "warning", Icon: RefreshCw, text, action: RELOAD_ACTION };
}
