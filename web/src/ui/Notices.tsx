import { ChevronUp } from "lucide-preact";
import { useState } from "preact/hooks";
import type { Session } from "../core/session";
import { Confirmation } from "./Dialog";
import { listNotices, type Notice } from "./notice_list";
import { countSpareRows } from "./screen";
import { useSettled } from "./settling";
import { useReportOutcome } from "./Toast";

/** Shows as many notices as leave the tabs usable, and a button for the others. */
export function Notices({ session }: { session: Session }) {
  const reportOutcome = useReportOutcome();
  const [isExpanded, setExpanded] = useState(false);
  const [isWithdrawing, setWithdrawing] = useState(false);
  const { own, board } = session.alarms;
  const notices = listNotices(session, { reportOutcome, confirmWithdrawal: () => setWithdrawing(true) });
  const limit = Math.max(1, countSpareRows() - board.openCount);
  const excessCount = notices.length - limit;
  if (isExpanded && excessCount <= 0) setExpanded(false);
  if (isWithdrawing && own.activeAlarms.length === 0) setWithdrawing(false);
  if (notices.length === 0) return null;
  return (
    <div class="notices">
      <div class="notice-list">
        {(isExpanded ? notices : notices.slice(0, limit)).map((notice, index) => (
          <NoticeRow key={notice.id} notice={notice} index={index} />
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
      {isWithdrawing && (
        <Confirmation
          title="Withdraw your alarm?"
          label="Yes, withdraw"
          onConfirm={() => own.withdrawAlarms()}
          onClose={() => setWithdrawing(false)}
        >
          <p>This tells the dispatchers that you no longer need help.</p>
        </Confirmation>
      )}
    </div>
  );
}

function NoticeRow({ notice, index }: { notice: Notice; index: number }) {
  const { kind, Icon, text, detail, action } = notice;
  const isSettled = useSettled(`${index} ${action?.label ?? ""}`);
  return (
    <div class={`notice ${kind}`} role="alert">
      <Icon />
      <span>
        {text}
        {detail && <small>{detail}</small>}
      </span>
      {action && (
        <button class="button" disabled={!isSettled} onClick={action.run}>
          {action.label}
        </button>
      )}
    </div>
  );
}
