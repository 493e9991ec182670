import { ClipboardCheck, ClipboardList } from "lucide-preact";
import type { GivenOrder, HeardOrder } from "../core/account/account_format";
import { hasUnsentAnswer } from "../core/order/heard_orders";
import { getBurstKey } from "../core/recording/catch_up";
import { replayRecording } from "../core/replay";
import type { Session } from "../core/session";
import { describeAnswers, describeOrderOrigin, viewGivenOrder } from "../view/order_view";
import type { Notice, NoticeHandlers } from "./notice";

/** Returns the missed orders, oldest first, and then the heard ones, newest first. */
export function listOrderNotices(session: Session, handlers: NoticeHandlers): Notice[] {
  const { heardOrders, reception, speaker } = session;
  const missed = reception.catchUp.missedBursts.filter((burst) => burst.isOrder && !burst.wasReplayed);
  const heard = heardOrders.orders.filter((order) => !order.isDismissed && !heardOrders.isPlaying(order));
  return [
    ...missed.toReversed().map((burst): Notice => {
      const play = { label: "Play", run: () => handlers.reportOutcome(replayRecording(session, burst)) };
      const dismiss = { label: "OK", run: () => reception.catchUp.dismissBursts([burst]) };
      const isPlayable = burst.isAvailable && !burst.refusal;
      return {
        id: `missed order ${getBurstKey(burst)}`,
        kind: "warning",
        needsAction: true,
        Icon: ClipboardList,
        text: `You missed ${burst.playedFrameCount > 0 ? "a part of " : ""}an order ${describeOrderOrigin(session, burst)}.`,
        detail: isPlayable ? undefined : "It cannot be played. Ask for it again.",
        action: speaker.replay.current ? undefined : isPlayable ? play : dismiss,
      };
    }),
    ...heard.toReversed().map((order) => buildHeardNotice(session, order)),
  ];
}

/** Returns the newest first. */
export function listGivenOrderNotices(session: Session, handlers: NoticeHandlers): Notice[] {
  return session.givenOrders.orders.toReversed().map((order) => buildGivenNotice(session, order, handlers));
}

function buildHeardNotice(session: Session, order: HeardOrder): Notice {
  const { heardOrders } = session;
  const awaitsReadBack = heardOrders.findAwaitedReadBack() === order;
  const isDone = order.acknowledgement !== undefined && !hasUnsentAnswer(order);
  const acknowledge = { label: "Acknowledge", run: () => heardOrders.acknowledge(order) };
  const skip = { label: "Skip", run: () => heardOrders.skipReadBack() };
  const dismiss = { label: "OK", run: () => heardOrders.dismiss(order) };
  const nextAction = awaitsReadBack ? skip : dismiss;
  return {
    id: `heard order ${getBurstKey(order)}`,
    kind: isDone ? "success" : "warning",
    needsAction: !isDone || awaitsReadBack,
    Icon: isDone ? ClipboardCheck : ClipboardList,
    text: `Order ${describeOrderOrigin(session, order)}`,
    detail: describeAnswers(session, order),
    action: order.acknowledgement ? nextAction : acknowledge,
  };
}

function buildGivenNotice(session: Session, order: GivenOrder, { showOrder }: NoticeHandlers): Notice {
  const { text, detail, isComplete } = viewGivenOrder(session, order);
  return {
    id: `given order ${getBurstKey(order)}`,
    kind: isComplete ? "success" : "warning",
    needsAction: true,
    Icon: isComplete ? ClipboardCheck : ClipboardList,
    text,
    detail,
    action: { label: "Details", run: () => showOrder(order) },
  };
}
