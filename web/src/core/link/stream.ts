// The page's end of internal/network/pagelink/stream.go, which has the reasons for the constants. Both pass the
// vectors of stream.test.ts. Times are whole milliseconds.
import {
  encodeControl,
  encodeDatagram,
  encodeMessage,
  Flag,
  MAX_MESSAGE_BYTES,
  parseControl,
  parseDatagram,
  type Bytes,
  type Control,
  type Header,
  type Message,
} from "./format";
import { RoundTrip } from "./round_trip";

const MAX_UNACKED_BYTES = 16 * 1024;
const REPAIR_ROUND_COUNT = 4;
const REPAIR_INTERVAL_MS = 15;
const MAX_REPAIR_DATAGRAMS = 3;
const MAX_REPORT_COUNT = 4;
const MAX_URGENT_REPORT_COUNT = 8;
const MAX_REPEAT_AGE_MS = 1000;
const MIN_COLD_TIME_MS = 1000;
const COLD_COPY_COUNT = 3;
const MIN_BACKLOG_COUNT = 5;
const TAIL_REPEAT_DELAY_MS = 30;
const MIN_TEST_INTERVAL_MS = 100;
const MAX_TEST_INTERVAL_MS = 3200;
const SOCKET_IDLE_TIMEOUT_MS = 20_000;
const PEER_ACK_DELAY_MS = 30;
const REDUNDANCY_WINDOW_MS = 90;
const SLOW_LINK_WINDOW_EXTENSION_MS = 60;

/** Its methods must not call the stream. */
export interface StreamOutput {
  writeSocket(message: Message): void;
  sendDatagram(datagram: Bytes): void;
  deliver(message: Message): void;
}

interface Entry {
  message: Message;
  encoded: Bytes;
  isUrgent: boolean;
  sentAt: number;
}

/** An ordered, reliable sequence of messages in each direction, on datagrams or else on the WebSocket. */
export class Stream {
  /** While the path is "down", the WebSocket carries the messages until the peer confirms them with a datagram. */
  private state: "closed" | "down" | "up" = "closed";
  /** The unacknowledged messages from firstIndex on. The first flushedCount may be sent, and sentCount have been. */
  private readonly entries: Entry[] = [];
  private firstIndex = 0;
  private flushedCount = 0;
  private sentCount = 0;
  /** Follows the latest message that was written to the WebSocket. */
  private socketIndex = 0;
  private socketUseAt = 0;
  private readonly roundTrip = new RoundTrip();
  private repairCount = 0;
  private repairAt = 0;
  private repeatAt = Infinity;
  private coldAt = 0;
  private testAt = Infinity;
  private testInterval = 0;
  /** The peer's clock minus this one at the latest datagram that needs an acknowledgement, until that is sent. */
  private echoOffset: number | undefined;
  private receivedCount = 0;
  private peerSocketIndex = 0;
  /** Follows the highest message that a datagram has had. That one is overdue from dueAt on. */
  private endIndex = 0;
  private dueAt = Infinity;
  private reportCount = 0;
  private reportAt = 0;
  private readonly earlyMessages = new Map<number, Message>();

  constructor(private readonly output: StreamOutput) {}

  get usesDatagrams(): boolean {
    return this.state === "up";
  }

  openPath(now: number): void {
    this.state = "down";
    this.testAt = this.socketUseAt = now;
    this.testInterval = MIN_TEST_INTERVAL_MS;
  }

  queue(message: Message): void {
    this.entries.push({
      message,
      encoded: encodeMessage(message),
      isUrgent: typeof message !== "string",
      sentAt: 0,
    });
  }

  /** Protects the latest queued message like audio, because audio waits for it. */
  expedite(): void {
    const latest = this.entries.at(-1);
    if (latest) latest.isUrgent = true;
  }

  /** Writes the queued messages to the WebSocket, or leaves them to the next advance. */
  flush(now: number): void {
    const queued = this.entries.slice(this.flushedCount);
    if (queued.length === 0) return;
    this.flushedCount = this.entries.length;
    if (this.state !== "up" || countBytes(this.entries) > MAX_UNACKED_BYTES || queued.some(isLarge))
      this.fallBack(now);
    else if (now - this.socketUseAt >= SOCKET_IDLE_TIMEOUT_MS) this.writeSocketIndex(now);
  }

  /** Writes the unacknowledged messages to the WebSocket, which carries the next ones too until a test succeeds. */
  fallBack(now: number): void {
    let [remainingBytes, discardedCount] = [countBytes(this.entries), 0];
    for (const [position, entry] of this.entries.slice(0, this.flushedCount).entries()) {
      if (this.state === "closed" || isLarge(entry) || remainingBytes > MAX_UNACKED_BYTES)
        discardedCount = position + 1;
      remainingBytes -= entry.encoded.length;
      const index = this.firstIndex + position;
      if (index < this.socketIndex) continue;
      if (index > this.socketIndex) {
        this.socketIndex = index;
        this.writeSocketIndex(now);
      }
      this.output.writeSocket(entry.message);
      this.socketIndex = index + 1;
      this.socketUseAt = now;
    }
    this.discardEntries(discardedCount);
    if (this.state === "closed") return;
    this.state = "down";
    this.markSent(now);
    this.testInterval = MIN_TEST_INTERVAL_MS;
    this.testAt = Math.min(this.testAt, now + MIN_TEST_INTERVAL_MS);
  }

