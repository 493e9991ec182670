import type { Microphone } from "../../audio/microphone";
import type { Tone } from "../../audio/tones";
import { readClock, readUptime } from "../base/clock";
import { Priority, type HandsetEvent } from "../protocol/protocol";
import { isCaptureGap } from "./capture_gap";
import { MessageRecorder } from "./message_recorder";
import { OwnBursts } from "./own_bursts";
import { Press, type PressConnection } from "./press";

const FAILURE_DISPLAY_MS = 4000;
/** A hold ends if the microphone delivers nothing for this long, so that a permission prompt does not block the group. */
const MICROPHONE_TIMEOUT_MS = 3000;
/** A shorter loss of the gateway is a failover, whose frames are sent again. */
const MAX_UNREACHABLE_MS = 400;

/** The only control that works without the focus. */
export const HEADSET_CONTROL = "headset";

/** Connects the talk controls to presses, the microphone and the floor tones. */
export class Transmitter {
  /** The latest press, which may have ended. */
  press: Press | undefined;
  readonly bursts = new OwnBursts();
  readonly recorder: MessageRecorder;
  /** False while the speech of the current hold does not reach the listeners in time. */
  isLive = true;
  /** The terms of a press whose controls are down, and which has no group yet. */
  waitingPress: Pick<Press, "priority" | "requestsOrder"> | undefined;
  private lastRequest = 0;
  /** The buttons and keys that are down. The press lasts until the last one is released. */
  private readonly heldControls = new Set<string>();
  /** The latest press whose voice message was discarded. */
  private shortMessagePress: Press | undefined;
  private failedAt = -Infinity;
  private lastCaptureAt = 0;
  private lastReachableAt = 0;

  constructor(
    private readonly microphone: Pick<
      Microphone,
      "acquireDevice" | "startCapture" | "flushCapture" | "pauseCapture" | "stopCapture"
    >,
    private readonly playTone: (tone: Tone) => void,
    private readonly onChange: (press: Press) => void,
  ) {
    this.recorder = new MessageRecorder(microphone, playTone);
  }

  /** Whether the microphone is, or is about to be, open. */
  get isTalking(): boolean {
    return this.press?.phase === "holding" || this.recorder.isRecording;
  }

  get isButtonDown(): boolean {
    return this.heldControls.size > 0;
  }

  /** Whether the latest press can still capture speech. */
  get isPressInUse(): boolean {
    return this.press?.isOpen === true || this.recorder.isRecording;
  }

  /** Whether the user talks or waits to. A button that stays down after the end of its press does not count. */
  get isTransmitting(): boolean {
    return this.isButtonDown && (this.isPressInUse || this.waitingPress !== undefined);
  }

  /** Why the latest press failed, while the user should see it. */
  get recentFailure(): string | undefined {
    if (this.waitingPress) return undefined;
    if (!this.isButtonDown && readClock() - this.failedAt >= FAILURE_DISPLAY_MS) return undefined;
    return this.press && this.press === this.shortMessagePress ? "message_too_short" : this.press?.reason;
  }

  isHeld(control: string): boolean {
    return this.heldControls.has(control);
  }

  /** Without a group, the press waits for resumePress. */
  pressButton(control: string, group: string | undefined, priority: Priority, requestsOrder = false): void {
    const wasButtonDown = this.isButtonDown;
    this.heldControls.add(control);
    this.waitingPress = group === undefined ? { priority, requestsOrder } : undefined;
    if (group === undefined) return;
    // Emergency ends a voice message, because the floor may be available again.
    const isInUse =
      this.press?.isOpen === true || (this.recorder.isRecording && priority < Priority.emergency);
    if (wasButtonDown && isInUse && this.press?.group === group && priority <= this.press.priority) return;
    this.microphone.flushCapture(() => this.startPress(group, priority, requestsOrder));
  }

  /** Ends the speech of the present press. If its controls are down, they wait for resumePress with priority. */
  suspendPress(priority: Priority): void {
    if (!this.isButtonDown || !this.isPressInUse) return;
    this.waitingPress = { priority, requestsOrder: false };
    this.finishPress(readClock());
  }

  resumePress(group: string): void {
    const terms = this.waitingPress;
    this.waitingPress = undefined;
    if (terms)
      this.microphone.flushCapture(() => this.startPress(group, terms.priority, terms.requestsOrder));
  }

  /** Tells the user that the waiting press, if any, has sent nothing. */
  refuseWaitingPress(): void {
    if (this.waitingPress) this.playTone("refused");
    this.waitingPress = undefined;
  }

  /** Releases control, or each that needs the focus if it is undefined. eventTime is the readUptime() of the input. */
  releaseButton(control?: string, eventTime = readUptime()): void {
    for (const held of this.heldControls)
      if (control === undefined ? held !== HEADSET_CONTROL : held === control) this.heldControls.delete(held);
    if (this.isButtonDown) return;
    this.refuseWaitingPress();
    this.finishPress(readClock() - Math.max(0, readUptime() - eventTime));
  }

