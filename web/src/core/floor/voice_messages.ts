import { convertToDate, readClock, readUptime } from "../base/clock";
import type { ConnectionPool } from "../connection/connection_pool";
import { Priority } from "../protocol/protocol";
import type { BurstChunk, BurstStore, MessageAudience } from "./burst_store";
import { FRAMES_PER_CHUNK, OwnBursts, PENDING_STATES } from "./own_bursts";

/** These two equal the limits of package client. */
export const MAX_MESSAGE_COUNT = 32;
export const MAX_MESSAGE_FRAMES = 3000;
/** Equals messageTicketPath of the gateway. */
const TICKET_PATH = "/browser/voice-message-ticket";
const RETRY_INTERVAL_MS = 2000;
/** The messages of an earlier page load are restored in any order, within this time of each other. */
const RESTORE_DELAY_MS = 500;
/** A message waits for an earlier one of another tab at most this many times, since that tab may be suspended. */
const MAX_TAB_WAIT_COUNT = 40;
const TAB_WAIT_MS = 500;
/** Keeps a message whose every ticket is refused from requesting further ones in a loop. */
const MIN_REPLACED_TICKET_AGE_MS = 10_000;

/** Speech without the floor. */
export interface VoiceMessage extends MessageAudience {
  /** Random. With it, a repeated request gets the same token. */
  id: string;
  /** Replaces id in the requests once the servers have refused an earlier ticket. */
  requestId?: string;
  /** The group in which it gets or has its token: capturedGroup or replacedGroup. */
  group: string;
  readonly capturedGroup: string;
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
  /** Why it is never sent. */
  refusal?: string;
  token?: string;
  ticket?: string;
  /** The readUptime() at which this page load got ticket. */
  ticketAt?: number;
  savedFrameCount: number;
  tabWaitCount?: number;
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
  findAudience: (group: string) => MessageAudience = () => ({});
  private store: BurstStore | undefined;

