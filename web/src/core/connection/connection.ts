import { ClockOffset, getJumpTotal, hasJumpedSince, readClock } from "../base/clock";
import type { Message } from "../link/format";
import { Link } from "../link/link";
import {
  getAlarmKey,
  decodeFrame,
  encodeFrame,
  formatMessage,
  FRAME_DURATION_MS,
  parseMessage,
  PROTOCOL_VERSION,
  type Alarm,
  type Call,
  type Delegation,
  type Floor,
  type Frame,
  type Hello,
  type Mode,
  type OpenRange,
  type OutputState,
  type Rejection,
  type Reply,
  type Request,
  type GatewayMessage,
  type HandsetEvent,
  type FallbackState,
  type PageMessage,
  type Profile,
  type Selection,
  type Server,
} from "../protocol/protocol";
import { FragmentSizer, INITIAL_FRAGMENT_SIZE, sliceFragment } from "./fragments";

/** A gateway is unresponsive when a ping is unanswered for this long plus two round trips. */
const RESPONSE_TIMEOUT_MS = 200;
const CONGESTED_RESPONSE_TIMEOUT_MS = 500;
/** It is closed after this long plus two of its least round trips. */
const CLOSE_TIMEOUT_MS = 3000;
/** Applies to TCP, TLS and the upgrade, which take three round trips, and again to the hello. */
const CONNECT_TIMEOUT_MS = 5000;
/** Suffices for any link on which a server completes a TLS handshake. */
const LONG_CONNECT_TIMEOUT_MS = 20_000;
/** A pong that has waited for the end of a dead zone says nothing about the link once a faster one has followed. */
const MAX_ROUND_TRIP_EXCESS_MS = 100;
/** The gateway computes the frames' deadlines from the link's delay, and is told when that changes by more. */
const MAX_DELAY_ERROR_MS = 2;
/**
 * A delay above MAX_SINGLE_SAMPLE_DELAY_MS is measured this often at once. The first round trips may have waited for the
 * handshake or for TCP, and their excess shortens the lifetime of every frame until a faster one follows.
 */
const MIN_PONG_COUNT = 5;
const MAX_SINGLE_SAMPLE_DELAY_MS = 25;
/** The frames of one batch arrive within this time. Servers near their capacity send one more than usual. */
const MAX_BATCH_SPREAD_MS = 5;
const USUAL_BATCH_FRAME_COUNT = 4;
/** A jump of the wall clock shortens leases and the frames' lifetimes until the next pong. A larger one causes a ping. */
const MAX_UNMEASURED_JUMP_MS = 20;
const UPLOAD_PAUSE_MS = 100;
const CLOSED_REPLY = {
  error: "The connection closed before the server answered, so the outcome is unknown.",
};
/** Audio or the next talker waits for these, so the link sends copies instead of waiting for a timeout. */
const URGENT_MESSAGE_TYPES = ["mode", "press", "release", "confirm_end"];
const INTERNAL_MESSAGE_TYPES = ["pong", "reply", "announcement", "keepalive"];

/** They share the device's link, in whose queue a message of one waits for those of all. */
const openConnections = new Set<Connection>();

export interface ConnectionListener {
  /** Paces the datagrams. Without it, a connection uses only its WebSocket. */
  readonly audioContext?: AudioContext;
  /** An upload leaves the link to the user's live speech. */
  readonly isTransmitting: boolean;
  /** A press or an alarm needs a gateway, so any will do. */
  readonly isUserWaiting?: boolean;
  /** Why the servers refuse this page, if they do. */
  readonly rejection: Rejection | undefined;
  /** Undefined while the page plays its audio. The hello and each ping state it. */
  readonly outputState: OutputState | undefined;
  /** Resolves to undefined if the page refuses request. */
  signDelegation(request: string, gatewayUrl: string): Promise<Delegation | undefined>;
  getHello(): Hello;
  listOpenRanges(): OpenRange[];
  /** Returns the messages that follow the hello, before any press. */
  listGreetings(): PageMessage[];
  handleMessage(connection: Connection, message: GatewayMessage): void;
  /** expiry is on the local clock. */
  handleFrame(frame: Frame, expiry: number): void;
}

/** The failure of a call. status is that of the admin API, or undefined if the call did not reach it. */
export class CallError extends Error {
  constructor(
    message: string,
    readonly status?: number,
  ) {
    super(message);
  }
}

