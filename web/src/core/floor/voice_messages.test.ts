import { beforeEach, expect, test, vi } from "vitest";
import * as clock from "../base/clock";
import { Priority, type Call, type HandsetEvent } from "../protocol/protocol";
import type { BurstStore } from "./burst_store";
import { Transmitter } from "./transmitter";
import { MAX_MESSAGE_COUNT, MAX_MESSAGE_FRAMES } from "./voice_messages";

const microphone = {
  acquireDevice: vi.fn(() => Promise.resolve()),
  startCapture: vi.fn<(onPacket: (packet: Uint8Array, capturedAt: number) => void) => void>(),
  flushCapture: vi.fn((onFlushed: () => void) => onFlushed()),
  pauseCapture: vi.fn(),
  stopCapture: vi.fn(),
};
let now: number;
let tones: string[];
let transmitter: Transmitter;

beforeEach(() => {
  vi.clearAllMocks();
  vi.spyOn(clock, "readClock").mockImplementation(() => now);
  vi.spyOn(clock, "readUptime").mockImplementation(() => now);
  [now, tones] = [0, []];
  transmitter = new Transmitter(microphone, (tone) => tones.push(tone), vi.fn());
  transmitter.recorder.mayTalkIn = (group) => group !== "receive only";
});

function captureFrames(frameCount: number): void {
  for (let index = 0; index < frameCount; index++)
    microphone.startCapture.mock.lastCall?.[0](new Uint8Array(1), (now += 20));
}

async function refusePress(reason: string, group = "north", priority: Priority = Priority.normal) {
  transmitter.pressButton("talk", group, priority);
  transmitter.press?.end(reason);
  await Promise.resolve();
}

async function speakMessage(group: string, priority: Priority = Priority.normal) {
  await refusePress("overloaded", group, priority);
  captureFrames(20);
  transmitter.releaseButton("talk");
}

test.each([
  ["offline", "north", 1],
  ["no_quorum", "north", 1],
  ["overloaded", "north", 1],
  ["queue_full", "north", 0],
  ["lease_expired", "north", 0],
  ["offline", "receive only", 0],
])("a press that ends with %s in %s yields %d voice messages", async (reason, group, count) => {
  await refusePress(reason, group);
  captureFrames(20);
  transmitter.releaseButton("talk");
  expect(transmitter.recorder.messages.all).toMatchObject(
    Array(count).fill({ state: "waiting", isTruncated: false }),
  );
  expect(tones).toEqual([count ? "voiceMessage" : "refused"]);
  expect(transmitter.isTalking).toBe(false);
});

async function pressOffline() {
  transmitter.pressButton("talk", "north", Priority.normal);
  transmitter.handleOffline();
  await Promise.resolve();
}

async function answerPress(answer: Pick<HandsetEvent, "type"> & Partial<HandsetEvent>) {
  const offset = new clock.ClockOffset();
  offset.addSample(0, 0, 0);
  const gateway = {
    ...{ offset, isUsable: true, isCongested: false, roundTripTime: 0, unsentUpload: undefined },
    ...{ send: vi.fn(), sendFrame: vi.fn() },
  };
  transmitter.press?.moveTo(gateway);
  transmitter.handleEvent(gateway, { group: "north", request: 1, token: "1", ...answer });
  await Promise.resolve();
}

test.each([40, 200])("an offline press of %d frames is recorded from its start", async (frameCount) => {
  await pressOffline();
  for (let index = 0; index < frameCount; index++) {
    captureFrames(1);
    transmitter.checkDeadlines();
    transmitter.handleOffline();
  }
  transmitter.releaseButton("talk");
  expect(transmitter.recorder.messages.all).toMatchObject([
    { state: "waiting", isTruncated: false, capturedAt: 0, payloads: { length: frameCount } },
  ]);
  expect(tones).toEqual(["voiceMessage"]);
});

test.each([
  [{ type: "granted", leaseExpiry: 4000 }, "granted", 5],
  [{ type: "queued", position: 1 }, "queued", 0],
  [{ type: "refused", reason: "queue_full" }, "refused", 0],
] as const)("the answer %o ends the message of an offline press", async (answer, tone, liveFrameCount) => {
  await pressOffline();
  captureFrames(30);
  await answerPress(answer);
  captureFrames(5);
  expect(transmitter.recorder.messages.all).toMatchObject([
    { state: "waiting", isTruncated: liveFrameCount === 0, payloads: { length: 30 } },
  ]);
  expect(transmitter.press?.frames).toHaveLength(liveFrameCount);
  expect(tones).toEqual(["voiceMessage", tone]);
});

test.each([
  [{ type: "granted", leaseExpiry: 4000 }, 0],
  [{ type: "granted", leaseExpiry: 4000 }, 1],
  [{ type: "granted", leaseExpiry: 4000 }, 9],
  [{ type: "queued", position: 1 }, 9],
  [{ type: "refused", reason: "queue_full" }, 9],
] as const)("the answer %o keeps all %d frames of a short offline message", async (answer, frameCount) => {
  await pressOffline();
  captureFrames(frameCount);
  await answerPress(answer);
  const frameCounts = transmitter.recorder.messages.all.map(({ payloads }) => payloads.length);
  expect(frameCounts).toEqual(frameCount > 0 ? [frameCount] : []);
  expect(transmitter.press?.frames).toHaveLength(0);
});

test.each([
  ["offline", pressOffline],
  ["refused", () => refusePress("overloaded")],
])("a message that is too short is announced when its press is %s", async (_, startMessage) => {
  await startMessage();
  captureFrames(9);
  transmitter.releaseButton("talk");
  expect(transmitter.recorder.messages.all).toEqual([]);
  expect(tones).toEqual(["voiceMessage", "refused"]);
  expect(transmitter.recentFailure).toBe("message_too_short");
  await speakMessage("north");
  expect(transmitter.recentFailure).toBe("overloaded");
});

