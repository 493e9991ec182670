import { beforeEach, expect, test, vi } from "vitest";
import * as clock from "./clock";
import type { Press } from "./press";
import { Priority, type Frame, type HandsetEvent, type PageMessage } from "./protocol";
import { Transmitter } from "./transmitter";

/** Above 2^53, where a JavaScript number would round it. */
const TOKEN = 2n ** 62n + 1n;

/** Records what a press sends to one gateway, whose clock equals the local one. */
class RecordingGateway {
  readonly offset = new clock.ClockOffset();
  readonly log: (string | number)[] = [];

  constructor() {
    this.offset.addSample(0, 0, 0);
  }

  send(message: PageMessage) {
    this.log.push(
      message.type === "press" ? `press ${message.request} from ${message.nextSequence}` : message.type,
    );
  }

  sendFrame(frame: Frame) {
    this.log.push(frame.sequence);
  }

  async emitEvent(type: HandsetEvent["type"], fields: Partial<HandsetEvent> = {}) {
    press.handleEvent(this, { type, group: "north", request: 1, token: String(TOKEN), ...fields });
    await Promise.resolve();
  }

  grantFloor(fields: Partial<HandsetEvent> = {}) {
    return this.emitEvent("granted", { leaseExpiry: now + 3000, ...fields });
  }
}

const microphone = {
  acquireDevice: vi.fn<(onFailure: () => void) => Promise<void>>(() => Promise.resolve()),
  startCapture: vi.fn(),
  stopCapture: vi.fn(() => Promise.resolve()),
};
let now: number;
let tones: string[];
let transmitter: Transmitter;
let press: Press;
let first: RecordingGateway;
let second: RecordingGateway;

beforeEach(() => {
  vi.clearAllMocks();
  vi.spyOn(clock, "readClock").mockImplementation(() => now);
  [now, tones, first, second] = [0, [], new RecordingGateway(), new RecordingGateway()];
  transmitter = new Transmitter(
    microphone,
    (tone) => tones.push(tone),
    (changed) => (press = changed),
  );
  transmitter.pressButton("north", Priority.normal);
  press.moveTo(first);
});

function captureFrames(...times: number[]) {
  for (now of times) press.sendFrame(new Uint8Array(1), now);
}

test("a grant after the release never opens the microphone", async () => {
  await first.emitEvent("queued", { position: 2 });
  await transmitter.releaseButton();
  await first.grantFloor();
  expect(microphone.startCapture).not.toHaveBeenCalled();
  expect(tones).toEqual(["queued"]);
  expect(first.log).toContain("release");
});

test("a grant whose lease expired in transit never opens the microphone", async () => {
  await first.emitEvent("queued", { position: 1 });
  now = 5000;
  await first.grantFloor({ leaseExpiry: 4000 });
  expect(microphone.startCapture).not.toHaveBeenCalled();
  expect(press.reason).toBe("lease_expired");
});

test("an unanswered press is refused within 2 s, and cancelled", async () => {
  now = 1950;
  await first.grantFloor();
  expect(press.reason).toBe("no_quorum");
  expect(tones).toEqual(["refused"]);
  expect(first.log).toEqual(["press 1 from 0", "release"]);
});

test("lease expiry on the local clock is final", async () => {
  await first.grantFloor();
  captureFrames(2900);
  now = 3000;
  await first.emitEvent("lease_renewed", { leaseExpiry: 5000 });
  captureFrames(3020);
  expect(first.log).toEqual(["press 1 from 0", 0, "release"]);
  expect(tones).toEqual(["granted", "revoked"]);
  expect(microphone.stopCapture).toHaveBeenCalled();
});

test("a move keeps the token, resends recent frames and is make-before-break", async () => {
  await first.grantFloor();
  captureFrames(100, 800, 900);
  press.moveTo(second);
  captureFrames(920);
  await second.grantFloor();
  captureFrames(940);
  expect(first.log).toEqual(["press 1 from 0", 0, 1, 2, 3, "abandon"]);
  expect(second.log).toEqual(["press 1 from 1", 1, 2, 3, 4]);
  expect(press.token).toBe(TOKEN);
  expect(tones).toEqual(["granted"]);
});

test("a release during a move follows the last frame", async () => {
  await first.grantFloor();
  captureFrames(20);
  press.moveTo(second);
  await transmitter.releaseButton();
  await second.grantFloor();
  expect(second.log).toEqual(["press 1 from 0", 0, "release"]);
});

test("a hold does not continue under another token", async () => {
  await first.grantFloor();
  press.moveTo(second);
  await second.grantFloor({ token: String(TOKEN + 1n) });
  expect(press.phase).toBe("ended");
});

test("no_quorum does not end an acknowledged request that has moved", async () => {
  await first.emitEvent("queued", { position: 1 });
  press.moveTo(second);
  await second.emitEvent("refused", { reason: "no_quorum" });
  expect(press.phase).toBe("queued");
  expect(second.log).toEqual(["press 1 from 0", "press 1 from 0"]);
});

test("a hold returns to its previous gateway without a new request", async () => {
  await first.grantFloor();
  press.moveTo(second);
  press.moveTo(first);
  captureFrames(20);
  await first.emitEvent("lease_renewed", { leaseExpiry: 3020 });
  expect(first.log).toEqual(["press 1 from 0", 0]);
  expect(second.log).toEqual(["press 1 from 0", "abandon"]);
});

test("a press that was cancelled during an outage is not sent after reconnection", async () => {
  await transmitter.releaseButton();
  now = 60_000;
  press.moveTo(second);
  expect(second.log).toEqual([]);
});

test("the grant of an earlier press is ignored", async () => {
  await transmitter.releaseButton();
  transmitter.pressButton("north", Priority.normal);
  press.moveTo(first);
  await first.grantFloor({ request: 1 });
  expect(press.phase).toBe("requesting");
});

test("a microphone failure frees the floor", async () => {
  await first.grantFloor();
  microphone.acquireDevice.mock.lastCall?.[0]();
  expect(press.reason).toBe("no_microphone");
  expect(first.log).toContain("release");
});