/** One link to one gateway, which runs a handset on the page's behalf. */
export class Connection {
  readonly link: Link;
  readonly offset = new ClockOffset();
  readonly joinedGroups = new Set<string>();
  /** The gateway's latest report of each watched floor, by group, and of each alarm, by getAlarmKey. */
  readonly floors = new Map<string, Floor>();
  readonly alarms = new Map<string, Alarm>();
  /** The groups in which the gateway is delivering a burst. */
  readonly activeGroups = new Set<string>();
  /** When it last sent a frame of each of those bursts. A larger batch than usual counts as one frame later. */
  readonly latestFrameAt = new Map<string, number>();
  private batchFrameCount = 0;
  private pongCount = 0;
  /** When the gateway last sent anything of each group's bursts. */
  readonly activityAt = new Map<string, number>();
  /** When it last sent a frame of any group. */
  frameAt = -Infinity;
  receivedAt = readClock();
  mode: Mode = "standby";
  isAlarmWatchCurrent = false;
  unreachable: { servers: Server[]; isSample: boolean } = { servers: [], isSample: false };
  /** Whether the gateway's handset has a session with a server. */
  isAttached = false;
  isResponsive = true;
  /** Whether the gateway has said that load makes its audio late, which copies and pings would make worse. */
  isCongested = false;
  /** Until then the page prefers another gateway, because this one is slow or has left a press unanswered. */
  stalledUntil = 0;
  /** Smoothed, in milliseconds. Zero until the first pong. */
  roundTripTime = 0;
  latestRoundTrip = 0;
  isClosed = false;
  /** Whether a profile has answered the latest selection. */
  hasConfirmedSelection = false;
  /** The upload whose fragments are being sent. No other upload may start meanwhile. */
  unsentUpload: { group: string; token: string } | undefined;
  private probedRoundTrip = 0;
  private readonly pendingCalls = new Map<number, (reply: Reply) => void>();
  private unreadProfile: Profile | undefined;
  private watchedGroups: string[] = [];
  private isWatchingAlarms = false;
  fallback: FallbackState = {};
  isDraining = false;
  /** Whether the gateway has said that its host stalls repeatedly. */
  isStalling = false;
  /** Whether the pool has found a gateway that carries the page's group, to replace this one. */
  isMisplaced = false;
  readonly dialedAt = readClock();
  private isBusy = false;
  private hasSentHello = false;
  /** That of the hello, from "locate" until sendHeldHello. */
  private heldDelegation: Delegation | undefined;
  private reportedDelay = 0;
  private reportedOutput: OutputState | undefined;
  private lastCallId = 0;
  private selectionRevision = 0;
  private lastPingAt = readClock();
  private jumpTotalAtPing = getJumpTotal();
  /** The age of the oldest unanswered ping, or undefined if there is none. */
  private unansweredTime: number | undefined = 0;
  private unansweredSince = readClock();
  /** The part of unansweredTime in which the link was delivering the replies to earlier requests. */
  private queuedTime = 0;
  /** Settles when the latest large message has been read. */
  private largeMessageRead = Promise.resolve();

  /**
   * query lets a busy gateway refuse a page that has another one ("spare"), has two others ("moving"), or can try
   * others ("placed"). If tryLocate returns true, "locate" precedes the hello, which then waits for sendHeldHello.
   */
  constructor(
    public server: Server,
    private readonly listener: ConnectionListener,
    query: string,
    readonly hasLongTimeout = true,
    private readonly tryLocate: (isOffered: boolean) => boolean = () => false,
  ) {
    this.link = new Link(
      `${server.url.replace(/^http/, "ws")}/browser/socket${query}`,
      listener.audioContext,
      {
        handleMessage: (data) => this.receiveData(data),
        handleClose: () => this.close(),
      },
    );
    openConnections.add(this);
  }

  get isUsable(): boolean {
    return this.isAttached && this.isResponsive && !this.isClosed;
  }

  /** Whether it is still being opened, and only a slow link can explain that. */
  get isOverdue(): boolean {
    return !this.roundTripTime && (this.unansweredTime ?? 0) > CONNECT_TIMEOUT_MS;
  }

  /** Whether the page is moving to another gateway. */
  get isLeaving(): boolean {
    return this.isDraining || this.isBusy || this.isMisplaced;
  }

  get isHeld(): boolean {
    return this.heldDelegation !== undefined;
  }

  get hasPendingCall(): boolean {
    return this.pendingCalls.size > 0;
  }

