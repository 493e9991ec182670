import { readClock, readUptime } from "../base/clock";
import type { Connection } from "../connection/connection";
import {
  FRAME_DURATION_MS,
  MAX_FRAME_LIFETIME_MS,
  type HandsetEvent,
  type Priority,
} from "../protocol/protocol";
import { Lease } from "./lease";

/** A request or release that no gateway has answered ends after this long. Tick latency keeps it under 2 s. */
const ANSWER_TIMEOUT_MS = 1900;
/** A release that no gateway has confirmed is repeated to each new one for this long. */
const RELEASE_TIMEOUT_MS = 60_000;
/** Frames younger than this are sent again when the press moves; listeners discard the duplicates. */
const RESEND_WINDOW_MS = 300;
/** A frame is confirmed within a round trip, the duration of its batch, and this margin for the servers and jitter. */
const CONFIRMATION_MARGIN_MS = 35;
/** The latest confirmation shows the size of a batch, unless that is still growing or had a backlog. */
const [MIN_BATCH_FRAME_COUNT, MAX_BATCH_FRAME_COUNT] = [3, 5];
/**
 * A gateway can overestimate a capture time by this much. Each copy is therefore at least this much older than the
 * release, which takes another connection, and so expires before the next hold.
 */
const MIN_COPY_AGE_MS = 50;
/** Exceeds the lifetime of any frame, and a gateway's error in its capture time. */
const SEAL_DELAY_MS = MAX_FRAME_LIFETIME_MS + 2 * MIN_COPY_AGE_MS;
/** A gateway that reaches the controller renews a lease every 700 ms. */
const STALL_TIMEOUT_MS = 1000;
/** A frame's age at the gateway counts as the whole round trip, so beyond this no listener can play it in time. */
const MAX_LIVE_ROUND_TRIP_MS = 320;

export type PressConnection = Pick<
  Connection,
  "send" | "sendFrame" | "offset" | "isUsable" | "isCongested" | "roundTripTime" | "unsentUpload"
>;

/**
 * "paused": the state of the lease is unknown, so nothing is captured until a gateway has answered a ping.
 * "releasing": the hold is over for the user, but no gateway has confirmed the release yet.
 */
export type PressPhase = "requesting" | "queued" | "holding" | "paused" | "releasing" | "ended";

interface Route {
  isGranted: boolean;
  /** Whether a server has acknowledged frames that took this route. */
  hasConfirmedFrames: boolean;
  /** Whether the gateway has reported that the frames do not reach the group's servers in time. */
  isLate: boolean;
  firstSequence: number;
  nextSequence: number;
}

interface CapturedFrame {
  sequence: number;
  capturedAt: number;
  payload: Uint8Array;
}

/** One press of the talk button. It enforces the lease on the local clock and can move between gateways. */
export class Press {
  phase: PressPhase = "requesting";
  position = 0;
  /** Why the press ended, unless the user ended it. */
  reason: string | undefined;
  /** Zero until granted. */
  token = 0n;
  /** Proves the hold in a later upload. */
  ticket: string | undefined;
  /** All frames of the hold, by sequence. */
  readonly frames: CapturedFrame[] = [];
  /** The readClock() at which the user released the last control. */
  releasedAt = Infinity;
  /** The grant may be for ordinary speech despite requestsOrder. */
  isOrder = false;
  /** The group may limit the member to less than the requested priority. */
  grantedPriority: Priority | undefined;
  private readonly lease = new Lease();
  /** A readUptime() value. */
  private phaseStartedAt = readUptime();
  /** The readUptime() at which the target last answered, or became the target. */
  private answeredAt = 0;
  /** The readClock() at which the press ceased to be open. */
  private closedAt: number | undefined;
  /** Undefined while the press is open. */
  private repeatReleaseUntil: number | undefined;
  /** The press never holds this token or a lower one, whichever gateway grants it. */
  private declinedToken = 0n;
  private confirmedCount = 0;
  /** Its previous value. A gateway that is a replica can fail before the batch that it confirmed last has left it. */
  private forwardedCount = 0;
  private copiedCount = 0;
  /** The readUptime() at which every frame has expired that the target's own hold does not account for. */
  private sealableAt = -Infinity;
  private target: PressConnection | undefined;
  /** The target and, until it answers, its predecessors: a planned move is make-before-break. */
  private readonly routes = new Map<PressConnection, Route>();

