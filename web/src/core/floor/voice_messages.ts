import { convertToDate, readClock, readUptime } from "../base/clock";
import type { ConnectionPool } from "../connection/connection_pool";
import { Priority } from "../protocol/protocol";
import type { BurstChunk, BurstStore } from "./burst_store";
import { FRAMES_PER_CHUNK, OwnBursts, PENDING_STATES } from "./own_bursts";

/** These two equal the limits of package client. */
export const MAX_MESSAGE_COUNT = 32;
export const MAX_MESSAGE_FRAMES = 3000;
/** Equals messageTicketPath of the gateway. */
const TICKET_PATH = "/browser/voice-message-ticket";
const RETRY_INTERVAL_MS = 2000;
/** The messages of an earlier page load are restored in any order, within this time of each other. */
const RESTORE_DELAY_MS = 500;

/** Speech without the floor. */
export interface VoiceMessage {
  /** Random. With it, a repeated request gets the same token. */
  id: string;
  group: string;
  priority: Priority;
  /** Orders the messages, whatever happens to the wall clock. */
  sequence: number;
  /** In RFC 3339. */
  startedAt: string;
  /** A readClock() value. */
  capturedAt: number;
  payloads: Uint8Array[];
  /** Whether some of what the user said, usually the end, is missing. */
  isTruncated: boolean;
  state: "open" | "waiting" | "stored" | "refused";
  /** Why the servers refuse it for good. */
  refusal?: string;
  token?: string;
  ticket?: string;
  savedFrameCount: number;
  /** The readUptime() of the next step. It is Infinity while one is in progress. */
  dueAt: number;
}

/**
 * Keeps the page's voice messages until they are stored. The oldest of each group gets a token and a ticket, and is
 * then uploaded like a burst.
 */
export class VoiceMessages {
  /** Oldest first. A stored or refused one remains until it is dismissed. */
  all: VoiceMessage[] = [];
  readonly uploads = new OwnBursts();
  onStored: ((group: string, token: bigint) => void) | undefined;
  private store: BurstStore | undefined;

  constructor() {
    this.uploads.onOutcome = ({ group, token, storage }) => {
      const message = this.all.find((other) => other.group === group && other.token === token);
      if (!message || PENDING_STATES.includes(storage)) return;
      if (storage === "stored") {
        this.store?.deleteBurst({ group, token: message.id });
        this.onStored?.(group, BigInt(token));
      }
      Object.assign(
        message,
        storage === "stored" ? { state: storage } : { state: "refused", refusal: storage },
      );
    };
  }

  get open(): VoiceMessage | undefined {
    return this.all.findLast(({ state }) => state === "open");
  }

  get unstoredCount(): number {
    return this.all.filter(({ state }) => state !== "stored").length;
  }

  /** Makes the messages survive a reload, and continues with those of earlier page loads. */
  attachStore(store: BurstStore): void {
    this.store = store;
    store.restoreBursts((chunk) => this.restoreMessage(chunk));
  }

  /** Returns undefined if MAX_MESSAGE_COUNT messages are not stored. */
  startMessage(group: string, priority: Priority): VoiceMessage | undefined {
    if (this.unstoredCount >= MAX_MESSAGE_COUNT) return undefined;
    const capturedAt = readClock();
    const message: VoiceMessage = {
      id: String(crypto.getRandomValues(new BigUint64Array(1))[0]),
      group,
      priority,
      sequence: Math.max(Date.now(), (this.all.at(-1)?.sequence ?? 0) + 1),
      startedAt: convertToDate(capturedAt).toISOString(),
      capturedAt,
      payloads: [],
      isTruncated: false,
      state: "open",
      savedFrameCount: 0,
      dueAt: 0,
    };
    const stored = this.all.filter(({ state }) => state === "stored");
    this.all = [...this.all.filter((other) => !stored.slice(0, -MAX_MESSAGE_COUNT).includes(other)), message];
    return message;
  }