  setMode(mode: Mode): void {
    if (mode === this.mode || !this.hasSentHello) return;
    this.mode = mode;
    if (mode === "standby") this.activeGroups.forEach((group) => this.endBurst(group));
    const lastTokens = mode === "primary" ? this.listener.getHello().lastTokens : undefined;
    const openRanges = mode === "primary" ? this.listener.listOpenRanges() : [];
    this.send({ type: "mode", mode, lastTokens, openRanges: openRanges.length > 0 ? openRanges : undefined });
  }

  sendHeldHello(): void {
    if (this.heldDelegation) this.sendHello(this.heldDelegation);
  }

  send(message: PageMessage): void {
    if (message.type === "upload") void this.sendFragments(message);
    else this.sendData(formatMessage(message), URGENT_MESSAGE_TYPES.includes(message.type));
  }

  /** Returns the gateway's latest profile once. Each sendSelection is answered with a new one. */
  takeProfile(): Profile | undefined {
    const profile = this.unreadProfile;
    this.unreadProfile = undefined;
    return profile;
  }

  sendSelection(selection: Selection): void {
    if (!this.hasSentHello) return;
    this.unreadProfile = undefined;
    this.hasConfirmedSelection = false;
    this.send({ type: "selection", selection, revision: ++this.selectionRevision });
  }

  watchFloors(groups: string[]): void {
    if (!this.isAttached || groups.join("\n") === this.watchedGroups.join("\n")) return;
    this.watchedGroups = groups;
    for (const group of this.floors.keys()) {
      if (!groups.includes(group)) this.floors.delete(group);
    }
    this.send({ type: "watch", groups });
  }

  watchAlarms(): void {
    if (!this.hasSentHello || this.isWatchingAlarms) return;
    this.isWatchingAlarms = true;
    this.send({ type: "watch_alarms" });
  }

  sendFrame(frame: Frame): void {
    this.sendData(encodeFrame(frame));
  }

  /** The gateway executes call with the page's credentials. A failure is a CallError. */
  async sendCall(call: Call): Promise<unknown> {
    const id = ++this.lastCallId;
    const reply = await this.readFragments(
      id,
      await this.sendRequest({ ...call, fragmentSize: INITIAL_FRAGMENT_SIZE }, id),
      true,
    );
    if (reply.error) throw new CallError(reply.error, reply.status);
    return reply.body;
  }

  /** Counts elapsedTime against the timeouts, and sends a ping once per pingInterval. */
  checkLiveness(elapsedTime: number, pingInterval: number): void {
    this.link.advance();
    if (this.unansweredTime !== undefined) {
      this.unansweredTime += elapsedTime;
      const timeout = this.isCongested ? CONGESTED_RESPONSE_TIMEOUT_MS : RESPONSE_TIMEOUT_MS;
      this.isResponsive = this.unansweredTime <= timeout + 2 * this.roundTripTime;
      if (this.unansweredTime - this.queuedTime > this.getCloseTimeout()) this.close();
    }
    const hasOutputChanged = this.hasSentHello && this.listener.outputState !== this.reportedOutput;
    const isDue = readClock() - this.lastPingAt >= pingInterval || hasOutputChanged;
    if (isDue || getJumpTotal() - this.jumpTotalAtPing > MAX_UNMEASURED_JUMP_MS) this.sendPing();
  }

  /** isLate says that audio has just become overdue. The gateway then makes TCP retransmit sooner. */
  sendPing(isLate = false): void {
    this.lastPingAt = readClock();
    this.jumpTotalAtPing = getJumpTotal();
    if (this.unansweredTime === undefined) [this.unansweredTime, this.unansweredSince] = [0, this.lastPingAt];
    this.reportedDelay = this.offset.estimateDelay();
    const output = (this.reportedOutput = this.listener.outputState);
    const [linkDelay, wallClockOffset] = [this.reportedDelay, this.offset.estimateWallClockOffset()];
    this.send({ type: "ping", sentAt: this.lastPingAt, linkDelay, wallClockOffset, isLate, output });
  }

  close(): void {
    this.isClosed = true;
    openConnections.delete(this);
    this.link.close();
    this.pendingCalls.forEach((settle) => settle(CLOSED_REPLY));
    this.pendingCalls.clear();
  }

  private getCloseTimeout(): number {
    if (this.roundTripTime) return CLOSE_TIMEOUT_MS + 4 * this.offset.estimateDelay();
    return this.hasLongTimeout ? LONG_CONNECT_TIMEOUT_MS : CONNECT_TIMEOUT_MS;
  }

