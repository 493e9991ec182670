import { ChevronUp } from "lucide-preact";
import { useRef, useState } from "preact/hooks";
import type { GivenOrder } from "../core/account/account_format";
import type { Alarm } from "../core/protocol/protocol";
import type { Session } from "../core/session";
import { formatGroupName } from "../view/fallback_view";
import { Confirmation } from "./Dialog";
import { useReportOutcome } from "./Toast";
import { OrderDialog } from "./OrderDialog";
import type { Notice } from "./notice";
import { listNotices } from "./notice_list";
import { countSpareRows } from "./screen";
import { useSettled } from "./settling";

/** Shows as many notices as leave the tabs usable, and a button for the others. */
export function Notices({ session }: { session: Session }) {
  const reportOutcome = useReportOutcome();
  const [isExpanded, setExpanded] = useState(false);
  const [withdrawalTarget, setWithdrawalTarget] = useState<Pick<Alarm, "id" | "sequence">>();
  const [shownOrder, showOrder] = useState<GivenOrder>();
  const { own, board } = session.alarms;
  const notices = listNotices(session, {
    reportOutcome,
    showOrder,
    confirmWithdrawal: ({ id, sequence }) => setWithdrawalTarget({ id, sequence }),
  });
  const limit = Math.max(1, countSpareRows() - board.openCount);
  const excessCount = notices.length - limit;
  if (isExpanded && excessCount <= 0) setExpanded(false);
  const withdrawnAlarm = own.activeAlarms.find(
    ({ id, sequence }) => id === withdrawalTarget?.id && sequence === withdrawalTarget.sequence,
  );
  if (withdrawalTarget && !withdrawnAlarm) setWithdrawalTarget(undefined);
  if (notices.length === 0) return null;
  return (
    <div class="notices">
      <div class="notice-list">
        {(isExpanded ? notices : notices.slice(0, limit)).map((notice) => (
          <NoticeRow key={notice.id} notice={notice} />
        ))}
      </div>
      {excessCount > 0 && (
        <button
          class="button"
          aria-label="More notices"
          aria-expanded={isExpanded}
          onClick={() => setExpanded(!isExpanded)}
        >
          {isExpanded ? <ChevronUp /> : `+${excessCount}`}
        </button>
      )}
      {shownOrder && (
        <OrderDialog session={session} order={shownOrder} onClose={() => showOrder(undefined)} />
      )}
      {withdrawnAlarm && (
        <Confirmation
          title="Withdraw your alarm?"
          label="Yes, withdraw"
          onConfirm={() => own.withdrawAlarm(withdrawnAlarm.id)}
          onClose={() => setWithdrawalTarget(undefined)}
        >
          <p>
            This tells the dispatchers that you no longer need help
            {withdrawnAlarm.group && ` in ${formatGroupName(withdrawnAlarm.group)}`}.
          </p>
        </Confirmation>
      )}
    </div>
  );
}

function NoticeRow({ notice }: { notice: Notice }) {
  const { kind, Icon, text, detail, action, secondaryAction } = notice;
  const button = useRef<HTMLButtonElement>(null);
  const isSettled = useSettled(action?.label, button);
  return (
    <div class={`notice ${kind}`} role="alert">
      <Icon />
      <span>
        {text}
        {detail && <small>{detail}</small>}
      </span>
      {secondaryAction && (
        <button class="button" onClick={secondaryAction.run}>
          {secondaryAction.label}
        </button>
      )}
      {action && (
        <button ref={button} class="button" disabled={!isSettled} onClick={action.run}>
          {action.label}
        </button>
      )}
    </div>
  );
}
