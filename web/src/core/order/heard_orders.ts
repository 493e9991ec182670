import { saveAccount } from "../account/account";
import type { Account, HeardOrder, OrderAnswer } from "../account/account_format";
import { readClock } from "../base/clock";
import type { ConnectionPool } from "../connection/connection_pool";
import type { Press } from "../floor/press";
import type { Membership } from "../group/membership";
import type { HeardBurst } from "../group/talk_group";
import { getBurstKey } from "../recording/catch_up";

/** An order counts as playing for this long after notePlaying, which the session calls at each tick. */
const PLAYING_TIMEOUT_MS = 300;
const RETRY_INTERVAL_MS = 1000;
/** Beyond this, the oldest orders without an unsent answer are dropped. */
const MAX_ORDER_COUNT = 20;

type OrderName = Pick<HeardOrder, "group" | "token" | "talker" | "startedAt">;

export function hasUnsentAnswer({ acknowledgement, readBack }: HeardOrder): boolean {
  return [acknowledgement, readBack].some((answer) => answer && !answer.isStored);
}

/** The orders that the user has heard, and its answers until they are stored. The state is in the account. */
export class HeardOrders {
  private nextSendAt = 0;

  constructor(
    private readonly account: Account,
    private readonly membership: Pick<
      Membership,
      "groups" | "isDispatcher" | "isReceiveOnly" | "isBroadcast" | "talk"
    >,
    private readonly pool: Pick<ConnectionPool, "sendCall">,
  ) {
    const latest = this.orders.findLast(({ group }) => this.mayReadBack(group));
    if (latest) this.awaitReadBack(latest, readClock() - Math.abs(Date.now() - latest.heardAt), false);
  }

  /** Oldest first. */
  get orders(): HeardOrder[] {
    return this.account.heardOrders ?? [];
  }

  /** Returns the order that the user's next speech in its group reads back. */
  findAwaitedReadBack(): HeardOrder | undefined {
    const { awaitedOrder } = this.membership.talk;
    return awaitedOrder && this.findOrder(awaitedOrder);
  }

  isPlaying(order: HeardOrder): boolean {
    return Math.abs(Date.now() - order.heardAt) < PLAYING_TIMEOUT_MS;
  }

  /** Call it repeatedly while an order plays, live or as a recording. */
  notePlaying({ group, token, talker, startedAt }: OrderName, isReplay: boolean): void {
    const order = this.findOrder({ group, token }) ?? { group, token, talker, startedAt, heardAt: 0 };
    order.heardAt = Date.now();
    if (!this.orders.includes(order)) this.saveOrders([...this.orders, order]);
    this.awaitReadBack(order, readClock(), isReplay);
  }

  acknowledge(order: HeardOrder): void {
    order.acknowledgement ??= { answeredAt: Date.now() };
    this.saveOrders(this.orders);
  }

  /** Links the user's first reply to burst, the order that TalkGroupState.beginTransmission returned for press. */
  handlePress({ group, token, frames }: Pick<Press, "group" | "token" | "frames">, burst: HeardBurst): void {
    const order = this.findOrder(burst);
    if (order?.group !== group || order.readBack || frames.length === 0 || token <= BigInt(order.token))
      return;
    order.readBack = { answeredAt: Date.now(), readBackToken: String(token) };
    this.membership.talk.completeReadBack(order);
    this.saveOrders(this.orders);
  }

  /** Ends the wait for the read-back of every order so far, also for a later page load. */
  skipReadBack(): void {
    const awaited = this.orders.filter(({ readBack, skipsReadBack }) => !readBack && !skipsReadBack);
    for (const order of awaited) {
      order.skipsReadBack = true;
      this.membership.talk.completeReadBack(order);
    }
    if (awaited.length > 0) this.saveOrders(this.orders);
  }

  dismiss(order: HeardOrder): void {
    order.isDismissed = true;
    this.saveOrders(this.orders);
  }

  /** Sends the answers that are not known to be stored. A repetition has no effect. */
  async sendAnswers(): Promise<void> {
    if (readClock() < this.nextSendAt) return;
    this.nextSendAt = Infinity;
    const calls = this.orders.flatMap((order) =>
      [order.acknowledgement, order.readBack].flatMap((answer) =>
        answer && !answer.isStored ? this.sendAnswer(order, answer) : [],
      ),
    );
    const hasFailed = (await Promise.allSettled(calls)).some(({ status }) => status === "rejected");
    this.nextSendAt = hasFailed ? readClock() + RETRY_INTERVAL_MS : 0;
  }

  private findOrder(burst: Pick<HeardOrder, "group" | "token">): HeardOrder | undefined {
    return this.orders.find((order) => getBurstKey(order) === getBurstKey(burst));
  }

  /** A broadcast never moves Talk, and nothing moves that of a console. */
  private mayReadBack(group: string): boolean {
    const { membership } = this;
    const isListenOnly = membership.isReceiveOnly(group) || membership.isBroadcast(group);
    return membership.groups.includes(group) && !isListenOnly && !membership.isDispatcher;
  }

  private awaitReadBack(
    { group, token, readBack, skipsReadBack }: HeardOrder,
    heardAt: number,
    isReplay: boolean,
  ): void {
    if (!readBack && !skipsReadBack && this.mayReadBack(group))
      this.membership.talk.hearOrder(heardAt, { group, token, isReplay });
  }

  private async sendAnswer({ group, token }: HeardOrder, answer: OrderAnswer): Promise<void> {
    const { readBackToken, answeredAt } = answer;
    await this.pool.sendCall({
      type: "answer_order",
      group,
      token,
      readBackToken,
      age: Date.now() - answeredAt,
    });
    answer.isStored = true;
    this.saveOrders(this.orders);
  }

  private saveOrders(orders: HeardOrder[]): void {
    const shown = orders.filter((order) => !order.isDismissed).slice(-MAX_ORDER_COUNT);
    // The latest order stays, so that its dismissal does not make an earlier one await a read-back.
    this.account.heardOrders = orders.filter(
      (order) => shown.includes(order) || hasUnsentAnswer(order) || order === orders.at(-1),
    );
    saveAccount(this.account);
  }
}
