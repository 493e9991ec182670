// Each test asserts the right result of an open bug, and fails the suite once it passes.
import fs from "node:fs";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { describe, expect, test } from "vitest";
import { FRAME_DURATION_MS } from "../src/core/protocol/protocol";
import { Fixture } from "./fixture";

const MAX_GAP_MS = 200;

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;

/** Setup belongs outside check, so that its failure still fails the test. */
function expectFailure(bugId: string, check: () => void): void {
  expect(
    check,
    `known issue ${bugId} no longer fails: remove expectFailure and its row in docs/known-issues.md`,
  ).toThrow();
}

test("a cached page whose own server is gone is updated by the others", async () => {
  // They have the same length, so that replacing one in the program makes a release with another page.
  const [oldText, newText] = ["Floor is free", "Floor is idle"];
  let displayedText: string | null = null;

  const [origin = "", ...others] = cluster.listServers();
  await cluster.runCommand("group", "create", "North", "Truck 1");
  const { page } = await fixture.signIn("Truck 1", { server: origin });
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  const program = fs.readFileSync(cluster.binary, "latin1").replaceAll(oldText, newText);
  cluster.binary = path.join(cluster.directory, "ringtalk-next");
  fs.writeFileSync(cluster.binary, program, { encoding: "latin1", mode: 0o700 });
  for (const server of others) await cluster.stopServer(server, "SIGKILL");
  await cluster.startServers(...others);
  await cluster.stopServer(origin, "SIGKILL");
  for (let count = 0; count < 2; count++) {
    await page.reload();
    displayedText = await page.locator(".display", { hasText: "Floor is " }).textContent();
  }
  expectFailure("K63", () => expect(displayedText).toContain(newText));
});

test("without WebRTC, the frames behind a lost packet still play", async () => {
  /** TCP delivers nothing for this long if a segment and its retransmission are lost, at a round trip of 60 ms. */
  const STALL_MS = 780;

  const [talker, listener] = await fixture.signInPair("South", "Truck 2", "Truck 3", { lacksWebRtc: true });
  await talker.pressTalkKey();
  await listener.listAudibleGroups();
  await listener.page.evaluate(() => window.setSocketsStalled(true));
  // A talker whose main thread is behind counts its frames faster than real time.
  await Promise.all([talker.keepTalking(STALL_MS / FRAME_DURATION_MS), setTimeout(STALL_MS)]);
  await listener.page.evaluate(() => window.setSocketsStalled(false));
  await talker.keepTalking(100);
  const { encodedFrameCount } = await talker.readProbe();
  const listSequences = async () => (await listener.readProbe()).frames.map(({ sequence }) => sequence);
  // A gap counts only once a frame has followed it.
  await expect.poll(async () => Math.max(...(await listSequences()))).toBeGreaterThan(encodedFrameCount);
  const sequences = await listSequences();
  const lostMs = (Math.max(...sequences) - Math.min(...sequences) + 1 - sequences.length) * FRAME_DURATION_MS;
  expectFailure("K85", () => expect(lostMs).toBeLessThanOrEqual(MAX_GAP_MS));
});

test("speech goes out live although the page's main thread stalls in its first burst", async () => {
  /** The longest stall that was measured in a first burst on a busy processor. */
  const STALL_MS = 1100;

  const [talker, listener] = await fixture.signInPair("West", "Truck 4", "Truck 5");
  await talker.pressTalkKey();
  await talker.keepTalking(1); // A stall before the first sample loses nothing.
  await talker.page.evaluate((durationMs) => {
    const endMs = performance.now() + durationMs;
    while (performance.now() < endMs);
  }, STALL_MS);
  await talker.keepTalking(100);
  const { encodedFrameCount } = await talker.readProbe();
  await talker.keepTalking(50);
  // A fixed range also counts the loss if no frame arrives after the stall.
  const { frames } = await listener.readProbe();
  const receivedCount = frames.filter(({ sequence }) => sequence < encodedFrameCount).length;
  const lostMs = (encodedFrameCount - receivedCount) * FRAME_DURATION_MS;
  expectFailure("K120", () => expect(lostMs).toBeLessThanOrEqual(MAX_GAP_MS));
});

