import { beforeEach, expect, test, vi } from "vitest";
import * as clock from "../base/clock";
import { Priority, type Frame, type HandsetEvent, type PageMessage } from "../protocol/protocol";
import { MAX_KEPT_BURSTS } from "./own_bursts";
import type { Press } from "./press";
import { Transmitter } from "./transmitter";

/** Above 2^53, where a JavaScript number would round it. */
const TOKEN = 2n ** 62n + 1n;

/** Records what a press sends to one gateway, whose clock equals the local one. */
class RecordingGateway {
  readonly offset = new clock.ClockOffset();
  isUsable = true;
  isCongested = false;
  roundTripTime = 0;
  unsentUpload: { group: string; token: string } | undefined;
  readonly log: (string | number)[] = [];
  sealedToken: string | undefined;
  declinedToken: string | undefined;
  deadline: number | undefined;

  constructor() {
    this.offset.addSample(0, 0, 0);
  }

  send(message: PageMessage) {
    if (message.type === "release") this.sealedToken = message.sealedToken;
    if (message.type === "press")
      [this.declinedToken, this.deadline] = [message.declinedToken, message.deadline];
    this.log.push(
      message.type === "press" ? `press ${message.request} from ${message.nextSequence}` : message.type,
    );
  }

  sendFrame(frame: Frame) {
    this.log.push(frame.sequence);
  }

  async emitEvent(type: HandsetEvent["type"], fields: Partial<HandsetEvent> = {}) {
    transmitter.handleEvent(this, { type, group: "north", request: 1, token: String(TOKEN), ...fields });
    await Promise.resolve();
  }

  grantFloor(fields: Partial<HandsetEvent> = {}) {
    return this.emitEvent("granted", { leaseExpiry: now + 3000, ...fields });
  }
}

const microphone = {
  acquireDevice: vi.fn<(onFailure: () => void) => Promise<void>>(() => Promise.resolve()),
  startCapture: vi.fn<(onPacket: (packet: Uint8Array, capturedAt: number) => void) => void>(),
  flushCapture: vi.fn((onFlushed: () => void) => onFlushed()),
  pauseCapture: vi.fn(),
  stopCapture: vi.fn(),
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
  vi.spyOn(clock, "readUptime").mockImplementation(() => now);
  [now, tones, first, second] = [0, [], new RecordingGateway(), new RecordingGateway()];
  transmitter = new Transmitter(
    microphone,
    (tone) => tones.push(tone),
    (changed) => (press = changed),
  );
  transmitter.pressButton("talk", "north", Priority.normal);
  press.moveTo(first);
});

function captureFrames(...times: number[]) {
  for (now of times) microphone.startCapture.mock.lastCall?.[0](new Uint8Array(1), now);
}

