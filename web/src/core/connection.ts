import { ClockOffset, readClock } from "./clock";
import { decodeFrame, encodeFrame, parseMessage, PROTOCOL_VERSION } from "./protocol";
import type {
  Frame,
  GatewayMessage,
  HandsetEvent,
  PageMessage,
  Profile,
  Selection,
  Server,
} from "./protocol";

/** A gateway is unresponsive when a ping is unanswered for this long plus two round trips. */
const RESPONSE_TIMEOUT_MS = 200;
const CLOSE_TIMEOUT_MS = 3000;
const MAX_SEND_BUFFER_BYTES = 256 * 1024;

export interface ConnectionListener {
  getHello(): { credentials: string; instance: string; selection: Selection };
  handleMessage(connection: Connection, message: GatewayMessage): void;
  /** expiry is on the local clock. */
  handleFrame(frame: Frame, expiry: number): void;
}

/** One WebSocket to one gateway, which runs a handset on the page's behalf. */
export class Connection {
  readonly offset = new ClockOffset();
  readonly joinedGroups = new Set<string>();
  /** Whether the gateway's handset has a session with a server. */
  isAttached = false;
  isResponsive = true;
  isDraining = false;
  isClosed = false;
  private readonly socket: WebSocket;
  private readonly pendingCalls = new Map<number, (reply: { body?: unknown; error?: string }) => void>();
  private unreadProfile: Profile | undefined;
  private lastCallId = 0;
  private selectionRevision = 0;
  private lastPingAt = readClock();
  private roundTripTime = 0;
  /** The age of the oldest unanswered ping, or undefined if there is none. */
  private unansweredTime: number | undefined = 0;

  constructor(
    public server: Server,
    private readonly listener: ConnectionListener,
  ) {
    this.socket = new WebSocket(`${server.url.replace(/^http/, "ws")}/browser/socket`);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () =>
      this.send({ type: "hello", version: PROTOCOL_VERSION, sentAt: readClock(), ...listener.getHello() });
    this.socket.onmessage = (event: MessageEvent<string | ArrayBuffer>) => this.receiveData(event.data);
    this.socket.onclose = () => this.close();
  }

  get isUsable(): boolean {
    return this.isAttached && this.isResponsive && !this.isClosed;
  }

  send(message: PageMessage): void {
    this.sendData(JSON.stringify(message));
  }

  /** Returns the gateway's latest profile once. Each sendSelection is answered with a new one. */
  takeProfile(): Profile | undefined {
    const profile = this.unreadProfile;
    this.unreadProfile = undefined;
    return profile;
  }

  sendSelection(selection: Selection): void {
    if (this.socket.readyState !== WebSocket.OPEN) return;
    this.unreadProfile = undefined;
    this.send({ type: "selection", selection, revision: ++this.selectionRevision });
  }

  sendFrame(frame: Frame): void {
    this.sendData(encodeFrame(frame));
  }

  /** Calls the admin API of the gateway's server with the page's credentials. */
  callAdmin(method: string, path: string, body?: unknown): Promise<unknown> {
    const id = ++this.lastCallId;
    return new Promise((resolve, reject) => {
      this.pendingCalls.set(id, (reply) =>
        reply.error ? reject(new Error(reply.error)) : resolve(reply.body),
      );
      this.send({ type: "call", id, method, path, body });
    });
  }

  /** Counts elapsedTime against the timeouts, and sends a ping once per pingInterval. */
  checkLiveness(elapsedTime: number, pingInterval: number): void {
    if (this.unansweredTime !== undefined) {
      this.unansweredTime += elapsedTime;
      this.isResponsive = this.unansweredTime <= RESPONSE_TIMEOUT_MS + 2 * this.roundTripTime;
      if (this.unansweredTime > CLOSE_TIMEOUT_MS) this.close();
    }
    const now = readClock();
    if (now - this.lastPingAt < pingInterval) return;
    this.lastPingAt = now;
    this.unansweredTime ??= 0;
    this.send({ type: "ping", sentAt: now });
  }

  close(): void {
    this.isClosed = true;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    this.pendingCalls.forEach((settle) => settle({ error: `the connection to ${this.server.name} closed` }));
    this.pendingCalls.clear();
  }

  private sendData(data: string | Uint8Array): void {
    if (this.socket.bufferedAmount > MAX_SEND_BUFFER_BYTES) this.close();
    if (this.socket.readyState === WebSocket.OPEN) this.socket.send(data);
  }

  private receiveData(data: string | ArrayBuffer): void {
    if (typeof data !== "string") {
      const frame = decodeFrame(data);
      this.listener.handleFrame(frame, this.offset.convertToLocal(frame.time));
      return;
    }
    const message = parseMessage(data);
    this.applyMessage(message);
    if (message.type !== "pong" && message.type !== "reply") this.listener.handleMessage(this, message);
  }

  private applyMessage(message: GatewayMessage): void {
    switch (message.type) {
      case "pong":
        this.applyPong(message.sentAt, message.now);
        break;
      case "reply":
        this.pendingCalls.get(message.id)?.(message);
        this.pendingCalls.delete(message.id);
        break;
      case "servers":
        // The gateway lists its own server first. The URL in use is known to be reachable, so it is kept.
        this.server = { ...this.server, ...message.servers[0], url: this.server.url };
        break;
      case "profile":
        if (message.revision === this.selectionRevision) this.unreadProfile = message;
        break;
      case "draining":
        this.isDraining = true;
        break;
      case "event":
        this.applyEvent(message.event);
    }
  }

  private applyPong(sentAt: number, gatewayTime: number): void {
    const now = readClock();
    this.offset.addSample(sentAt, gatewayTime, now);
    this.roundTripTime += (now - sentAt - this.roundTripTime) / (this.roundTripTime ? 4 : 1);
    this.unansweredTime = undefined;
    this.isResponsive = true;
  }

  private applyEvent({ type, group }: HandsetEvent): void {
    if (type === "connected" || type === "disconnected") this.isAttached = type === "connected";
    if (type === "joined") this.joinedGroups.add(group);
    if (["left", "interrupted", "join_refused"].includes(type)) this.joinedGroups.delete(group);
  }
}
