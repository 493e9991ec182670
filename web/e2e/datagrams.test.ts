import { expect, test } from "vitest";
import { FRAME_DURATION_MS } from "../src/core/protocol/protocol";
import { Fixture } from "./fixture";
import { HostStallMeter } from "./host_stalls";
import type { User } from "./user";

const MAX_GAP_MS = 200;
const MAX_FAILURE_LOSS_MS = 1000;
const LINKS_PER_PAGE = 2;

const fixture = new Fixture(3);
const { cluster } = fixture;
const hostStalls = new HostStallMeter();

/** Signs in a talker and a listener, and starts a burst once all their links use datagrams. */
async function startBurst(group: string): Promise<[User, User]> {
  await cluster.waitForDatagramLinks(0);
  const [talker, listener] = await fixture.signInPair(group, `${group} 1`, `${group} 2`);
  await cluster.waitForDatagramLinks(2 * LINKS_PER_PAGE);
  hostStalls.reset();
  await talker.pressTalkKey();
  await listener.listAudibleGroups();
  return [talker, listener];
}

/** Returns the audio that the listener has missed since its first frame beyond the host's stalls, and checks the order of the rest. */
async function measureLoss(talker: User, listener: User): Promise<number> {
  await talker.keepTalking(100);
  const sequences = (await listener.readProbe()).frames.map(({ sequence }) => sequence);
  expect(sequences).toEqual([...new Set(sequences)].sort((a, b) => a - b));
  expect(await listener.listAudibleGroups()).toHaveLength(1);
  const lostCount = Math.max(...sequences) - Math.min(...sequences) + 1 - sequences.length;
  return lostCount * FRAME_DURATION_MS - hostStalls.stallMs;
}

test("the frames behind a lost packet still play", async () => {
  /** TCP delivers nothing for this long if a segment and its retransmission are lost, at a round trip of 60 ms. */
  const STALL_MS = 780;

  const [talker, listener] = await startBurst("South");
  await listener.page.evaluate(() => window.setSocketsStalled(true));
  await talker.keepTalking(STALL_MS / FRAME_DURATION_MS);
  await listener.page.evaluate(() => window.setSocketsStalled(false));
  expect(await measureLoss(talker, listener)).toBeLessThanOrEqual(MAX_GAP_MS);
});

test("runs of lost datagrams are repaired in both directions without the WebSocket", async () => {
  const [talker, listener] = await startBurst("North");
  for (const { page } of [talker, listener]) {
    await page.evaluate(() => {
      let datagramCount = 0;
      window.loseDatagrams(() => datagramCount++ % 40 < 4);
      window.setSocketsStalled(true);
    });
  }
  await talker.keepTalking(100);
  expect(await measureLoss(talker, listener)).toBeLessThanOrEqual(MAX_GAP_MS);
});

test("a burst continues on the WebSockets when UDP stops, and returns to UDP", async () => {
  const users = await startBurst("West");
  for (const { page } of users) await page.evaluate(() => window.loseDatagrams(() => true));
  expect(await measureLoss(...users)).toBeLessThanOrEqual(MAX_FAILURE_LOSS_MS);
  await cluster.waitForDatagramLinks(0);
  for (const { page } of users) await page.evaluate(() => window.loseDatagrams(() => false));
  await cluster.waitForDatagramLinks(2 * LINKS_PER_PAGE);
  await users[0].waitForText(".display", "You are talking");
});

test("a browser without WebRTC talks and listens", async () => {
  const [talker, listener] = await fixture.signInPair("East", "East 1", "East 2", { lacksWebRtc: true });
  await talker.pressTalkKey();
  expect(await listener.listAudibleGroups()).toEqual(["East"]);
  await cluster.waitForDatagramLinks(0);
});