test("a grant after the release never opens the microphone", async () => {
  await first.emitEvent("queued", { position: 2 });
  transmitter.releaseButton("talk");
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

test.each([false, true])(
  "a hold is sealed only if no other gateway has unexpired frames (moved: %s)",
  async (isMoved) => {
    await first.grantFloor();
    captureFrames(20);
    if (isMoved) press.moveTo(second);
    press.end();
    expect([first.sealedToken, second.sealedToken]).toEqual([isMoved ? undefined : String(TOKEN), undefined]);
  },
);

test.each([
  [1300, false],
  [1400, true],
])(
  "a hold whose frames were copied at 300 ms, and that ends at %d ms, is sealed: %s",
  async (end, isSealed) => {
    await first.grantFloor();
    captureFrames(100, 300);
    press.copyOverdueFrames(second);
    expect(second.log).toEqual([0]);
    captureFrames(end);
    press.end();
    expect(first.sealedToken).toBe(isSealed ? String(TOKEN) : undefined);
  },
);

test.each([
  [1500, false],
  [1600, true],
])("a moved hold that is granted at 500 ms, and that ends at %d ms, is sealed: %s", async (end, isSealed) => {
  await first.grantFloor();
  captureFrames(20);
  press.moveTo(second);
  captureFrames(500);
  await second.grantFloor();
  captureFrames(end);
  press.end();
  expect([first.sealedToken, second.sealedToken]).toEqual([undefined, isSealed ? String(TOKEN) : undefined]);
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

test("frames go through the standby too while the oldest unconfirmed one is overdue", async () => {
  await first.grantFloor();
  captureFrames(0, 20, 40, 110);
  await first.emitEvent("frames_confirmed", { request: undefined, frameCount: 1 });
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([]);
  [now, first.isCongested] = [120, true];
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([]);
  first.isCongested = false;
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([0, 1, 2]);

  const sendFrame = vi.spyOn(second, "sendFrame");
  press.release();
  now = 200;
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([0, 1, 2, 3]);
  expect(sendFrame.mock.lastCall?.[0].time, "50 ms before the release").toBeLessThanOrEqual(70);
});

test("a confirmation is due later while the batches are larger", async () => {
  await first.grantFloor();
  captureFrames(0, 20, 40, 60, 80, 100, 230);
  await first.emitEvent("frames_confirmed", { request: undefined, frameCount: 5 });
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([]);
  now = 240;
  press.copyOverdueFrames(second);
  expect(second.log).toContain(5);
});

test("the standby gets the batch that was confirmed last, and none before it", async () => {
  await first.grantFloor();
  captureFrames(0, 20, 40, 60, 80, 220);
  for (const frameCount of [2, 4, 4])
    await first.emitEvent("frames_confirmed", { request: undefined, frameCount });
  press.copyOverdueFrames(second);
  expect(second.log).toEqual([2, 3, 4]);
});

test("a gateway that renews no lease is stalled while the hold can still move", async () => {
  await first.grantFloor();
  now = 800;
  await first.emitEvent("lease_renewed", { leaseExpiry: 3700 });
  now = 1600;
  expect(press.isStalledAt(first)).toBe(false);
  now = 1900;
  expect([press.isStalledAt(first), press.isStalledAt(second)]).toEqual([true, false]);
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
  transmitter.releaseButton("talk");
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
  expect(second.log).toEqual(["press 1 from 0", 0, "abandon"]);
});

test("a press that was cancelled during an outage is not sent after reconnection", () => {
  transmitter.releaseButton("talk");
  now = 60_000;
  press.moveTo(second);
  expect(second.log).toEqual([]);
});

test("the grant of an earlier press is ignored", async () => {
  transmitter.releaseButton("talk");
  transmitter.pressButton("talk", "north", Priority.normal);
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

test("a press lasts until the last of its controls is released", async () => {
  transmitter.pressButton("emergency", "north", Priority.emergency);
  press.moveTo(first);
  await first.grantFloor({ request: 2 });
  transmitter.releaseButton("talk");
  transmitter.releaseButton("another key");
  expect(press.phase).toBe("holding");
  transmitter.releaseButton("emergency");
  expect(press.phase).toBe("releasing");
});

test("a microphone that delivers nothing frees the floor", async () => {
  await first.grantFloor({ leaseExpiry: 10_000 });
  now = 3100;
  transmitter.checkDeadlines();
  expect([press.reason, transmitter.bursts.latest]).toEqual(["microphone_timeout", undefined]);
});

test("a talker is told while its gateway is unreachable, but not during a short failover", async () => {
  await first.grantFloor();
  const checkLiveAt = (time: number) => {
    captureFrames(time);
    transmitter.checkDeadlines();
    return transmitter.isLive;
  };
  first.isUsable = false;
  expect([checkLiveAt(300), checkLiveAt(600)]).toEqual([true, false]);
  first.isUsable = true;
  expect(checkLiveAt(700)).toBe(true);
  expect([tones, transmitter.bursts.latest?.wasDelayed]).toEqual([["granted", "notLive"], true]);
});

test.each([
  [true, [true, true, false]],
  [false, [false, false, false]],
])(
  "a moved hold is live until its grant is overdue if its frames are confirmed (confirmed: %s)",
  async (isConfirmed, expectedStates) => {
    await first.grantFloor();
    captureFrames(20);
    first.isUsable = false;
    press.moveTo(second);
    if (isConfirmed) await second.emitEvent("frames_confirmed", { request: undefined, frameCount: 1 });
    const states = [500, 1000, 1500].map((time) => {
      captureFrames(time);
      transmitter.checkDeadlines();
      return transmitter.isLive;
    });
    expect(states).toEqual(expectedStates);
  },
);

test("a burst counts as stored only with all of its frames", async () => {
  await first.grantFloor();
  captureFrames(20, 40, 60);
  await first.emitEvent("burst_stored", { frameCount: 2 });
  expect(transmitter.bursts.latest?.storage).toBe("incomplete");
  await second.emitEvent("burst_stored", { frameCount: 3 });
  await first.emitEvent("burst_not_stored", { reason: "offline" });
  expect(transmitter.bursts.latest?.storage).toBe("stored");
});

test("a burst that is not confirmed is uploaded once through each new gateway", async () => {
  await first.grantFloor();
  captureFrames(20, 40);
  const uploadAt = (time: number, gateway: RecordingGateway) => {
    now = time;
    transmitter.bursts.uploadNextBurst(gateway);
    return gateway.log.filter((entry) => entry === "upload").length;
  };
  expect([
    uploadAt(1000, first),
    uploadAt(4000, first),
    uploadAt(5000, first),
    uploadAt(5000, second),
  ]).toEqual([0, 1, 1, 0]);
  first.isUsable = false;
  expect(uploadAt(6000, second)).toBe(1);
});

test("a talker is told while its gateway reports that the frames are late", async () => {
  await first.grantFloor();
  const states = [];
  for (const type of ["live_lost", "live_restored"] as const) {
    await first.emitEvent(type, { request: undefined });
    transmitter.checkDeadlines();
    states.push(transmitter.isLive);
  }
  expect(states).toEqual([false, true]);
});

test("a late report marks a burst that has already ended", async () => {
  await first.grantFloor();
  captureFrames(20);
  transmitter.releaseButton("talk");
  await first.emitEvent("live_lost", { request: undefined });
  expect(transmitter.bursts.latest?.wasDelayed).toBe(true);
});

test("a moved hold sends its frames before the new gateway's grant, and its release after it", async () => {
  await first.grantFloor();
  captureFrames(20, 40);
  press.moveTo(second);
  transmitter.releaseButton("talk");
  expect(second.log).toEqual(["press 1 from 0", 0, 1]);
  await second.grantFloor();
  expect(second.log.at(-1)).toBe("release");
});

test("a burst whose capture stops while the button is down lacks its end", async () => {
  await first.grantFloor();
  captureFrames(20, 3500);
  expect([tones.at(-1), transmitter.bursts.latest?.isTruncated]).toEqual(["revoked", true]);
});

test.each([
  [false, ["release"]],
  [true, []],
])(
  "a cancellation is repeated to the next gateway unless it was confirmed: %s",
  async (isConfirmed, expectedLog) => {
    await first.emitEvent("queued", { position: 1 });
    transmitter.releaseButton("talk");
    if (isConfirmed) await first.emitEvent("refused", { reason: "cancelled" });
    now = 5000;
    press.moveTo(second);
    press.moveTo(second);
    expect(second.log).toEqual(expectedLog);
  },
);

test("a burst for which the servers had no room is kept and offered again", async () => {
  await first.grantFloor();
  captureFrames(20, 40);
  for (now of [4000, 20_000]) {
    transmitter.bursts.uploadNextBurst(second);
    await second.emitEvent("burst_not_stored", { reason: "disk_full" });
    transmitter.bursts.uploadNextBurst(second);
  }
  expect(second.log).toEqual(["upload", "upload"]);
});

test("a burst that exceeds one message is uploaded in parts, the last first", async () => {
  await first.grantFloor();
  captureFrames(...Array<number>(9100).fill(20));
  const uploads: number[][] = [];
  second.send = (message) => {
    if (message.type === "upload") uploads.push([message.nextSequence, message.frames.length]);
  };
  now = 4000;
  transmitter.bursts.uploadNextBurst(second);
  await second.emitEvent("burst_not_stored", { reason: "incomplete" });
  transmitter.bursts.uploadNextBurst(second);
  expect(uploads).toEqual([
    [100, 9000],
    [0, 100],
  ]);
});

test("an interrupted upload is repeated in smaller parts", async () => {
  await first.grantFloor();
  captureFrames(...Array<number>(1000).fill(20));
  const uploads: number[][] = [];
  second.send = (message) => {
    if (message.type === "upload") uploads.push([message.nextSequence, message.frames.length]);
  };
  [now, first.isUsable] = [4000, false];
  transmitter.bursts.uploadNextBurst(first);
  transmitter.bursts.uploadNextBurst(second);
  await second.emitEvent("burst_not_stored", { reason: "incomplete" });
  transmitter.bursts.uploadNextBurst(second);
  expect(uploads).toEqual([
    [500, 500],
    [0, 500],
  ]);
});

test.each(["another gateway", "the gateway that is receiving the part"])(
  "an outcome from %s does not confirm the last part of an upload",
  async (source) => {
    await first.grantFloor();
    captureFrames(...Array<number>(9100).fill(20));
    const uploadEnds: number[] = [];
    first.send = second.send = (message) => {
      if (message.type === "upload") uploadEnds.push(message.nextSequence + message.frames.length);
    };
    now = 4000;
    transmitter.bursts.uploadNextBurst(second);
    if (source !== "another gateway") second.unsentUpload = { group: "north", token: String(TOKEN) };
    await (second.unsentUpload ? second : first).emitEvent("burst_not_stored", { reason: "incomplete" });
    second.isUsable = false;
    transmitter.bursts.uploadNextBurst(first);
    expect(uploadEnds).toEqual([9100, 9100]);
  },
);

test("a press that is pre-empted before its grant has arrived declines that grant, and takes the next", async () => {
  press.moveTo(second);
  await second.emitEvent("refused", { reason: "preempted" });
  expect([second.log, second.declinedToken]).toEqual([["press 1 from 0", "press 1 from 0"], String(TOKEN)]);
  await first.grantFloor();
  expect([press.phase, microphone.startCapture.mock.calls]).toEqual(["requesting", []]);
  await second.grantFloor({ token: String(TOKEN + 2n) });
  expect([press.phase, press.token]).toEqual(["holding", TOKEN + 2n]);
});

test("a press does not decline a grant that another gateway has delivered", async () => {
  await first.grantFloor();
  press.moveTo(second);
  await second.emitEvent("refused", { reason: "preempted" });
  expect([press.phase, press.reason, second.declinedToken]).toEqual(["ended", "preempted", undefined]);
});

test("a press tells each gateway when the page will have refused it", () => {
  now = 1000;
  press.moveTo(second);
  for (const { deadline } of [first, second]) expect(deadline).toBeCloseTo(1900, -1);
});

test("the limit of unstored bursts refuses a press, except an emergency, and drops no burst", () => {
  const chunk = { group: "north", startedAt: "", wasDelayed: true, isTruncated: false, payloads: [] };
  for (let token = 1; token <= MAX_KEPT_BURSTS; token++)
    transmitter.bursts.addBurst({ ...chunk, token: String(token) });
  transmitter.releaseButton("talk");
  transmitter.pressButton("talk", "north", Priority.normal);
  expect([press.reason, tones, transmitter.isTalking]).toEqual(["device_full", ["refused"], false]);
  transmitter.pressButton("emergency", "north", Priority.emergency);
  expect(press.isOpen).toBe(true);
  expect(transmitter.bursts.kept).toHaveLength(MAX_KEPT_BURSTS);
});

test.each([
  ["upload_refused", false, 1],
  ["recording_off", true, 1],
  ["recording_off", false, 0],
])("after %s, with a delay: %s, the device keeps %d copies", async (reason, wasDelayed, copyCount) => {
  await first.grantFloor();
  captureFrames(20, 40);
  if (wasDelayed) transmitter.bursts.markDelayed(press);
  transmitter.releaseButton("talk");
  await first.emitEvent("burst_not_stored", { reason });
  expect(transmitter.bursts.kept).toHaveLength(copyCount);
  now = 60_000;
  transmitter.bursts.uploadNextBurst(second);
  expect(second.log).toEqual([]);
});
