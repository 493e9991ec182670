import { Phone, PhoneIncoming, PhoneMissed } from "lucide-preact";
import { isCallGroup } from "../core/group/call_groups";
import { replayRecording } from "../core/replay";
import type { Session } from "../core/session";
import { describeCallAttempt, describeCurrentCall } from "../view/call_view";
import { formatCount, formatTime } from "../view/text";
import type { Notice, NoticeAction, NoticeHandlers } from "./notice";

/** Returns the call that Talk goes to, and then those that wait for an answer. */
export function listCallNotices(session: Session, { reportOutcome }: NoticeHandlers): Notice[] {
  const { names } = session;
  const { current, unanswered } = session.membership.calls;
  const texts = describeCallAttempt(session) ?? (current && describeCurrentCall(session, current));
  const common = { kind: "call", needsAction: true } as const;
  return [
    ...(texts ? [{ id: "call", ...common, Icon: Phone, ...texts, action: selectCallAction(session) }] : []),
    ...unanswered.map(({ group, peer }) => ({
      id: `call ${group}`,
      ...common,
      Icon: PhoneIncoming,
      text: `Private call from ${names.lookUp(peer)}`,
      action: { label: "Answer", run: () => reportOutcome(session.startCall(peer)) },
    })),
  ];
}

function listNoAnswerNotices(session: Session, { reportOutcome }: NoticeHandlers): Notice[] {
  const { calls } = session.membership;
  if (!calls.withoutAnswer) return [];
  const { peer } = calls.withoutAnswer;
  return [
    {
      id: "no answer",
      kind: "warning",
      Icon: PhoneMissed,
      text: `${session.names.lookUp(peer)} has not answered your call`,
      action: { label: "OK", run: () => (calls.withoutAnswer = undefined) },
      secondaryAction: { label: "Call again", run: () => reportOutcome(session.startCall(peer)) },
    },
  ];
}

/** Ending a call ends the press too, so it is not offered during a press in another group. */
function selectCallAction(session: Session): NoticeAction | undefined {
  const { privateCalls, membership, talkGroup } = session;
  if (privateCalls.attempt?.failure) return { label: "OK", run: () => privateCalls.dismissFailure() };
  const isTalkInCall = privateCalls.attempt !== undefined || talkGroup === membership.calls.current?.group;
  return isTalkInCall ? { label: "End call", run: () => session.endCall() } : undefined;
}

/** Returns one notice for each caller, the latest first, and then that of the user's own unanswered call. */
export function listMissedCallNotices(session: Session, handlers: NoticeHandlers): Notice[] {
  const { reportOutcome } = handlers;
  const { catchUp } = session.reception;
  const missed = catchUp.missedBursts.filter(
    (burst) => isCallGroup(burst.group) && !burst.isOrder && !burst.wasReplayed,
  );
  const notices = [...new Set(missed.map(({ group }) => group))].flatMap((group): Notice | [] => {
    const bursts = missed.filter((burst) => burst.group === group);
    const oldest = bursts.at(-1);
    if (!oldest) return [];
    const play = { label: "Play", run: () => reportOutcome(replayRecording(session, oldest)) };
    const dismiss = { label: "OK", run: () => catchUp.dismissBursts([oldest]) };
    const action = oldest.isAvailable && !oldest.refusal ? play : dismiss;
    const subject = oldest.playedFrameCount > 0 ? "Partly missed call" : "Missed call";
    return {
      id: `missed call ${group}`,
      kind: "warning",
      needsAction: true,
      Icon: PhoneMissed,
      text: `${subject} from ${session.names.lookUp(oldest.talker)} at ${formatTime(oldest.startedAt)}`,
      detail: bursts.length > 1 ? `And ${formatCount(bursts.length - 1, "later burst")}` : undefined,
      action: session.speaker.replay.current ? undefined : action,
    };
  });
  const { account, membership, names } = session;
  const listed = [...missed, ...membership.calls.unanswered];
  const unanswered = account.unansweredCalls?.filter(
    (call) => !listed.some(({ group }) => group === call.group),
  );
  return [
    ...notices,
    ...(unanswered ?? []).toReversed().map(({ group, talker, startedAt }): Notice => ({
      id: `missed call ${group}`,
      kind: "warning",
      needsAction: true,
      Icon: PhoneMissed,
      text: `Missed call from ${names.lookUp(talker)} at ${formatTime(startedAt)}`,
      detail: "You did not answer. History has its recordings.",
      action: { label: "OK", run: () => membership.setUnansweredCall(group) },
      secondaryAction: { label: "Call back", run: () => reportOutcome(session.startCall(talker)) },
    })),
    ...listNoAnswerNotices(session, handlers),
  ];
}
