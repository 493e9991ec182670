import { saveAccount } from "../account/account";
import type { Account, HeardOrder, OrderAnswer } from "../account/account_format";
import { readClock } from "../base/clock";
import type { ConnectionPool } from "../connection/connection_pool";
import type { Press } from "../floor/press";
import type { Membership } from "../group/membership";
import { getBurstKey } from "../recording/catch_up";

/** Equals client.ReadBackTimeout. */
const READ_BACK_TIMEOUT_MS = 120_000;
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
      "groups" | "isDispatcher" | "isReceiveOnly" | "isBroadcast"
    >,
    private readonly pool: Pick<ConnectionPool, "sendCall">,
  ) {}

  /** Oldest first. */
  get orders(): HeardOrder[] {
    return this.account.heardOrders ?? [];
  }

  /** Returns the order whose group Talk goes to. A broadcast never moves Talk, and nothing moves that of a console. */
  findAwaitedReadBack(): HeardOrder | undefined {
    const { membership } = this;
    const order = this.orders.findLast(
      ({ group }) =>
        membership.groups.includes(group) &&
        !membership.isReceiveOnly(group) &&
        !membership.isBroadcast(group),
    );
    if (!order || order.readBack || order.skipsReadBack || membership.isDispatcher) return undefined;
    return Math.abs(Date.now() - order.heardAt) < READ_BACK_TIMEOUT_MS ? order : undefined;
  }

  isPlaying(order: HeardOrder): boolean {
    return Math.abs(Date.now() - order.heardAt) < PLAYING_TIMEOUT_MS;
  }

  /** Call it repeatedly while an order plays, live or as a recording. */
  notePlaying({ group, token, talker, startedAt }: OrderName): void {
    const known = this.orders.find((order) => getBurstKey(order) === getBurstKey({ group, token }));
    if (known) known.heardAt = Date.now();
    else this.saveOrders([...this.orders, { group, token, talker, startedAt, heardAt: Date.now() }]);
  }

  acknowledge(order: HeardOrder): void {
    order.acknowledgement ??= { answeredAt: Date.now() };
    this.saveOrders(this.orders);
  }

  /** Links the user's first reply to the order. */
  handlePress({ group, token, frames }: Pick<Press, "group" | "token" | "frames">): void {
    const order = this.findAwaitedReadBack();
    if (order?.group !== group || frames.length === 0 || token <= BigInt(order.token)) return;
    order.readBack = { answeredAt: Date.now(), readBackToken: String(token) };
    this.saveOrders(this.orders);
  }

  skipReadBack(): void {
    const order = this.findAwaitedReadBack();
    if (!order) return;
    order.skipsReadBack = true;
    this.saveOrders(this.orders);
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