test("a console on a slow link has a surge of alarms within 1 s", async () => {
  const [SENDER_COUNT, ALARMS_PER_SENDER] = [6, 50];

  const dispatcher = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  await dispatcher.setCoverage(false);
  const groups = Array.from({ length: ALARMS_PER_SENDER }, (_, index) => `Group ${index}`);
  for (let count = 1; count <= SENDER_COUNT; count++) {
    const sender = await fixture.signIn(`Crew ${count}`);
    await sender.raiseStoredAlarms(`Crew ${count}`, groups);
    await expect.poll(() => cluster.runCommand("alarm", "list")).toHaveLength(count * ALARMS_PER_SENDER);
    await sender.page.context().close();
  }
  await dispatcher.waitForText(".connection", "Offline");
  const timing = await dispatcher.page.evaluateHandle(
    (expectedText) => {
      const result = { connectedAt: 0, completedAt: 0 };
      new MutationObserver(() => {
        if (document.querySelector(".connection:not([data-status=offline])"))
          result.connectedAt ||= performance.now();
        if (document.querySelector(".alarms h2")?.textContent.includes(expectedText))
          result.completedAt ||= performance.now();
      }).observe(document.body, { subtree: true, childList: true, characterData: true });
      window.setBandwidth(32_000);
      window.setCoverage(true);
      return result;
    },
    `${SENDER_COUNT * ALARMS_PER_SENDER} open alarms`,
  );
  await expect
    .poll(async () => (await timing.jsonValue()).completedAt, { timeout: 60_000 })
    .toBeGreaterThan(0);
  const { connectedAt, completedAt } = await timing.jsonValue();
  expectFailure("fix-60", () => expect(completedAt - connectedAt).toBeLessThanOrEqual(1000));
});

test("a notice leaves the group's name and the floor's state visible at 640x280", async () => {
  await cluster.runCommand("group", "create", "Quarry", "Truck 7");
  const user = await fixture.signIn("Truck 7");
  await user.page.setViewportSize({ width: 640, height: 280 });
  await user.raiseAlarm();
  await user.waitUntilOnScreen(".notice");
  const hiddenHeight = await user.page.locator(".display").evaluate((display) => {
    const floorBottom = display.querySelector(".display-floor")?.getBoundingClientRect().bottom ?? 0;
    return floorBottom + display.scrollTop - display.getBoundingClientRect().bottom;
  });
  expectFailure("screen-19", () => expect(hiddenHeight).toBeLessThanOrEqual(0));
});

describe("with fallback groups", () => {
  const fixture = new Fixture(3);
  const { cluster } = fixture;

  test("a console hears the fallback group of a site in which it has no gateway", async () => {
    const isolated = "north-1";
    const isolatedHost = new URL(cluster.getUrl(isolated)).host;
    await cluster.runCommand("group", "create", "Line", "Truck", "Dana");
    const [truck, dana] = await Promise.all([
      fixture.signIn("Truck", { server: isolated }),
      fixture.signIn("Dana", { server: "south-1", role: "dispatcher" }),
    ]);
    // The isolated server must not become the console's standby by chance. Its alarms still reach the console.
    let hasGateways = false;
    await dana.page.routeWebSocket(
      (url) => url.host === isolatedHost,
      (socket) =>
        hasGateways && !socket.url().includes("?spare") ? socket.connectToServer() : socket.close(),
    );
    await dana.page.reload();
    await dana.waitUntilReady();
    hasGateways = true;
    await truck.page.routeWebSocket(
      (url) => url.host !== isolatedHost,
      (socket) => socket.close(),
    );
    await truck.page.reload();
    await cluster.setIsolation(isolated, true);
    await truck.waitForText(".display h1", `Fallback ${isolated}`);
    await truck.page.locator(".display").click(); // It lifts the autoplay restriction.
    await truck.waitForText(".display", "Floor is free");
    await truck.pressTalkKey();
    await truck.keepTalking(100);
    const groups = (await dana.readProbe()).frames.map(({ group }) => group);
    expectFailure("fallback-2", () => expect(groups).toContain(`_fallback@${isolated}`));
  });
});
