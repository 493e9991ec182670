import { ArrowRightLeft, History, RefreshCw, Siren, WifiOff } from "lucide-preact";
import type { ComponentChildren } from "preact";
import { isOpen } from "../core/alarms";
import type { Alarm } from "../core/protocol";
import { replayRecording } from "../core/recordings";
import type { Session } from "../core/session";
import { describeOwnAlarm, viewConnection } from "../view/page_view";
import { formatCount, formatTime } from "../view/text";
import { isUpdateInstalled } from "./installation";
import { useReportOutcome } from "./Toast";

interface NoticeProps {
  kind: "danger" | "warning" | "success";
  icon: ComponentChildren;
  action?: { label: string; run: () => void };
  children: ComponentChildren;
}

export function Notice({ kind, icon, action, children }: NoticeProps) {
  return (
    <div class={`notice ${kind}`} role="alert">
      {icon}
      <span>{children}</span>
      {action && (
        <button class="button" onClick={action.run}>
          {action.label}
        </button>
      )}
    </div>
  );
}

/** What stays on the screen until it is over or the user has dealt with it. The most urgent comes first. */
export function Notices({ session, alarms }: { session: Session; alarms: ComponentChildren }) {
  const { status, problem, action } = viewConnection(session);
  const reload = { label: "Reload", run: () => location.reload() };
  const signIn = { label: "Enter a code", run: () => (location.hash = "code=") };
  const { groupNotice } = session.account;
  const { selected } = session.membership.selection;
  return (
    <>
      {session.alarms.own.alarms.toReversed().map((alarm) => (
        <OwnAlarmNotice key={alarm.id} session={session} alarm={alarm} />
      ))}
      {problem && (
        <Notice
          kind={status === "offline" ? "danger" : "warning"}
          icon={<WifiOff />}
          action={action && { reload, sign_in: signIn }[action]}
        >
          {problem}
        </Notice>
      )}
      {groupNotice && (
        <Notice
          kind="warning"
          icon={<ArrowRightLeft />}
          action={{ label: "OK", run: () => session.membership.showNotice(undefined) }}
        >
          {groupNotice} {selected ? `Talk now goes to ${selected}.` : "You have no group to talk in."}
        </Notice>
      )}
      {alarms}
      <MissedNotice session={session} />
      {isUpdateInstalled() && !action && (
        <Notice kind="warning" icon={<RefreshCw />} action={reload}>
          A new version of this page is ready.
        </Notice>
      )}
    </>
  );
}

function OwnAlarmNotice({ session, alarm }: { session: Session; alarm: Alarm }) {
  const { own } = session.alarms;
  const withdraw = { label: "Withdraw", run: () => own.withdrawAlarm(alarm) };
  const dismiss = { label: "OK", run: () => own.dismissAlarm(alarm) };
  const openKind = alarm.isWithdrawalStored ? "warning" : "danger";
  const openAction = alarm.isWithdrawn ? undefined : withdraw;
  return (
    <Notice
      kind={isOpen(alarm) ? openKind : "success"}
      icon={<Siren />}
      action={isOpen(alarm) ? openAction : dismiss}
    >
      {describeOwnAlarm(session, alarm)}
      <small>
        Raised at {formatTime(alarm.raisedAt)}, {alarm.location ? "with your location" : "without a location"}
      </small>
    </Notice>
  );
}

function MissedNotice({ session }: { session: Session }) {
  const reportOutcome = useReportOutcome();
  const { replay } = session.speaker;
  const { missedBursts } = session.reception.catchUp;
  if (replay.current && replay.current.phase !== "playing") {
    return (
      <Notice kind="warning" icon={<History />}>
        {replay.current.phase === "loading"
          ? "Loading the recording…"
          : "The recording waits while there is live audio."}
      </Notice>
    );
  }
  if (missedBursts.length === 0) return null;
  const oldest =
    missedBursts.findLast((burst) => burst.isComplete) ?? missedBursts.findLast((burst) => burst.isAvailable);
  return (
    <Notice
      kind="warning"
      icon={<History />}
      action={
        oldest && !replay.current
          ? { label: "Play oldest", run: () => reportOutcome(replayRecording(session, oldest)) }
          : undefined
      }
    >
      You missed {formatCount(missedBursts.length, "burst")}.<small>History lists them.</small>
    </Notice>
  );
}
