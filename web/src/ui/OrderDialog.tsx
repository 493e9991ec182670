import { Play } from "lucide-preact";
import type { GivenOrder } from "../core/account/account_format";
import type { OrderMember } from "../core/order/given_orders";
import { describeReadBack, replayRecording } from "../core/replay";
import type { Session } from "../core/session";
import { describeOrderMember, hasHeard, viewGivenOrder } from "../view/order_view";
import { Dialog } from "./Dialog";
import { useReportOutcome } from "./Toast";

/** Says of each member whether it has heard and answered one of the page's own orders. */
export function OrderDialog({
  session,
  order,
  onClose,
}: {
  session: Session;
  order: GivenOrder;
  onClose: () => void;
}) {
  const reportOutcome = useReportOutcome();
  const { status } = session.givenOrders.getProgress(order);
  const playReadBack = ({ handset, readBackToken = "", readBackAt = "" }: OrderMember) => {
    reportOutcome(
      replayRecording(session, describeReadBack(order.group, readBackToken, handset, readBackAt)),
    );
  };
  const action = {
    label: "Remove the notice",
    isEnabled: true,
    run: () => session.givenOrders.dismiss(order),
  };
  return (
    <Dialog title={viewGivenOrder(session, order).text} action={action} onClose={onClose}>
      {status?.members.map((member) => (
        <div key={member.handset} class="row card">
          <div class="row-text">
            <strong>{session.names.lookUpBoth(member.handset)}</strong>
            <small class={hasHeard(member) ? undefined : "warning"}>{describeOrderMember(member)}</small>
          </div>
          {member.readBackToken && (
            <button class="button" onClick={() => playReadBack(member)}>
              <Play /> Read-back
            </button>
          )}
        </div>
      ))}
      {status && status.memberCount > status.members.length && (
        <p class="muted">Under Recordings, “Who heard this?” lists all members.</p>
      )}
    </Dialog>
  );
}
