import type { Microphone } from "../../audio/microphone";
import type { Tone } from "../../audio/tones";
import { readClock } from "../base/clock";
import { isCaptureGap, MAX_CAPTURE_INTERVAL_MS } from "./capture_gap";
import type { Press } from "./press";
import { MAX_MESSAGE_FRAMES, VoiceMessages, type VoiceMessage } from "./voice_messages";

/** Equals client.Reason.PermitsVoiceMessage. */
const MESSAGE_REASONS = ["offline", "no_quorum", "overloaded", "lease_expired"];
/** A user who releases within this many frames has only tapped the button, and is told so. */
const MIN_MESSAGE_FRAMES = 10;

/** Records a press that has lost or not got the floor as a voice message, until the user releases. */
export class MessageRecorder {
  readonly messages = new VoiceMessages();
  /** The latest press that was offline, or ended for one of MESSAGE_REASONS, while its button was down. */
  press: Press | undefined;
  /** The message of that press. It is undefined if too many messages were waiting. */
  message: VoiceMessage | undefined;
  /** Returns whether the servers would accept a message, as far as the page knows. */
  mayTalkIn: (group: string) => boolean = () => false;

  private lastCapturedAt: number | undefined;

  constructor(
    private readonly microphone: Pick<Microphone, "acquireDevice" | "startCapture" | "stopCapture">,
    private readonly playTone: (tone: Tone) => void,
  ) {}

  get isRecording(): boolean {
    return this.message?.state === "open";
  }

  /** Starts the message of a press that has just ended, and returns whether it did. */
  continuePress(press: Press): boolean {
    if (!MESSAGE_REASONS.includes(press.reason ?? "")) return false;
    // The microphone does not open by itself after a suspension, or after a turn that the user has missed.
    const silenceMs = readClock() - (press.frames.at(-1)?.capturedAt ?? -Infinity);
    if (press.reason === "lease_expired" && silenceMs > MAX_CAPTURE_INTERVAL_MS) return false;
    return this.startMessage(press);
  }

  /** Starts the message of press unless that is being recorded, and returns whether it is now. */
  startMessage(press: Press): boolean {
    if (this.isRecording) return true;
    if (!this.mayTalkIn(press.group)) return false;
    const message = this.messages.startMessage(press.group, press.priority);
    [this.press, this.message] = [press, message];
    if (!message) return false;
    this.lastCapturedAt = undefined;
    void this.microphone
      .acquireDevice(() => {
        press.end("no_microphone");
        if (message === this.message) this.interrupt();
      })
      .then(() => {
        if (message.state !== "open") return;
        this.playTone("voiceMessage");
        this.microphone.startCapture((payload, capturedAt) => this.addFrame(payload, capturedAt));
      });
    return true;
  }

  addFrame(payload: Uint8Array, capturedAt: number): void {
    const { message, press } = this;
    if (message?.state !== "open" || !press || capturedAt > press.releasedAt) return;
    message.isTruncated ||= isCaptureGap(this.lastCapturedAt, capturedAt);
    this.lastCapturedAt = capturedAt;
    if (message.payloads.length < MAX_MESSAGE_FRAMES) this.messages.addFrame(message, payload);
    else this.interrupt();
  }

  /** Finishes the message at the user's release. Returns whether it has discarded frames, which the user must be told. */
  finishAtRelease(): boolean {
    const frameCount = this.isRecording ? (this.message?.payloads.length ?? 0) : 0;
    // The end of a live burst is kept, however short it is.
    const minFrameCount = this.press?.frames.length ? 1 : MIN_MESSAGE_FRAMES;
    this.finish(false, minFrameCount);
    return frameCount > 0 && frameCount < minFrameCount;
  }

  /** isTruncated says that the user is still talking. A message below minFrameCount is discarded. */
  finish(isTruncated = false, minFrameCount = 1): void {
    const { message, press } = this;
    if (message?.state !== "open") return;
    this.microphone.stopCapture();
    if (message.payloads.length >= minFrameCount) {
      const endedAt = Math.min(press?.releasedAt ?? Infinity, readClock());
      this.messages.finishMessage(message, isTruncated || isCaptureGap(this.lastCapturedAt, endedAt));
      return;
    }
    this.messages.dismissMessage(message);
    this.press = this.message = undefined;
  }

  /** Ends the message of an offline press that a gateway has answered after all, and keeps even one frame. */
  detachPress(isTruncated: boolean): void {
    this.finish(isTruncated);
    this.press = this.message = undefined;
  }

  private interrupt(): void {
    if (this.isRecording) this.playTone("revoked");
    this.finish(true);
  }
}