  addFrame(message: VoiceMessage, payload: Uint8Array): void {
    if (message.payloads.push(payload) % FRAMES_PER_CHUNK === 0) this.saveMessage(message);
  }

  finishMessage(message: VoiceMessage, isTruncated: boolean): void {
    Object.assign(message, { state: "waiting", isTruncated: isTruncated || message.isTruncated });
    this.saveMessage(message);
    // A request in progress may be subject to load shedding.
    for (const other of message.priority === Priority.emergency ? this.all : []) {
      if (other.token === undefined && other.dueAt === Infinity) other.dueAt = 0;
    }
  }

  dismissMessage(message: VoiceMessage): void {
    this.all = this.all.filter((other) => other !== message);
    if (message.state !== "stored") this.store?.deleteBurst({ group: message.group, token: message.id });
  }

  /** Takes the next step for the oldest waiting message of each group. */
  sendMessages(pool: Pick<ConnectionPool, "sendCall">): void {
    const waiting = this.all.filter(({ state }) => state === "waiting");
    for (const message of waiting) {
      const queue = waiting.filter(({ group }) => group === message.group);
      if (message !== queue[0] || readUptime() < message.dueAt) continue;
      message.dueAt = Infinity;
      const { group, token, ticket, startedAt, payloads, isTruncated } = message;
      const precedesEmergency = queue.some(({ priority }) => priority === Priority.emergency);
      if (token === undefined) void this.fetchTicket(pool, message, precedesEmergency);
      else
        this.uploads.addBurst({ group, token, ticket, startedAt, payloads, isTruncated, wasDelayed: true });
    }
  }

  private async fetchTicket(
    pool: Pick<ConnectionPool, "sendCall">,
    message: VoiceMessage,
    precedesEmergency: boolean,
  ): Promise<void> {
    const { id, group, priority, payloads, capturedAt } = message;
    const age = readClock() - capturedAt;
    const body = { id, group, priority, age, precedesEmergency, frameCount: payloads.length };
    const answer = await pool
      .sendCall<{ token: string; ticket: string; refusal: string }>({
        type: "call",
        method: "POST",
        path: TICKET_PATH,
        body,
      })
      .catch(() => undefined);
    if (message.token !== undefined || message.state !== "waiting") return; // Another request has been answered.
    if (!answer) {
      message.dueAt = readUptime() + RETRY_INTERVAL_MS * (0.5 + Math.random());
    } else if (answer.refusal) {
      Object.assign(message, { state: "refused", refusal: answer.refusal });
    } else {
      Object.assign(message, { token: answer.token, ticket: answer.ticket, dueAt: 0 });
      this.saveMessage(message);
    }
  }

  private saveMessage(message: VoiceMessage): void {
    const { id, group, priority, sequence, token, ticket, startedAt, savedFrameCount } = message;
    const payloads = message.payloads.slice(savedFrameCount);
    const isTruncated = message.isTruncated || message.state === "open";
    const voiceMessage = { priority, sequence, token };
    this.store?.saveChunk(
      { group, token: id, ticket, startedAt, isTruncated, wasDelayed: true, payloads, voiceMessage },
      savedFrameCount,
      () => (message.savedFrameCount = savedFrameCount + payloads.length),
    );
  }

  private restoreMessage({
    group,
    token,
    ticket,
    startedAt,
    payloads,
    isTruncated,
    voiceMessage,
  }: BurstChunk): void {
    if (!voiceMessage) return;
    const restored: VoiceMessage = {
      ...voiceMessage,
      ...{ id: token, group, ticket, startedAt, payloads, isTruncated },
      capturedAt: readClock() - Math.max(0, Date.now() - Date.parse(startedAt)),
      state: "waiting",
      savedFrameCount: payloads.length,
      dueAt: readUptime() + RESTORE_DELAY_MS,
    };
    this.all = [...this.all, restored].sort((a, b) => a.sequence - b.sequence);
  }
}