test("a short message that an emergency ends is kept", async () => {
  await refusePress("overloaded");
  captureFrames(9);
  transmitter.pressButton("emergency", "north", Priority.emergency);
  expect(transmitter.recorder.messages.all).toMatchObject([{ state: "waiting", payloads: { length: 9 } }]);
});

test("a refusal after the release never opens the microphone", async () => {
  transmitter.pressButton("talk", "north", Priority.normal);
  transmitter.releaseButton("talk");
  transmitter.press?.end("no_quorum");
  await Promise.resolve();
  expect(microphone.startCapture).not.toHaveBeenCalled();
});

test("a stall of the capture is reported", async () => {
  await refusePress("offline");
  captureFrames(10);
  now += 1000;
  captureFrames(10);
  transmitter.releaseButton("talk");
  expect(transmitter.recorder.message).toMatchObject({ state: "waiting", isTruncated: true });
});

test("the limits end or refuse a message with a tone, and drop none", async () => {
  await refusePress("offline");
  captureFrames(MAX_MESSAGE_FRAMES + 5);
  expect(transmitter.recorder.message).toMatchObject({
    isTruncated: true,
    payloads: { length: MAX_MESSAGE_FRAMES },
  });
  expect(tones).toEqual(["voiceMessage", "revoked"]);
  transmitter.releaseButton("talk");
  for (let index = 0; index < MAX_MESSAGE_COUNT; index++) await speakMessage("north");
  expect(transmitter.recorder.messages.all).toHaveLength(MAX_MESSAGE_COUNT);
  expect(tones.at(-1)).toBe("refused");
});

test("only the oldest message of each group is requested, and again once an emergency waits behind it", async () => {
  const bodies: unknown[] = [];
  const pool = {
    sendCall: <Result>(call: Call) =>
      new Promise<Result>(() => bodies.push(call.type === "call" && call.body)),
  };
  const { messages } = transmitter.recorder;
  for (const group of ["north", "north", "south"]) await speakMessage(group);
  const [north, , south] = messages.all.map(({ id }) => id);
  messages.sendMessages(pool);
  messages.sendMessages(pool);
  expect(bodies.splice(0)).toMatchObject([{ id: north, precedesEmergency: false, age: 1200 }, { id: south }]);
  await speakMessage("north", Priority.emergency);
  messages.sendMessages(pool);
  expect(bodies[0]).toMatchObject({ id: north, precedesEmergency: true });
});

test("a message for a fallback group goes to the user's own group after the cut, with its opening time", async () => {
  const { messages } = transmitter.recorder;
  messages.findAudience = () => ({ replacedGroup: "north", incidentOpenedAt: "2027-01-01T10:00:00Z" });
  await speakMessage("_fallback-a");
  const sendCall = vi.fn<(call: Call) => Promise<never>>(() => new Promise(() => undefined));
  for (const fallbackGroup of ["_fallback-a", undefined]) messages.sendMessages({ sendCall }, fallbackGroup);
  expect(sendCall.mock.calls).toMatchObject([
    [{ body: { group: "_fallback-a", incidentOpenedAt: undefined } }],
    [{ body: { group: "north", incidentOpenedAt: "2027-01-01T10:00:00Z" } }],
  ]);
});

test.each([
  ["north", "waiting"],
  ["_fallback-a", "refused"],
])(
  "a withdrawal in %s leaves an emergency message from a fallback group %s",
  async (withdrawnGroup, state) => {
    const { messages } = transmitter.recorder;
    messages.findAudience = () => ({ replacedGroup: "north" });
    await speakMessage("_fallback-a", Priority.emergency);
    messages.sendMessages({ sendCall: () => new Promise<never>(() => undefined) });
    messages.withholdEmergencies((group) => group === withdrawnGroup);
    expect(messages.all).toMatchObject([{ group: "north", state }]);
  },
);

test.each([
  [60_000, "waiting"],
  [1000, "refused"],
])(
  "a message whose ticket is refused after %d ms is %s, and keeps its frames",
  async (ticketAgeMs, state) => {
    const { messages } = transmitter.recorder;
    await speakMessage("north");
    const pool = { sendCall: <Result>() => Promise.resolve({ token: "5", ticket: "" } as Result) };
    messages.sendMessages(pool);
    await new Promise((resolve) => setTimeout(resolve));
    messages.sendMessages(pool);
    now += ticketAgeMs;
    const event = { type: "burst_not_stored", group: "north", token: "5", reason: "upload_refused" } as const;
    transmitter.handleEvent({} as Parameters<Transmitter["handleEvent"]>[0], event);
    expect(messages.all).toMatchObject([{ state, payloads: { length: 20 } }]);
    expect(messages.all[0]?.token === undefined).toBe(state === "waiting");
  },
);

test("a message is uploaded only after its token has been saved", async () => {
  const { messages } = transmitter.recorder;
  const saves: (() => void)[] = [];
  const saveChunk = () => new Promise<void>((resolve) => saves.push(resolve));
  const store = { restoreBursts: vi.fn(), listLastChunks: () => Promise.resolve([]), saveChunk };
  messages.attachStore(store as unknown as BurstStore);
  await speakMessage("north");
  const pool = { sendCall: <Result>() => Promise.resolve({ token: "5", ticket: "" } as Result) };
  const countUploads = async () => {
    messages.sendMessages(pool);
    await new Promise((resolve) => setTimeout(resolve));
    messages.sendMessages(pool);
    return messages.uploads.kept.length;
  };
  expect(await countUploads()).toBe(0);
  saves.forEach((finishSave) => finishSave());
  expect(await countUploads()).toBe(1);
});