  /** Returns message if it is a Control. */
  receiveSocketMessage(message: Message): Control | undefined {
    const control = parseControl(message);
    if (control) this.peerSocketIndex = control.index ?? this.peerSocketIndex;
    else this.addMessage(this.peerSocketIndex++, message);
    return control;
  }

  receiveDatagram(now: number, datagram: Bytes): void {
    const received = parseDatagram(datagram);
    if (!received || this.state === "closed") return;
    const ackedCount = received.receivedCount - this.firstIndex;
    if (ackedCount > this.flushedCount) return;
    if (received.flags & Flag.needsAck) this.echoOffset = received.sentAt - now;
    if (ackedCount > 0) this.discardEntries(ackedCount);
    if (received.flags & Flag.hasEcho) {
      this.roundTrip.addSample((now + 1 - received.echo) & 0xffff);
      if (this.state === "down" && ackedCount >= 0 && !this.roundTrip.isQueueing) {
        this.state = "up";
        this.testAt = Infinity;
        this.sentCount = this.repairCount = 0;
      }
    }
    if (this.addDatagram(now, received)) this.echoOffset = received.sentAt - now;
  }

  /** Sends the datagrams that are due. */
  advance(now: number): void {
    const isReportUrgent = (this.hasGap || this.roundTrip.isSlow) && !this.roundTrip.isQueueing;
    const isReportDue = this.takeReport(now, isReportUrgent ? MAX_URGENT_REPORT_COUNT : MAX_REPORT_COUNT);
    if (this.state === "up" && now >= this.computeRepairTime()) this.repairMessages(now);
    if (this.state === "up" && (this.sentCount < this.flushedCount || now >= this.repeatAt))
      this.sendRecentMessages(now);
    const isTestDue = now >= this.testAt;
    if (isTestDue) {
      this.testAt = this.testInterval > MAX_TEST_INTERVAL_MS ? Infinity : now + this.testInterval;
      this.testInterval *= 2;
    }
    if (isTestDue && this.canRepeatAll(now)) this.sendMessages(now, Flag.isUrgent, 0, MAX_REPAIR_DATAGRAMS);
    else if (isReportDue && isReportUrgent) this.sendDatagram(now, Flag.isUrgent, 0, 0);
    else if (isReportDue || isTestDue || this.echoOffset !== undefined) this.sendDatagram(now, 0, 0, 0);
  }

  /** Returns whether a message has arrived that was reported as overdue, and whose sender thus times it. */
  private addDatagram(
    now: number,
    { firstIndex, messages, nextDelay }: Header & { messages: Message[] },
  ): boolean {
    if (messages.length === 0) return false;
    const previousCount = this.receivedCount;
    messages.forEach((message, position) => this.addMessage(firstIndex + position, message));
    const endsReport = this.reportAt !== 0 && this.receivedCount > previousCount;
    if (firstIndex + messages.length > this.endIndex) {
      this.endIndex = firstIndex + messages.length;
      this.dueAt = nextDelay === 0 ? Infinity : now + nextDelay;
      this.reportCount = 0;
    }
    if (endsReport) this.reportCount = this.reportAt = 0;
    return endsReport;
  }

  /** Whether a datagram has overtaken the next message. */
  private get hasGap(): boolean {
    return this.receivedCount < this.endIndex;
  }

  /** Returns whether to tell the gateway now that the next message is overdue. */
  private takeReport(now: number, maxCount: number): boolean {
    const isOverdue = this.hasGap || now >= this.dueAt;
    if (!isOverdue || this.reportCount >= maxCount || now < this.reportAt) return false;
    this.reportCount++;
    this.reportAt = now + REPAIR_INTERVAL_MS;
    return true;
  }

  private addMessage(index: number, message: Message): void {
    if (index >= this.receivedCount) this.earlyMessages.set(index, message);
    for (let next; (next = this.earlyMessages.get(this.receivedCount)) !== undefined;) {
      this.earlyMessages.delete(this.receivedCount++);
      this.output.deliver(next);
    }
  }

  private writeSocketIndex(now: number): void {
    this.socketUseAt = now;
    this.output.writeSocket(encodeControl({ index: this.socketIndex }));
  }

  private discardEntries(count: number): void {
    this.entries.splice(0, count);
    this.firstIndex += count;
    this.flushedCount -= count;
    this.sentCount = Math.max(this.sentCount - count, 0);
    this.repairCount = 0;
  }

