import { expect, onTestFinished, test } from "vitest";
import { FRAME_DURATION_MS } from "../src/core/protocol/protocol";
import { Fixture } from "./fixture";
import { HostStallMeter } from "./host_stalls";
import { computeSimilarity, MIN_SIMILARITY, trimSilence, WINDOW_MS } from "./speech";

const MAX_FAILURE_LOSS_MS = 1000;
const MAX_PLANNED_LOSS_MS = 200;
/** Longer than a lease, so a hold that is no longer renewed ends within it. */
const FRAMES_AFTER_FAULT = 200;

const fixture = new Fixture(5);
const { cluster } = fixture;
const hostStalls = new HostStallMeter();

/** A page keeps whichever gateway first serves its group. That is usually the one that it was loaded from. */
async function signInAt(server: string, name: string) {
  const user = await fixture.signIn(name, { server });
  while ((await user.findPrimaryServer()) !== server) {
    await user.page.reload();
    await user.waitUntilReady();
  }
  return user;
}

/** Signs in a talker and a listener, both attached to the server that controls their group. */
async function startCall(group: string) {
  await cluster.runCommand("group", "create", group, `${group} talker`, `${group} listener`);
  const server = (await cluster.showGroup(group)).controller;
  const [talker, listener] = await Promise.all([
    signInAt(server, `${group} talker`),
    signInAt(server, `${group} listener`),
  ]);
  expect([await talker.findPrimaryServer(), await listener.findPrimaryServer()]).toEqual([server, server]);
  hostStalls.reset();
  await talker.pressTalkKey();
  await talker.keepTalking(50);
  return { server, talker, listener };
}

/** Ends the burst, and checks that it kept its token and order, and lost at most maxLossMs. */
async function checkBurst({ talker, listener }: Awaited<ReturnType<typeof startCall>>, maxLossMs: number) {
  await talker.keepTalking(FRAMES_AFTER_FAULT);
  await talker.releaseTalkKey();
  const [heard, sent] = [await listener.waitForSilence(), await talker.readProbe()];
  const sequences = heard.frames.map((frame) => frame.sequence);
  const levels = trimSilence(heard.outputLevels);
  const lostMs = Math.max(
    0,
    sent.encodedFrameCount * FRAME_DURATION_MS - levels.filter(Boolean).length * WINDOW_MS,
  );
  const silenceMs = levels.filter((level) => level === 0).length * WINDOW_MS;
  const similarity = computeSimilarity(levels, fixture.speechLevels, hostStalls.stallCount);
  console.info({
    sentFrames: sent.encodedFrameCount,
    receivedFrames: sequences.length,
    lostMs,
    silenceMs,
    similarity,
    hostStallMs: hostStalls.stallMs,
  });
  expect(sent.microphoneOpenCount).toBe(1);
  expect(new Set(heard.frames.map((frame) => frame.token)).size).toBe(1);
  expect(sequences).toEqual([...new Set(sequences)].sort((a, b) => a - b));
  // Any more would be audio repeated under new sequence numbers.
  expect(sequences.at(-1)).toBeLessThan(sent.encodedFrameCount);
  expect(Math.max(lostMs, silenceMs) - hostStalls.stallMs).toBeLessThanOrEqual(maxLossMs);
  expect(similarity).toBeGreaterThan(MIN_SIMILARITY);
}

test("a burst and a queued press survive a crash of their controller and gateway", async () => {
  const call = await startCall("Crash");
  await call.listener.pressTalkKey("Queued, position 1");
  await cluster.stopServer(call.server, "SIGKILL");
  onTestFinished(() => cluster.startServers(call.server));
  await checkBurst(call, MAX_FAILURE_LOSS_MS);
  await call.talker.waitForText(".display", "Crash listeneris talking");
  expect(await call.talker.findPrimaryServer()).not.toBe(call.server);
});

test("a burst survives a pause of its controller and gateway, and their return", async () => {
  const call = await startCall("Pause");
  cluster.signalServer(call.server, "SIGSTOP");
  await call.talker
    .keepTalking(FRAMES_AFTER_FAULT)
    .finally(() => cluster.signalServer(call.server, "SIGCONT"));
  await checkBurst(call, MAX_FAILURE_LOSS_MS);
});

test("a burst continues through a planned restart of its controller and gateway", async () => {
  const call = await startCall("Restart");
  await cluster.stopServer(call.server, "SIGTERM");
  await cluster.startServers(call.server);
  await checkBurst(call, MAX_PLANNED_LOSS_MS);
});

test("a burst continues through a drain of its controller and gateway", async () => {
  const call = await startCall("Drain");
  await cluster.runCommand("drain", call.server);
  expect(await call.talker.findPrimaryServer()).not.toBe(call.server);
  await cluster.stopServer(call.server, "SIGKILL");
  await checkBurst(call, MAX_PLANNED_LOSS_MS);
});

test("a page replaces a silent standby gateway", async () => {
  await cluster.runCommand("group", "create", "Standby", "Truck 1");
  const { page } = await fixture.signIn("Truck 1");
  const findStandby = async () => (await page.locator("[data-standby]").getAttribute("data-standby")) ?? "";
  const standby = await findStandby();
  cluster.signalServer(standby, "SIGSTOP");
  onTestFinished(() => cluster.signalServer(standby, "SIGCONT"));
  await expect.poll(findStandby).not.toBe(standby);
});

test("a page leaves a gateway that is cut off from the other servers, and shows the true floor", async () => {
  const [talker, listener] = await fixture.signInPair("Partition", "Truck 2", "Truck 3");
  const server = await talker.findPrimaryServer();
  await cluster.setIsolation(server, true);
  onTestFinished(() => cluster.setIsolation(server, false));
  await expect.poll(() => talker.findPrimaryServer()).not.toBe(server);
  await talker.waitForText(".display", "Floor is free");
  await talker.pressTalkKey();
  expect(await listener.listAudibleGroups()).toEqual(["Partition"]);
});
