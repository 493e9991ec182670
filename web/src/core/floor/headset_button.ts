import { readStoredValue, writeStoredValue } from "../base/storage";
import { HEADSET_CONTROL, type Transmitter } from "./transmitter";

/** The setting belongs to the device, not to an account. v1 is the format's version. */
const STORAGE_KEY = "ringtalk.headset-button.v1";
/** Chromium sends media keys only to a page that has played media of more than 5 s. */
const SILENCE_DURATION_SECONDS = 6;
const SILENCE_SAMPLE_RATE = 8000;
/** Only "play" starts a press, because a headset also sends "pause" when it is taken off. */
const RELEASE_ACTIONS = ["pause", "stop"] as const;

/**
 * Makes the play button of a headset or keyboard a talk control through the Media Session API, also in a hidden tab.
 * The API reports no release, so one click starts the press and the next one ends it.
 */
export class HeadsetButton {
  /** Plays during a press, so that the system takes the next click for "pause". Undefined while the button is off. */
  private silence: HTMLAudioElement | undefined;

  constructor(
    private readonly transmitter: Pick<Transmitter, "isHeld" | "releaseButton">,
    private readonly pressTalk: (control: string) => void,
    signal: AbortSignal,
  ) {
    if (HeadsetButton.isSupported() && readStoredValue(localStorage, STORAGE_KEY) === true) this.attach();
    // A browser plays media only after an interaction.
    for (const gesture of ["pointerup", "keydown"])
      addEventListener(gesture, () => this.acquireSession(), { capture: true, signal });
    signal.addEventListener("abort", () => this.detach());
  }

  static isSupported(): boolean {
    return "mediaSession" in navigator;
  }

  /**
   * It is off by default, because it takes the button from other applications, and a car can send "play" by itself.
   * Turn it on to talk without looking at the page. See journal/page-playout.md.
   */
  get isEnabled(): boolean {
    return this.silence !== undefined;
  }

  setEnabled(isEnabled: boolean): void {
    writeStoredValue(localStorage, STORAGE_KEY, isEnabled);
    this.detach();
    if (isEnabled) this.attach();
  }

  /** Call it when a press has failed, so that the next click starts a new one. */
  release(): void {
    if (!this.transmitter.isHeld(HEADSET_CONTROL)) return;
    this.transmitter.releaseButton(HEADSET_CONTROL);
    this.silence?.pause();
  }

  private attach(): void {
    this.silence = Object.assign(new Audio(URL.createObjectURL(createSilentWav())), { loop: true });
    navigator.mediaSession.metadata = new MediaMetadata({ title: "Ringtalk", artist: "Play to talk" });
    navigator.mediaSession.setActionHandler("play", () => this.press());
    for (const action of RELEASE_ACTIONS)
      navigator.mediaSession.setActionHandler(action, () => this.release());
    this.acquireSession();
  }

  private detach(): void {
    if (!this.silence) return;
    this.release();
    for (const action of ["play", ...RELEASE_ACTIONS] as const)
      navigator.mediaSession.setActionHandler(action, null);
    URL.revokeObjectURL(this.silence.src);
    this.silence.removeAttribute("src");
    this.silence.load();
    this.silence = undefined;
  }

  /** The system sends the button to the application that has played last. */
  private acquireSession(): void {
    if (!this.silence?.paused) return;
    this.silence.play().then(
      () => this.transmitter.isHeld(HEADSET_CONTROL) || this.silence?.pause(),
      () => undefined, // The next interaction tries again.
    );
  }

  private press(): void {
    // A system that has not noticed the playback sends "play" for the second click too.
    if (this.transmitter.isHeld(HEADSET_CONTROL)) this.release();
    else {
      this.pressTalk(HEADSET_CONTROL);
      this.acquireSession();
    }
  }
}

/** Returns a mono WAV file with 16-bit samples. */
function createSilentWav(): Blob {
  const samples = new Int16Array(SILENCE_DURATION_SECONDS * SILENCE_SAMPLE_RATE);
  const format = [
    Uint16Array.of(1, 1),
    Uint32Array.of(SILENCE_SAMPLE_RATE, 2 * SILENCE_SAMPLE_RATE),
    Uint16Array.of(2, 16),
  ];
  const createChunk = (name: string, ...parts: BlobPart[]) =>
    new Blob([name, Uint32Array.of(new Blob(parts).size), ...parts], { type: "audio/wav" });
  return createChunk("RIFF", "WAVE", createChunk("fmt ", ...format), createChunk("data", samples));
}