  private get ackTimeout(): number {
    return this.roundTrip.timeout + PEER_ACK_DELAY_MS;
  }

  private markSent(now: number): void {
    for (const entry of this.entries.slice(this.sentCount, this.flushedCount)) entry.sentAt = now;
    this.sentCount = this.flushedCount;
  }

  private canRepeatAll(now: number): boolean {
    const isRecent = this.sentCount > 0 && now - (this.entries[0]?.sentAt ?? 0) < MAX_REPEAT_AGE_MS;
    return (
      isRecent &&
      countBytes(this.entries) <= MAX_REPAIR_DATAGRAMS * MAX_MESSAGE_BYTES &&
      !this.roundTrip.isQueueing
    );
  }

  private computeRepairTime(): number {
    const [oldest] = this.entries;
    if (!oldest || this.sentCount === 0) return Infinity;
    return this.repairCount > 0 ? this.repairAt : oldest.sentAt + this.ackTimeout;
  }

  /** Sends the new messages, after those of the redundancy window that fit into the same datagram. */
  private sendRecentMessages(now: number): void {
    const unsent = this.entries.slice(this.sentCount, this.flushedCount);
    let [start, byteCount] = [this.sentCount, countBytes(unsent)];
    if (unsent.length >= MIN_BACKLOG_COUNT) this.coldAt = 0;
    const windowMs = REDUNDANCY_WINDOW_MS + (this.roundTrip.isSlow ? SLOW_LINK_WINDOW_EXTENSION_MS : 0);
    for (let earlier; (earlier = this.entries[start - 1]) && !this.roundTrip.isQueueing; start--) {
      byteCount += earlier.encoded.length;
      if (byteCount > MAX_MESSAGE_BYTES || now - earlier.sentAt >= windowMs) break;
    }
    if (this.repairCount === REPAIR_ROUND_COUNT && this.canRepeatAll(now)) start = 0;
    this.markSent(now);
    const isUrgent = this.entries.slice(start, this.sentCount).some((entry) => entry.isUrgent);
    this.repeatAt = isUrgent ? now + TAIL_REPEAT_DELAY_MS : Infinity;
    this.sendMessages(now, isUrgent ? Flag.isUrgent : 0, start, Infinity);
    if (!isUrgent) return;
    const copyCount = now >= this.coldAt && !this.roundTrip.isQueueing ? COLD_COPY_COUNT : 1;
    for (let count = 1; count < copyCount; count++)
      this.sendMessages(now, Flag.isUrgent, start, MAX_REPAIR_DATAGRAMS);
    this.coldAt = now + MIN_COLD_TIME_MS;
  }

  private repairMessages(now: number): void {
    if (this.repairCount === REPAIR_ROUND_COUNT || this.roundTrip.isUnusable) {
      this.fallBack(now);
      this.testAt = now;
      return;
    }
    this.repairAt = now + (++this.repairCount === REPAIR_ROUND_COUNT ? this.ackTimeout : REPAIR_INTERVAL_MS);
    if (this.repairCount === 1 || !this.roundTrip.isQueueing)
      this.sendMessages(now, Flag.isUrgent, 0, MAX_REPAIR_DATAGRAMS);
  }

  /** Packs the entries from start to sentCount into at most datagramCount datagrams. */
  private sendMessages(now: number, flags: number, start: number, datagramCount: number): void {
    for (; start < this.sentCount && datagramCount > 0; datagramCount--) {
      let end = start + 1;
      while (end < this.sentCount && countBytes(this.entries.slice(start, end + 1)) <= MAX_MESSAGE_BYTES)
        end++;
      this.sendDatagram(now, flags | Flag.needsAck, start, end);
      start = end;
    }
  }

  /** Sends the entries from start to end, which may be none. */
  private sendDatagram(now: number, flags: number, start: number, end: number): void {
    const { echoOffset, receivedCount } = this;
    this.echoOffset = undefined;
    if (this.reportAt !== 0) flags |= Flag.isOverdue;
    const header = {
      flags:
        flags | (this.state === "down" ? Flag.needsAck : 0) | (echoOffset === undefined ? 0 : Flag.hasEcho),
      sentAt: now & 0xffff,
      echo: echoOffset === undefined ? 0 : (now + echoOffset) & 0xffff,
      nextDelay: 0,
      receivedCount,
      firstIndex: this.firstIndex + start,
    };
    const encodedMessages = this.entries.slice(start, end).map(({ encoded }) => encoded);
    this.output.sendDatagram(encodeDatagram(header, encodedMessages));
  }
}

function countBytes(entries: Entry[]): number {
  return entries.reduce((byteCount, { encoded }) => byteCount + encoded.length, 0);
}

function isLarge({ encoded }: Entry): boolean {
  return encoded.length > MAX_MESSAGE_BYTES;
}
