import { saveAccount } from "../account/account";
import type { Account, GivenOrder } from "../account/account_format";
import { convertToDate, readClock } from "../base/clock";
import { CallError } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import type { Press } from "../floor/press";
import { getBurstKey } from "../recording/catch_up";

/** The status is read at a fifth of the time since the release, within these bounds. */
const MIN_POLL_INTERVAL_MS = 250;
const MAX_POLL_INTERVAL_MS = 2000;
const POLL_BACKOFF_DIVISOR = 5;
/** An older status is shown as outdated. */
const STATUS_LIFETIME_MS = 8000;
const MAX_ORDER_COUNT = 8;

/** client.OrderStatus. Times are in RFC 3339. */
export interface OrderStatus {
  memberCount: number;
  heardCount: number;
  acknowledgedCount: number;
  readBackCount: number;
  isPartial?: boolean;
  members: OrderMember[];
}

export interface OrderMember {
  handset: string;
  outcome: string;
  acknowledgedAt?: string;
  readBackAt?: string;
  readBackToken?: string;
}

interface Poll {
  startedAt: number;
  nextAt: number;
  status?: OrderStatus;
  answeredAt: number;
  /** The servers have no recording of the order, and so no receipts. */
  isUnrecorded?: boolean;
}

/** The page's own orders, and who has heard and answered each. */
export class GivenOrders {
  private readonly polls = new Map<string, Poll>();
  private notedPress: unknown;

  constructor(
    private readonly account: Account,
    private readonly pool: Pick<ConnectionPool, "sendCall">,
  ) {}

  /** Oldest first. */
  get orders(): GivenOrder[] {
    return this.account.givenOrders ?? [];
  }

  getProgress(order: GivenOrder): { status?: OrderStatus; isOutdated: boolean; isUnrecorded: boolean } {
    const { status, answeredAt = 0, isUnrecorded = false } = this.polls.get(getBurstKey(order)) ?? {};
    return { status, isUnrecorded, isOutdated: readClock() - answeredAt > STATUS_LIFETIME_MS };
  }

  handlePress(press: Press): void {
    const { group, token, isOrder, frames } = press;
    if (!press.requestsOrder || press.isOpen || frames.length === 0 || press === this.notedPress) return;
    this.notedPress = press;
    const startedAt = convertToDate(frames[0]?.capturedAt ?? 0).toISOString();
    this.saveOrders([...this.orders, { group, token: String(token), startedAt, isOrder }]);
  }

  dismiss(dismissed: GivenOrder): void {
    this.saveOrders(this.orders.filter((order) => getBurstKey(order) !== getBurstKey(dismissed)));
  }

  /** Requests each status that is due. */
  pollStatuses(): void {
    for (const order of this.orders) {
      const poll = this.polls.get(getBurstKey(order)) ?? { startedAt: readClock(), nextAt: 0, answeredAt: 0 };
      this.polls.set(getBurstKey(order), poll);
      if (order.isOrder && readClock() >= poll.nextAt) void this.fetchStatus(order, poll);
    }
  }

  private async fetchStatus({ group, token }: GivenOrder, poll: Poll): Promise<void> {
    poll.nextAt = Infinity;
    try {
      poll.status = await this.pool.sendCall<OrderStatus>({ type: "order_status", group, token });
      Object.assign(poll, { answeredAt: readClock(), isUnrecorded: false });
    } catch (error) {
      poll.isUnrecorded = error instanceof CallError && error.status === 404;
    }
    const intervalMs = (readClock() - poll.startedAt) / POLL_BACKOFF_DIVISOR;
    poll.nextAt = readClock() + Math.min(Math.max(intervalMs, MIN_POLL_INTERVAL_MS), MAX_POLL_INTERVAL_MS);
  }

  private saveOrders(orders: GivenOrder[]): void {
    this.account.givenOrders = orders.slice(-MAX_ORDER_COUNT);
    const keys = this.orders.map(getBurstKey);
    for (const key of this.polls.keys()) if (!keys.includes(key)) this.polls.delete(key);
    saveAccount(this.account);
  }
}