  private sendRequest(request: Request, id = ++this.lastCallId): Promise<Reply> {
    if (this.isClosed) return Promise.resolve(CLOSED_REPLY);
    const sentAt = readClock();
    return new Promise((resolve) => {
      this.pendingCalls.set(id, (reply) => {
        if (!this.isClosed) openConnections.forEach((connection) => connection.deductQueueing(sentAt));
        resolve(reply);
      });
      this.send({ ...request, id });
    });
  }

  /** The reply to a request of requestedAt has arrived, which a later ping of this connection could not overtake. */
  private deductQueueing(requestedAt: number): void {
    if (this.roundTripTime && requestedAt <= this.unansweredSince) this.queuedTime = this.unansweredTime ?? 0;
  }

  /** Returns the whole message of which reply may be the first fragment. A call leaves the link to the alarms. */
  private async readFragments(id: number, reply: Reply, isCall: boolean): Promise<Reply> {
    const sizer = new FragmentSizer(() => this.probeRoundTrip(), this.probedRoundTrip);
    let text = "";
    while (reply.fragment !== undefined && !reply.isLast) {
      text += reply.fragment;
      if (isCall) await Promise.allSettled(Array.from(openConnections, (open) => open.largeMessageRead));
      const sentAt = readClock();
      reply = await this.sendRequest({ type: "read_reply", fragmentSize: sizer.size }, id);
      if (!reply.isLast) await this.adaptFragmentSize(sizer, sentAt);
    }
    return reply.fragment === undefined ? reply : (parseMessage(text + reply.fragment) as Reply);
  }

  private async readLargeMessage(id: number): Promise<void> {
    const message = await this.readFragments(id, { fragment: "" }, false);
    if (!this.isClosed) this.dispatchMessage(message as GatewayMessage);
  }

  private async sendFragments(message: Extract<PageMessage, { type: "upload" }>): Promise<void> {
    this.unsentUpload = message;
    const sizer = new FragmentSizer(() => this.probeRoundTrip(), this.probedRoundTrip);
    for (let remainder = formatMessage(message); remainder !== "" && !this.isClosed;) {
      if (this.listener.isTransmitting) {
        await new Promise((resolve) => setTimeout(resolve, UPLOAD_PAUSE_MS));
        continue;
      }
      const [text, sentAt] = [sliceFragment(remainder, sizer.size), readClock()];
      remainder = remainder.slice(text.length);
      await this.sendRequest({ type: "fragment", text, isLast: remainder === "" });
      if (remainder !== "") await this.adaptFragmentSize(sizer, sentAt);
    }
    this.unsentUpload = undefined;
  }

  private adaptFragmentSize(sizer: FragmentSizer, sentAt: number): Promise<void> {
    return sizer.adaptSize(readClock() - sentAt, 2 * this.offset.estimateDelay());
  }

  /** The gateway confirms an empty fragment at once, and it changes no message. */
  private async probeRoundTrip(): Promise<number> {
    const sentAt = readClock();
    await this.sendRequest({ type: "fragment", text: "", isLast: false });
    this.probedRoundTrip = readClock() - sentAt;
    return this.probedRoundTrip;
  }

  private sendData(data: Message, isUrgent = false): void {
    if (this.hasSentHello && !this.isClosed) this.link.send(data, isUrgent);
  }

  private receiveData(data: string | ArrayBuffer): void {
    this.receivedAt = readClock();
    if (typeof data !== "string") {
      const frame = decodeFrame(data);
      this.batchFrameCount =
        this.receivedAt - this.frameAt > MAX_BATCH_SPREAD_MS ? 1 : this.batchFrameCount + 1;
      this.frameAt = this.receivedAt;
      this.activityAt.set(frame.group, this.receivedAt);
      const extension = this.batchFrameCount > USUAL_BATCH_FRAME_COUNT ? FRAME_DURATION_MS : 0;
      if (this.activeGroups.has(frame.group))
        this.latestFrameAt.set(frame.group, this.receivedAt + extension);
      this.listener.handleFrame(frame, this.offset.convertToLocal(frame.time));
      return;
    }
    this.dispatchMessage(parseMessage(data));
  }

  private dispatchMessage(message: GatewayMessage): void {
    this.applyMessage(message);
    if (!INTERNAL_MESSAGE_TYPES.includes(message.type)) this.listener.handleMessage(this, message);
  }