  constructor(
    readonly group: string,
    private readonly request: number,
    readonly priority: Priority,
    private readonly onPhaseChange: () => void,
    readonly requestsOrder = false,
  ) {}

  get isOpen(): boolean {
    return this.phase !== "releasing" && this.phase !== "ended";
  }

  get isReportedLate(): boolean {
    return [...this.routes.values()].every((route) => route.isLate);
  }

  /** The new gateway of a moved hold forwards its frames while the grant waits for an election. */
  get hasTimelyRoute(): boolean {
    return [...this.routes].some(
      ([connection, route]) =>
        (route.isGranted || (route.hasConfirmedFrames && !this.isStalledAt(connection))) &&
        connection.isUsable &&
        connection.roundTripTime < MAX_LIVE_ROUND_TRIP_MS,
    );
  }

  /** Whether only pings can show in time that the target has failed. */
  get awaitsGateway(): boolean {
    if (this.phase === "holding") return this.hasOverdueFrame;
    return this.awaitsAnswer;
  }

  private get awaitsAnswer(): boolean {
    return this.phase === "requesting" || this.phase === "paused" || this.phase === "releasing";
  }

  private get hasOverdueFrame(): boolean {
    const oldest = this.frames[this.confirmedCount];
    if (!oldest || !this.target) return false;
    const batchFrameCount = Math.min(
      Math.max(this.confirmedCount - this.forwardedCount, MIN_BATCH_FRAME_COUNT),
      MAX_BATCH_FRAME_COUNT,
    );
    const allowance = batchFrameCount * FRAME_DURATION_MS + CONFIRMATION_MARGIN_MS;
    return readClock() - oldest.capturedAt > this.target.roundTripTime + allowance;
  }

  /** Returns whether connection owes an answer or a renewal, as a gateway that is cut off does. */
  isStalledAt(connection: PressConnection): boolean {
    const isAnswerDue =
      connection === this.target && (this.phase === "requesting" || this.phase === "holding");
    return isAnswerDue && readUptime() - this.answeredAt > STALL_TIMEOUT_MS;
  }

  usesConnection(connection: PressConnection): boolean {
    return this.routes.has(connection);
  }

  /** Opens the press on connection, under the same request ID, so that it keeps its token or queue position. */
  moveTo(connection: PressConnection): void {
    this.checkDeadlines();
    if (connection === this.target) return;
    this.target = connection;
    this.postponeSeal();
    if (this.phase === "ended") {
      if (readClock() < (this.repeatReleaseUntil ?? 0))
        connection.send({ type: "release", group: this.group, request: this.request });
      return;
    }
    this.answeredAt = readUptime();
    if (!this.routes.has(connection)) this.openRoute(connection);
    this.sendPendingFrames();
    this.sendPendingRelease();
  }

  /** Sends one Opus packet, unless the hold is over. */
  sendFrame(payload: Uint8Array, capturedAt: number): void {
    this.checkDeadlines();
    if (this.phase !== "holding") return;
    this.frames.push({ sequence: this.frames.length, capturedAt, payload });
    this.sendPendingFrames();
  }

