import type { Microphone } from "../audio/microphone";
import type { Tone } from "../audio/tones";
import { readClock } from "./clock";
import { Press } from "./press";
import type { Priority } from "./protocol";

const FAILURE_DISPLAY_MS = 4000;

/** Connects the talk button to presses, the microphone and the floor tones. */
export class Transmitter {
  /** The latest press, which may have ended. */
  press: Press | undefined;
  private lastRequest = 0;
  private isButtonDown = false;
  private failedAt = -Infinity;

  constructor(
    private readonly microphone: Pick<Microphone, "acquireDevice" | "startCapture" | "stopCapture">,
    private readonly playTone: (tone: Tone) => void,
    private readonly onChange: (press: Press) => void,
  ) {}

  /** Why the latest press failed, while the user should see it. */
  get recentFailure(): string | undefined {
    return this.isButtonDown || readClock() - this.failedAt < FAILURE_DISPLAY_MS
      ? this.press?.reason
      : undefined;
  }

  pressButton(group: string, priority: Priority): void {
    if (this.isButtonDown && this.press && priority <= this.press.priority) return;
    this.press?.end();
    this.isButtonDown = true;
    const deviceReady = this.microphone.acquireDevice(() => press.end("no_microphone"));
    const press: Press = new Press(group, ++this.lastRequest, priority, () => {
      if (press.phase === "holding") void deviceReady.then(() => this.startCapture(press));
      this.handlePhaseChange(press);
    });
    this.press = press;
    this.onChange(press);
  }

  async releaseButton(): Promise<void> {
    if (!this.isButtonDown) return;
    this.isButtonDown = false;
    const press = this.press;
    // The frames that are still in the encoder precede the release.
    if (press?.phase === "holding") await this.microphone.stopCapture();
    press?.release();
  }

  private startCapture(press: Press): void {
    press.checkDeadlines();
    if (press.phase !== "holding" || !this.isButtonDown) return;
    this.playTone("granted");
    this.microphone.startCapture((payload, capturedAt) => press.sendFrame(payload, capturedAt));
  }

  private handlePhaseChange(press: Press): void {
    if (press.phase === "queued") this.playTone("queued");
    if (!press.isOpen) void this.microphone.stopCapture();
    if (press.reason) {
      this.failedAt = readClock();
      this.playTone(press.token === 0n ? "refused" : "revoked");
    }
    this.onChange(press);
  }
}