  private finishPress(releasedAt: number): void {
    if (!this.press) return;
    this.press.releasedAt = Math.min(this.press.releasedAt, releasedAt);
    // A browser delivers input before the frames that have queued during a stall.
    this.microphone.flushCapture(() => {
      const { press } = this;
      if (press?.isOpen && hasCaptureGap(press, releasedAt)) this.bursts.pauseCapture(press);
      press?.release();
      if (!this.recorder.finishAtRelease() || !press) return;
      [this.shortMessagePress, this.failedAt] = [press, readClock()];
      this.playTone("refused");
      this.onChange(press);
    });
  }

  /** Ends the press without waiting for the microphone. Its end is missing unless the user has just released. */
  handleUnload(): void {
    const { press } = this;
    if (press?.isOpen && (this.isButtonDown || hasCaptureGap(press, press.releasedAt)))
      this.bursts.pauseCapture(press);
    press?.end();
    this.recorder.finish(this.isButtonDown);
  }

  handleEvent(connection: PressConnection, event: HandsetEvent): void {
    this.press?.handleEvent(connection, event);
    this.bursts.handleEvent(connection, event);
    this.recorder.messages.uploads.handleEvent(connection, event);
  }

  /** Records an unanswered press from now on. Its request continues, because coverage may return before the timeout. */
  handleOffline(): void {
    if (this.press?.phase === "requesting" && this.press.releasedAt === Infinity)
      this.recorder.startMessage(this.press);
  }

  checkDeadlines(): void {
    const { press } = this;
    const now = readUptime();
    press?.checkDeadlines();
    if (press?.phase !== "holding") return;
    if (now - this.lastCaptureAt > MICROPHONE_TIMEOUT_MS) {
      press.end(press.frames.length > 0 ? "no_microphone" : "microphone_timeout");
      return;
    }
    if (press.hasTimelyRoute) this.lastReachableAt = now;
    const isLive = !press.isReportedLate && now - this.lastReachableAt <= MAX_UNREACHABLE_MS;
    if (this.isLive && !isLive) this.playTone("notLive");
    if (!isLive) this.bursts.markDelayed(press);
    this.isLive = isLive;
  }

  private startPress(group: string, priority: Priority, requestsOrder: boolean): void {
    this.press?.end();
    this.recorder.finish();
    const handleChange = () => {
      if (press.phase === "holding") this.startHold(press);
      this.handlePhaseChange(press);
    };
    const press: Press = new Press(group, ++this.lastRequest, priority, handleChange, requestsOrder);
    this.press = press;
    if (priority < Priority.emergency && this.bursts.isFull) {
      press.end("device_full");
      return;
    }
    void this.acquireDevice(press);
    this.onChange(press);
  }

  private acquireDevice(press: Press): Promise<void> {
    return this.microphone.acquireDevice(() => press.end("no_microphone"));
  }

  private startHold(press: Press): void {
    // Frames from before the grant belong to an offline press's message, and must not go out live.
    this.microphone.flushCapture(() => {
      if (press.phase !== "holding") return;
      this.recorder.detachPress(false);
      void this.acquireDevice(press).then(() => this.startCapture(press));
    });
  }

  private startCapture(press: Press): void {
    press.checkDeadlines();
    if (press.phase !== "holding") return;
    this.playTone("granted");
    this.bursts.resumeCapture(press);
    this.microphone.startCapture((payload, capturedAt) => {
      this.lastCaptureAt = readUptime();
      if (capturedAt > press.releasedAt) return;
      if (hasCaptureGap(press, capturedAt)) this.bursts.resumeCapture(press);
      press.sendFrame(payload, capturedAt);
      if (press.phase !== "holding") {
        this.recorder.addFrame(payload, capturedAt);
        return;
      }
      this.bursts.addFrame(press, payload);
      if (press.frames.length === 1) this.onChange(press);
    });
  }

  private handlePhaseChange(press: Press): void {
    if (press.phase === "queued") this.playTone("queued");
    if (press.phase === "holding") {
      this.lastCaptureAt = this.lastReachableAt = readUptime();
      this.isLive = true;
    }
    if (press.phase === "paused") {
      this.microphone.pauseCapture();
      this.bursts.pauseCapture(press);
      if (press.frames.length > 0) this.playTone("notLive");
    }
    const isContinued =
      this.isButtonDown && press.releasedAt === Infinity && this.recorder.continuePress(press);
    const mustStopTalking =
      press.phase === "queued" || press.phase === "paused" || press.reason !== undefined;
    if (mustStopTalking && !isContinued && this.recorder.isRecording)
      this.recorder.detachPress(this.isButtonDown);
    if (!press.isOpen) {
      if (!this.recorder.isRecording) this.microphone.stopCapture();
      this.bursts.endCapture(press, press.reason !== undefined && !isContinued);
    }
    if (press.reason) {
      this.failedAt = readClock();
      if (!isContinued) this.playTone(press.token === 0n ? "refused" : "revoked");
    }
    this.onChange(press);
  }
}

/** Returns whether the microphone has omitted speech between the last frame of press and time. */
function hasCaptureGap(press: Press, time: number): boolean {
  return isCaptureGap(press.frames.at(-1)?.capturedAt, time);
}