  constructor() {
    this.uploads.onOutcome = ({ group, token, storage }) => {
      const message = this.all.find((other) => other.group === group && other.token === token);
      if (!message || PENDING_STATES.includes(storage)) return;
      if (storage === "stored") {
        message.state = storage;
        this.store?.deleteBurst({ group: message.capturedGroup, token: message.id });
        this.onStored?.(group, BigInt(token));
        return;
      }
      const upload = this.uploads.findBurst({ group, token });
      if (upload) this.uploads.discardBurst(upload);
      const ticketAge = readUptime() - (message.ticketAt ?? -Infinity);
      if (storage === "upload_refused" && ticketAge >= MIN_REPLACED_TICKET_AGE_MS)
        Object.assign(message, { token: undefined, ticket: undefined, requestId: generateId(), dueAt: 0 });
      else Object.assign(message, { state: "refused", refusal: storage });
      void this.saveMessage(message);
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
      ...this.findAudience(group),
      id: generateId(),
      group,
      capturedGroup: group,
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
    if (message.payloads.push(payload) % FRAMES_PER_CHUNK === 0) void this.saveMessage(message);
  }

  finishMessage(message: VoiceMessage, isTruncated: boolean): void {
    Object.assign(message, { state: "waiting", isTruncated: isTruncated || message.isTruncated });
    void this.saveMessage(message);
    // A request in progress may be subject to load shedding.
    for (const other of message.priority === Priority.emergency ? this.all : []) {
      if (other.token === undefined && other.dueAt === Infinity) other.dueAt = 0;
    }
  }

  dismissMessage(message: VoiceMessage): void {
    this.all = this.all.filter((other) => other !== message);
    if (message.state === "stored") return;
    message.state = "refused";
    this.store?.deleteBurst({ group: message.capturedGroup, token: message.id });
    const upload = this.uploads.findBurst({ group: message.group, token: message.token ?? "" });
    if (upload) this.uploads.discardBurst(upload);
  }

  /** Keeps the emergency messages that were spoken in a group for which isWithdrawn is true from calling for help. */
  withholdEmergencies(isWithdrawn: (group: string) => boolean): void {
    for (const message of this.all) {
      const { state, priority, token, capturedGroup: group } = message;
      if (state === "waiting" && priority === Priority.emergency && token === undefined && isWithdrawn(group))
        this.refuseMessage(message, "withdrawn");
    }
  }

  /** Takes the next step for the oldest waiting message of each group. fallbackGroup is set during a cut. */
  sendMessages(pool: Pick<ConnectionPool, "sendCall">, fallbackGroup?: string): void {
    const waiting = this.all.filter(({ state }) => state === "waiting");
    for (const message of waiting) {
      const { capturedGroup, replacedGroup = capturedGroup, token } = message;
      const group = capturedGroup === fallbackGroup ? capturedGroup : replacedGroup;
      if (token === undefined && group !== message.group) Object.assign(message, { group, dueAt: 0 });
    }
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
    const mayWait = !precedesEmergency && (message.tabWaitCount ?? 0) < MAX_TAB_WAIT_COUNT;
    if (mayWait && this.store && this.followsOtherTab(message, await this.store.listLastChunks())) {
      Object.assign(message, {
        tabWaitCount: (message.tabWaitCount ?? 0) + 1,
        dueAt: readUptime() + TAB_WAIT_MS,
      });
      return;
    }
    const {
      requestId: id = message.id,
      group,
      replacedGroup = group,
      priority,
      payloads,
      capturedAt,
    } = message;
    const incidentOpenedAt = group === replacedGroup ? message.incidentOpenedAt : undefined;
    const age = readClock() - capturedAt;
    const body = {
      id,
      group,
      incidentOpenedAt,
      priority,
      age,
      precedesEmergency,
      frameCount: payloads.length,
    };
    const answer = await pool
      .sendCall<{ token: string; ticket: string; refusal: string }>({
        type: "call",
        method: "POST",
        path: TICKET_PATH,
        body,
      })
      .catch(() => undefined);
    // Another request may have been answered, or have replaced this one.
    if (message.token !== undefined || message.state !== "waiting" || message.group !== group) return;
    if (!answer) {
      message.dueAt = readUptime() + RETRY_INTERVAL_MS * (0.5 + Math.random());
    } else if (answer.refusal) {
      this.refuseMessage(message, answer.refusal);
    } else {
      // After a crash, a message that was uploaded without a saved token could get a second one.
      Object.assign(message, {
        token: answer.token,
        ticket: answer.ticket,
        ticketAt: readUptime(),
        dueAt: Infinity,
      });
      await this.saveMessage(message);
      message.dueAt = 0;
    }
  }

  /** Returns whether one of savedMessages, which this tab does not have, must get its token before message. */
  private followsOtherTab(message: VoiceMessage, savedMessages: BurstChunk[]): boolean {
    return savedMessages.some(
      ({ group, token: id, refusal, voiceMessage: other }) =>
        other !== undefined &&
        other.sequence < message.sequence &&
        (other.token ?? refusal) === undefined &&
        [group, other.replacedGroup].includes(message.group) &&
        !this.all.some((own) => own.id === id),
    );
  }

  /** A refusal is saved, because the group's name may belong to other members after a reload. */
  private refuseMessage(message: VoiceMessage, refusal: string): void {
    Object.assign(message, { state: "refused", refusal });
    void this.saveMessage(message);
  }

  private async saveMessage(message: VoiceMessage): Promise<void> {
    const {
      id,
      capturedGroup: group,
      priority,
      sequence,
      token,
      ticket,
      startedAt,
      refusal,
      savedFrameCount,
    } = message;
    const payloads = message.payloads.slice(savedFrameCount);
    const isTruncated = message.isTruncated || message.state === "open";
    const { group: tokenGroup, requestId, replacedGroup, incidentOpenedAt } = message;
    const voiceMessage = {
      priority,
      sequence,
      token,
      tokenGroup,
      requestId,
      replacedGroup,
      incidentOpenedAt,
    };
    await this.store?.saveChunk(
      { group, token: id, ticket, startedAt, isTruncated, wasDelayed: true, refusal, payloads, voiceMessage },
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
    refusal,
    voiceMessage,
  }: BurstChunk): void {
    if (!voiceMessage) return;
    const restored: VoiceMessage = {
      ...voiceMessage,
      group: voiceMessage.tokenGroup ?? group,
      ...{ id: token, capturedGroup: group, ticket, startedAt, payloads, isTruncated, refusal },
      capturedAt: readClock() - Math.max(0, Date.now() - Date.parse(startedAt)),
      state: refusal === undefined ? "waiting" : "refused",
      savedFrameCount: payloads.length,
      dueAt: readUptime() + RESTORE_DELAY_MS,
    };
    this.all = [...this.all, restored].sort((a, b) => a.sequence - b.sequence);
  }
}

function generateId(): string {
  return String(crypto.getRandomValues(new BigUint64Array(1))[0]);
}