  /** Sends the frames that may not have left the gateway through standby too, while a confirmation is overdue. */
  copyOverdueFrames(standby: PressConnection | undefined): void {
    if (!standby || this.routes.has(standby)) return;
    if (this.phase === "ended" || !this.hasOverdueFrame || this.target?.isCongested || standby.isCongested)
      return;
    const now = readClock();
    const latestCapture = (this.closedAt ?? now) - MIN_COPY_AGE_MS;
    for (const frame of this.frames.slice(Math.max(this.copiedCount, this.forwardedCount))) {
      if (now - frame.capturedAt < MIN_COPY_AGE_MS) return;
      this.copiedCount = frame.sequence + 1;
      if (now - frame.capturedAt < RESEND_WINDOW_MS)
        this.transmitFrame(standby, { ...frame, capturedAt: Math.min(frame.capturedAt, latestCapture) });
    }
  }

  /** Releases the floor or cancels the request. This is final: a later grant does not start a hold. */
  release(): void {
    if (!this.isOpen) return;
    this.setPhase("releasing");
    this.sendPendingRelease();
  }

  /** Ends the press without waiting for a gateway. The controller frees the floor only after this release. */
  end(reason?: string): void {
    if (this.phase === "ended") return;
    if (this.isOpen) this.reason = reason;
    this.setPhase("ended");
    // An ended press sends no frame. If only the target has unexpired ones, the next hold need not wait for their expiry.
    for (const connection of this.routes.keys()) {
      const isSealed = connection === this.target && readUptime() >= this.sealableAt;
      const sealedToken = isSealed ? String(this.token) : undefined;
      connection.send({ type: "release", group: this.group, sealedToken });
    }
    this.routes.clear();
  }

  checkDeadlines(): void {
    if (this.token !== 0n) this.applyLeaseState();
    if (!this.awaitsAnswer || readUptime() - this.phaseStartedAt < ANSWER_TIMEOUT_MS) return;
    if (this.phase === "paused") this.end("lease_expired");
    else this.end(this.target?.isUsable ? "no_quorum" : "offline");
  }

  handleEvent(connection: PressConnection, event: HandsetEvent): void {
    // Expiry is final, so it is checked before a renewal can extend the lease.
    this.checkDeadlines();
    const route = this.routes.get(connection);
    const isLiveEvent = event.type === "live_lost" || event.type === "live_restored";
    const isOwnToken = event.group === this.group && BigInt(event.token) === this.token;
    if (route && isLiveEvent && isOwnToken) route.isLate = event.type === "live_lost";
    const { frameCount = 0 } = event;
    if (route && isOwnToken && event.type === "frames_confirmed") {
      route.hasConfirmedFrames = true;
      if (frameCount > this.confirmedCount)
        [this.forwardedCount, this.confirmedCount] = [this.confirmedCount, frameCount];
    }
    if (!route || event.request !== this.request) return;
    if (event.leaseExpiry !== undefined && BigInt(event.token) <= this.declinedToken) return;
    if (connection === this.target) this.answeredAt = readUptime();
    if (event.leaseExpiry !== undefined) this.lease.extendExpiry(connection.offset, event.leaseExpiry);
    if (event.type === "granted") {
      route.isGranted = true;
      this.ticket ??= event.ticket;
      this.grantedPriority = event.priority;
      this.isOrder = event.isOrder ?? false;
      this.handleGrant(BigInt(event.token));
    } else if (event.type === "queued") {
      this.position = event.position ?? 0;
      if (this.phase === "requesting") this.setPhase("queued");
    } else if (event.type === "refused" || event.type === "floor_ended") {
      this.handleEnd(connection, event);
      return;
    }
    if (connection === this.target) this.abandonPreviousRoutes();
  }

  private handleEnd(connection: PressConnection, { reason, token }: HandsetEvent): void {
    if (connection !== this.target) {
      this.abandonRoute(connection);
    } else if (reason === "preempted" && this.isOpen && this.token === 0n && BigInt(token) > 0n) {
      if (BigInt(token) > this.declinedToken) this.declinedToken = BigInt(token);
      this.openRoute(connection);
    } else if (reason === "no_quorum" && this.isOpen && this.phase !== "requesting") {
      // After a move, the target does not know that the request was acknowledged, so its refusal is not final.
      this.openRoute(connection);
    } else {
      if (this.phase === "releasing") this.repeatReleaseUntil = -Infinity;
      this.end(reason);
    }
  }

