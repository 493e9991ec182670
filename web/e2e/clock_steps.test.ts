import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

const HOUR_MS = 3_600_000;

declare global {
  interface Window {
    /** How far the wall clock is ahead, and how long the monotonic clock has stood still, in milliseconds. */
    clockErrors: { step: number; suspend: number };
  }
}

/** Runs in the page before its own scripts. The audio thread keeps the host's clock, so its messages are converted. */
function installClockErrors(): void {
  const errors = (window.clockErrors = { step: 0, suspend: 0 });
  const [readWallClock, readMonotonicClock] = [Date.now, performance.now.bind(performance)];
  Date.now = () => readWallClock() + errors.step;
  performance.now = () => readMonotonicClock() - errors.suspend;
  window.AudioWorkletNode = class extends AudioWorkletNode {
    constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
      super(context, name, options);
      const postMessage = this.port.postMessage.bind(this.port);
      if (name === "capture") {
        this.port.addEventListener(
          "message",
          ({ data }: MessageEvent<{ wallTime: number } | number | false>) => {
            if (typeof data === "object") data.wallTime += errors.step;
          },
        );
      } else {
        this.port.postMessage = (frame: { expiryWallTime: number }) =>
          postMessage({ ...frame, expiryWallTime: frame.expiryWallTime - errors.step });
      }
    }
  };
}

/** Returns two members of a new group. The clocks of the first follow window.clockErrors. */
async function signInPair(group: string): Promise<[User, User]> {
  const [first, second] = await fixture.signInPair(group, `${group} 1`, `${group} 2`);
  await first.page.context().addInitScript(installClockErrors);
  await first.page.reload();
  await first.waitUntilReady();
  return [first, second];
}

async function stepWallClock({ page }: User, stepMs: number): Promise<void> {
  await page.evaluate((step) => (window.clockErrors.step += step), stepMs);
}

test("a hold outlasts a forward step of the wall clock, and the talker is told of the gap", async () => {
  const [talker, listener] = await signInPair("Hold");
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  await stepWallClock(talker, HOUR_MS);
  await talker.keepTalking(200);
  expect(await listener.listAudibleGroups()).toEqual(["Hold"]);
  expect(await cluster.showGroup("Hold")).toMatchObject({ token: 1, holder: { handset: "Hold 1" } });
  await talker.releaseTalkKey();
  await talker.waitForText(".notice", "Part of your burst is missing");
  await talker.waitForText(".notice", "is stored");
});

test("a request outlasts a forward step of the wall clock", async () => {
  const [talker] = await signInPair("Request");
  await talker.page.evaluate((step) => {
    addEventListener("keydown", () => setTimeout(() => (window.clockErrors.step += step)), { once: true });
  }, HOUR_MS);
  await talker.talkAndStore(25);
});

test("a listener's audio continues after a forward step of the wall clock", async () => {
  const [listener, talker] = await signInPair("Listen");
  await talker.pressTalkKey();
  await listener.listAudibleGroups();
  const stepCount = 8;
  for (let index = 0; index < stepCount; index++) {
    await stepWallClock(listener, 500);
    await talker.keepTalking(50);
  }
  const sequences = (await listener.readProbe()).frames.map(({ sequence }) => sequence);
  expect(sequences.length).toBeGreaterThan(0.75 * stepCount * 50);
});

test("after a suspend that outlasts the lease, the microphone closes at once and stays closed", async () => {
  const [talker, successor] = await signInPair("Suspend");
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  const debuggerSession = await talker.page.context().newCDPSession(talker.page);
  await debuggerSession.send("Debugger.enable");
  const isOpenAfterSuspend = talker.page.evaluate(async () => {
    window.setDownlinkStalled(true);
    const suspendedAt = performance.now();
    // eslint-disable-next-line no-debugger
    debugger;
    window.clockErrors.suspend += performance.now() - suspendedAt;
    window.resetProbe();
    await new Promise((resolve) => setTimeout(resolve, 100));
    const isOpen = window.microphoneTrack?.enabled;
    window.setDownlinkStalled(false);
    return isOpen;
  });
  await successor.pressTalkKey();
  await debuggerSession.detach();
  expect(await isOpenAfterSuspend).toBe(false);
  await talker.waitForText(".notice", "The end of your burst is missing");
  expect((await talker.readProbe()).microphoneOpenCount).toBe(0);
});
