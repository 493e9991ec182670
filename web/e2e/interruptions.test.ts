import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** A report travels with the next refresh of its group. */
const REPORT_POLLING = { timeout: 40_000, interval: 500 };
const MAX_BURST_COUNT = 10;

async function fetchOutcome(group: string, token: number, handset: string): Promise<string | undefined> {
  const output = await cluster.runCommand("recording", "heard", group, String(token), handset);
  return /"outcome":"(\w+)"/.exec(JSON.stringify(output))?.[1];
}

/** Stops all scripts of the page while its sockets stay open, as a locked phone does. */
async function freezePage({ page }: User) {
  const debuggerSession = await page.context().newCDPSession(page);
  await debuggerSession.send("Debugger.enable");
  const paused = new Promise((resolve) => debuggerSession.once("Debugger.paused", resolve));
  await Promise.all([debuggerSession.send("Debugger.pause"), paused]);
  return () => debuggerSession.detach();
}

async function stallDownlink({ page }: User) {
  await page.evaluate(() => window.setDownlinkStalled(true));
  return () => page.evaluate(() => window.setDownlinkStalled(false));
}

test.each([
  ["Frozen", freezePage, /suspended/],
  ["Stalled", stallDownlink, /frames_lost|offline/],
])(
  "%s: a burst that reached only the gateway is missed, and never counts as heard",
  async (group, interrupt, expectedOutcome) => {
    const [talker, listener] = await fixture.signInPair(group, `${group} talker`, `${group} listener`);
    const resume = await interrupt(listener);
    await talker.talkAndStore(50);
    await resume();
    await listener.waitForText(".notice", "You missed 1 burst.");
    expect((await listener.readProbe()).frames.length).toBeLessThan(25);

    await listener.waitForText(".display", "Floor is free");
    let token = 1;
    do {
      expect(++token, "no burst has played whole").toBeLessThanOrEqual(MAX_BURST_COUNT);
      await talker.talkAndStore(25);
    } while (!(await fixture.hasPlayedWhole(listener, group)));
    await expect.poll(() => fetchOutcome(group, token, `${group} listener`), REPORT_POLLING).toBe("live");
    await expect
      .poll(() => fetchOutcome(group, 1, `${group} listener`), REPORT_POLLING)
      .toMatch(expectedOutcome);
  },
);

test.each([
  ["After the release", false, "Your burst may not all have gone out live. It is stored"],
  [
    "While talking",
    true,
    "The end of your burst is missing: say it again. The start may not all have gone out live, and is stored",
  ],
])("%s: speech from a dead zone survives a reload", async (group, isTalking, expectedNotice) => {
  const [talker] = await fixture.signInPair(group, `${group} 1`, `${group} 2`);
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  await talker.page.evaluate(() => window.setCoverage(false));
  await talker.waitForText(".display", "Not going out live");
  await talker.keepTalking(25);
  if (!isTalking) await talker.releaseTalkKey();
  const { encodedFrameCount } = await talker.readProbe();
  if (isTalking) await talker.keepTalking(15);
  await talker.page.reload();
  await talker.waitForText(".notice", expectedNotice);
  const listing = JSON.stringify(await cluster.runCommand("recording", "list", "--group", group));
  expect(Number(/"frame_count":(\d+)/.exec(listing)?.[1])).toBeGreaterThanOrEqual(encodedFrameCount - 2);
});

test("a release just before the page unloads keeps the whole burst", async () => {
  const [talker] = await fixture.signInPair("Reload", "Reload 1", "Reload 2");
  // This listener precedes the page's own.
  await talker.page.addInitScript(() =>
    addEventListener("pagehide", () => dispatchEvent(new KeyboardEvent("keyup", { code: "Space" }))),
  );
  await talker.page.reload();
  await talker.waitUntilReady();
  await talker.pressTalkKey();
  await talker.page.evaluate(() => window.setCoverage(false));
  await talker.waitForText(".display", "Not going out live");
  await talker.keepTalking(15);
  const { encodedFrameCount } = await talker.readProbe();
  await talker.page.reload();
  await talker.waitForText(".notice", "Your burst may not all have gone out live. It is stored");
  const listing = JSON.stringify(await cluster.runCommand("recording", "list", "--group", "Reload"));
  expect(Number(/"frame_count":(\d+)/.exec(listing)?.[1])).toBeGreaterThanOrEqual(encodedFrameCount);
});

test("leaving the window while Emergency is arming raises the alarm, and opens no microphone", async () => {
  const [sender, talker] = await fixture.signInPair("Arming", "Arming 1", "Arming 2");
  await sender.page.evaluate(() => addEventListener("pointerdown", () => dispatchEvent(new Event("blur"))));
  await sender.pressButton("Emergency");
  await sender.waitForText(".notice", "Alarm sent");
  await talker.talkAndStore(15);
  expect((await sender.readProbe()).microphoneOpenCount).toBe(0);
});