  private applyMessage(message: GatewayMessage): void {
    switch (message.type) {
      case "pong":
        this.isStalling = message.isStalling ?? false;
        this.applyPong(message.sentAt, message.now);
        break;
      case "reply":
        this.pendingCalls.get(message.id)?.(message);
        this.pendingCalls.delete(message.id);
        break;
      case "selection_request":
        this.sendSelection(this.listener.getHello().selection);
        break;
      case "large_message":
        this.largeMessageRead = this.readLargeMessage(message.id);
        break;
      case "servers":
        // The gateway lists its own server first. The URL in use is known to be reachable, so it is kept.
        this.server = { ...this.server, ...message.servers[0], url: this.server.url };
        break;
      case "placement":
        this.server = { ...this.server, ...message.sender, url: this.server.url };
        break;
      case "profile":
        this.hasConfirmedSelection = message.revision === this.selectionRevision;
        if (this.hasConfirmedSelection) this.unreadProfile = message;
        break;
      case "fallback":
        this.fallback = message.fallback;
        break;
      case "delegation_request":
        void this.answerDelegationRequest(message.request, message.offersPlacement ?? false);
        break;
      case "floor":
        if (this.watchedGroups.includes(message.floor.group))
          this.floors.set(message.floor.group, message.floor);
        break;
      case "alarms":
        this.isAlarmWatchCurrent = message.isCurrent;
        for (const alarm of message.alarms) this.alarms.set(getAlarmKey(alarm), alarm);
        break;
      case "unreachable_servers":
        this.unreachable = message;
        break;
      case "draining":
        this.isDraining = true;
        break;
      case "busy":
        this.isBusy = message.isBusy;
        break;
      case "congestion":
        this.isCongested = message.isCongested;
        break;
      case "announcement":
        this.activityAt.set(message.group, this.receivedAt);
        break;
      case "event":
        this.applyEvent(message.event);
    }
  }

  /** The gateway's first message is such a request, and the hello answers it. */
  private async answerDelegationRequest(request: string, offersPlacement: boolean): Promise<void> {
    const delegation = await this.listener.signDelegation(request, this.server.url);
    if (!delegation) {
      this.close();
    } else if (this.hasSentHello) {
      this.send({ type: "delegation", delegation });
    } else if (this.tryLocate(offersPlacement)) {
      [this.heldDelegation, this.unansweredTime] = [delegation, 0];
      const { selection } = this.listener.getHello();
      if (!this.isClosed) this.link.send(formatMessage({ type: "locate", delegation, selection }), false);
    } else {
      this.sendHello(delegation);
    }
  }

  private sendHello(delegation: Delegation): void {
    this.hasSentHello = true;
    this.heldDelegation = undefined;
    this.unansweredTime = 0;
    this.reportedOutput = this.listener.outputState;
    this.send({
      type: "hello",
      version: PROTOCOL_VERSION,
      sentAt: readClock(),
      delegation,
      output: this.reportedOutput,
      statesOutput: true,
      ...this.listener.getHello(),
    });
    for (const message of this.listener.listGreetings()) this.send(message);
  }

  private applyPong(sentAt: number, gatewayTime: number): void {
    const now = readClock();
    this.offset.addSample(sentAt, gatewayTime, now);
    if (!hasJumpedSince(sentAt)) {
      this.latestRoundTrip = now - sentAt;
      const smoothed =
        this.roundTripTime + (now - sentAt - this.roundTripTime) / (this.roundTripTime ? 4 : 1);
      this.roundTripTime = Math.min(smoothed, now - sentAt + MAX_ROUND_TRIP_EXCESS_MS);
    }
    this.unansweredTime = undefined;
    this.queuedTime = 0;
    this.isResponsive = true;
    const delay = this.offset.estimateDelay();
    const isUncertain = ++this.pongCount < MIN_PONG_COUNT && delay > MAX_SINGLE_SAMPLE_DELAY_MS;
    if (isUncertain || Math.abs(delay - this.reportedDelay) > MAX_DELAY_ERROR_MS) this.sendPing();
  }

  private endBurst(group: string): void {
    this.activeGroups.delete(group);
    this.latestFrameAt.delete(group);
  }

  private applyEvent({ type, group, alarm }: HandsetEvent): void {
    // A new gateway reports "not_sent" until its own copy is confirmed, which says nothing about earlier copies.
    if (alarm && alarm.state !== "not_sent") this.alarms.set(getAlarmKey(alarm), alarm);
    if (type === "connected" || type === "disconnected") this.isAttached = type === "connected";
    if (type === "burst_started") {
      this.activeGroups.add(group);
      this.activityAt.set(group, this.receivedAt);
    }
    if (type === "burst_ended" || type === "left") this.endBurst(group);
    if (type === "joined") this.joinedGroups.add(group);
    if (["left", "interrupted", "join_refused"].includes(type)) this.joinedGroups.delete(group);
  }
}
