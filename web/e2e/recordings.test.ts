import fs from "node:fs";
import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";
import { computeSimilarity, MIN_SIMILARITY } from "./speech";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function talkAndStore(talker: User, frameCount: number) {
  await talker.pressTalkKey();
  await talker.keepTalking(frameCount);
  await talker.releaseTalkKey();
  await talker.waitForText(".display", "Your burst is stored");
}

async function expectReplayedSpeech(user: User) {
  await expect
    .poll(async () => computeSimilarity((await user.readProbe()).replayLevels, fixture.speechLevels))
    .toBeGreaterThan(MIN_SIMILARITY);
}

test("a burst that was missed in a dead zone is listed after a reload, and its replay yields to live audio", async () => {
  const [talker, listener] = await fixture.signInPair("Valley", "Truck 1", "Truck 2");
  await talkAndStore(talker, 25);
  await listener.waitForSilence();
  await listener.page.evaluate(() => window.setCoverage(false));
  await talkAndStore(talker, 200);
  await listener.page.reload();
  await listener.waitUntilReady();
  await listener.waitForText(".notice", "You missed 1 burst.");
  await listener.selectTab("History");
  await listener.waitForText("[aria-label=Missed]", "Missed: you were offline");
  await expect.poll(() => listener.page.locator("[aria-label=History] .row").count()).toBe(2);
  await checkLayout(listener.page, "handset-missed");

  await listener.clickButton("Play oldest");
  await listener.waitForText(".display", "ValleyRecordingTruck 1Not live");
  await expectReplayedSpeech(listener);
  await talker.pressTalkKey();
  await listener.waitForText(".notice", "The recording waits while there is live audio");
  await listener.waitForText(".display", "Truck 1is talking");
  await talker.releaseTalkKey();
  await listener.waitForText(".display", "Recording");
  await expect.poll(() => listener.page.locator(".notice").count()).toBe(0);
});

test("speech that a talker could not send is stored after it reconnects", async () => {
  const [talker, listener] = await fixture.signInPair("Tunnel", "Truck 7", "Truck 8");
  await talker.pressTalkKey();
  await talker.keepTalking(60);
  await talker.page.evaluate(() => window.setCoverage(false));
  await talker.waitForText(".display", "Not going out live");
  await talker.waitForText(".display", "Connection lost while talking");
  await talker.releaseTalkKey();
  await talker.page.evaluate(() => window.setCoverage(true));
  await talker.waitForText(".display", "The end of your burst is missing");
  await talker.waitForText(".display", "The start did not all go out live, and is stored");
  await listener.selectTab("History");
  await listener.waitForText("[aria-label=Missed]", "Partly missed");
  await expect.poll(() => listener.page.locator("[aria-label=Missed] .badge").count()).toBe(0);
  await listener.clickButton("Play oldest");
  const { encodedFrameCount } = await talker.readProbe();
  const countReplayedFrames = async () =>
    (await listener.readProbe()).replayLevels.filter(Boolean).length / 2;
  // The page drops a frame that is captured as the lease expires.
  await expect.poll(countReplayedFrames).toBeGreaterThanOrEqual(encodedFrameCount - 2);
});

test("a burst that lost to another group in the scan is listed as missed", async () => {
  await cluster.runCommand("group", "create", "Trees", "Chipper 1", "Truck 4");
  const [[selected, listener], scanned] = await Promise.all([
    fixture.signInPair("Lines", "Truck 3", "Truck 4"),
    fixture.signIn("Chipper 1"),
  ]);
  await listener.clickButton("Select Lines");
  await listener.clickButton("Scan Trees");
  await listener.waitForText("[aria-label=Trees]", "Floor is free");
  await selected.pressTalkKey();
  await talkAndStore(scanned, 50);
  await listener.selectTab("History");
  await listener.waitForText("[aria-label=Missed]", "Chipper 1Trees");
  await listener.waitForText("[aria-label=Missed]", "other audio had priority");
});

test("a dispatcher searches, plays and exports recordings, and sees who heard one", async () => {
  const [[talker, listener], dispatcher] = await Promise.all([
    fixture.signInPair("Switching", "Truck 5", "Truck 6"),
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
  ]);
  await talkAndStore(talker, 150);
  await talkAndStore(listener, 25);
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Talker");
  await dispatcher.clickButton("Truck 5");
  await expect.poll(() => dispatcher.page.locator("[aria-label=Recordings] .card").count()).toBe(1);
  await dispatcher.clickButton("Play the recording");
  await expectReplayedSpeech(dispatcher);
  await checkLayout(dispatcher.page, "console-recordings");

  for (const [button, signature] of [
    ["Download the recording", "OggS"],
    ["Export all", "PK"],
  ] as const) {
    const [download] = await Promise.all([
      dispatcher.page.waitForEvent("download"),
      dispatcher.clickButton(button),
    ]);
    expect(fs.readFileSync(await download.path(), "latin1").slice(0, signature.length)).toBe(signature);
  }

  await dispatcher.clickButton("Who heard this?");
  // The answer is "unknown" until the listener's receipt has arrived.
  const checkDelivery = async () => {
    await dispatcher.clickButton("Check Truck 6");
    return dispatcher.page.locator("dialog .row", { hasText: "Truck 6" }).textContent();
  };
  await expect.poll(checkDelivery, { interval: 500 }).toContain("played the whole burst live");
  await checkLayout(dispatcher.page, "console-delivery");
});