  private handleGrant(token: bigint): void {
    if (this.lease.getState() === "expired" || (this.token !== 0n && token !== this.token)) {
      this.end("lease_expired");
      return;
    }
    this.token = token;
    this.sendPendingFrames();
    this.sendPendingRelease();
    this.applyLeaseState();
  }

  /** Derives the phase of a granted press from its lease. */
  private applyLeaseState(): void {
    const state = this.lease.getState();
    const phase = state === "valid" ? "holding" : "paused";
    if (state === "expired") this.end("lease_expired");
    else if (this.isOpen && this.phase !== phase) this.setPhase(phase);
  }

  private sendPendingFrames(): void {
    for (const [connection, route] of this.routes) {
      for (const frame of this.frames.slice(route.nextSequence)) this.transmitFrame(connection, frame);
      route.nextSequence = this.frames.length;
    }
  }

  private transmitFrame(connection: PressConnection, { sequence, capturedAt, payload }: CapturedFrame): void {
    if (connection !== this.target || !this.routes.get(connection)?.isGranted) this.postponeSeal();
    const time = connection.offset.convertToGateway(capturedAt);
    connection.sendFrame({ group: this.group, token: this.token, sequence, time, payload });
  }

  /** Runs when a frame takes another path than the target's hold, or when that hold is replaced. */
  private postponeSeal(): void {
    if (this.frames.length > 0) this.sealableAt = readUptime() + SEAL_DELAY_MS;
  }

  /** The release follows the last frame, which during a move waits for the target's grant. */
  private sendPendingRelease(): void {
    if (this.phase !== "releasing" || !this.target) return;
    const route = this.routes.get(this.target);
    if (!route?.isGranted && route?.firstSequence !== this.frames.length) return;
    this.target.send({ type: "release", group: this.group });
  }

  private openRoute(connection: PressConnection): void {
    const { group, request, priority } = this;
    const resendFrom = readClock() - RESEND_WINDOW_MS;
    const nextSequence =
      this.frames.find((frame) => frame.capturedAt > resendFrom)?.sequence ?? this.frames.length;
    this.postponeSeal();
    this.routes.set(connection, {
      isGranted: false,
      hasConfirmedFrames: false,
      isLate: false,
      firstSequence: nextSequence,
      nextSequence,
    });
    // A link delivers its backlog after a dead zone, when the page has refused the press.
    const elapsedTime = this.phase === "requesting" ? readUptime() - this.phaseStartedAt : 0;
    const { offset } = connection;
    const deadline =
      offset.convertToGateway(readClock() + ANSWER_TIMEOUT_MS - elapsedTime) + offset.unmeasuredJump;
    connection.send({
      type: "press",
      group,
      request,
      priority,
      nextSequence,
      deadline,
      ...(this.declinedToken > 0n && { declinedToken: String(this.declinedToken) }),
      ...(this.requestsOrder && { isOrder: true }),
    });
  }

  private abandonPreviousRoutes(): void {
    for (const connection of this.routes.keys()) {
      if (connection !== this.target) this.abandonRoute(connection);
    }
  }

  private abandonRoute(connection: PressConnection): void {
    connection.send({ type: "abandon", group: this.group });
    this.routes.delete(connection);
  }

  private setPhase(phase: PressPhase): void {
    this.phase = phase;
    this.phaseStartedAt = readUptime();
    if (!this.isOpen) this.closedAt ??= readClock();
    if (!this.isOpen) this.repeatReleaseUntil ??= this.target ? readClock() + RELEASE_TIMEOUT_MS : -Infinity;
    this.onPhaseChange();
  }
}
