import fs from "node:fs";
import { expect, test } from "vitest";
import { checkLayout, DESKTOP, Fixture } from "./fixture";
import { computeSimilarity, MIN_SIMILARITY } from "./speech";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;
/** A removed member loses its access within this time. */
const REMOVAL_DELAY_MS = 5000;
const FRAME_LIFETIME_MS = 400;

async function expectReplayedSpeech(user: User) {
  await expect
    .poll(async () => computeSimilarity((await user.readProbe()).replayLevels, fixture.speechLevels))
    .toBeGreaterThan(MIN_SIMILARITY);
}

test("a burst that was missed in a dead zone is listed after a reload, and its replay yields to live audio", async () => {
  const [talker, listener] = await fixture.signInPair("Valley", "Truck 1", "Truck 2");
  await fixture.talkAndHear(talker, listener, "Valley", 25);
  await listener.page.evaluate(() => window.setCoverage(false));
  await talker.talkAndStore(200);
  await listener.page.waitForTimeout(FRAME_LIFETIME_MS); // A fast reload would still receive the last frames.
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

test("a page that ends without a pagehide event has stored what it heard", async () => {
  const [talker, listener] = await fixture.signInPair("Gravel pit", "Truck 91", "Truck 92");
  await talker.talkAndStore(25);
  await listener.waitForSilence();
  const { token } = await cluster.showGroup("Gravel pit");
  await expect
    .poll(() => listener.page.evaluate(() => localStorage.getItem("ringtalk.account.v2.Truck 92")))
    .toContain(`"lastTokens":[["Gravel pit","${token}"]]`);
});

test("speech that a talker could not send is stored after it reconnects", async () => {
  const [talker, listener] = await fixture.signInPair("Tunnel", "Truck 7", "Truck 8");
  await talker.pressTalkKey();
  await talker.keepTalking(60);
  await talker.page.evaluate(() => window.setCoverage(false));
  await talker.waitForText(".display", "Not going out live");
  await talker.waitForText(".display", "Recording a voice messageConnection lost while talking");
  const release = await talker.watchRelease();
  await talker.releaseTalkKey();
  await talker.page.evaluate(() => window.setCoverage(true));
  await talker.waitForText(".display", "Your burst may not all have gone out live. It is stored");
  await listener.selectTab("History");
  await listener.waitForText("[aria-label=Missed]", "Partly missed");
  await listener.waitForText("[aria-label=Missed]", "Voice message");
  await expect.poll(() => listener.page.locator("[aria-label=Missed] .badge").count()).toBe(0);
  await listener.clickButton("Play oldest");
  const { recordings } = await cluster.runCommand<{ recordings: { frame_count: number }[] }>(
    "recording",
    "list",
    "--group",
    "Tunnel",
  );
  const [messageFrameCount = 0, burstFrameCount = 0] = recordings.map((entry) => entry.frame_count);
  // The page drops the frames that are captured after the release.
  const { wallTime } = await release.jsonValue();
  const { captureTimes } = await talker.readProbe();
  expect(wallTime).toBeGreaterThan(0);
  expect(burstFrameCount + messageFrameCount).toBeGreaterThanOrEqual(
    captureTimes.filter((time) => time <= wallTime).length - 2,
  );
  const countReplayedFrames = async () =>
    (await listener.readProbe()).replayLevels.filter(Boolean).length / 2;
  await expect.poll(countReplayedFrames).toBeGreaterThanOrEqual(burstFrameCount - 1);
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
  await scanned.talkAndStore(50);
  await listener.selectTab("History");
  await listener.waitForText("[aria-label=Missed]", "Chipper 1Trees");
  await listener.waitForText("[aria-label=Missed]", "other audio had priority");
});

test("a dispatcher searches, plays and exports recordings, and sees who heard one", async () => {
  const [[talker, listener], dispatcher] = await Promise.all([
    fixture.signInPair("Switching", "Truck 5", "Truck 6"),
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
  ]);
  await cluster.runCommand("member", "add", "Switching", "Truck 99");
  await cluster.runCommand("handset", "set", "Truck 5", "--display-name=Ann");
  await talker.talkAndStore(150);
  const isWhole = await fixture.hasPlayedWhole(listener, "Switching");
  await cluster.runCommand("handset", "set", "Truck 5", "--display-name=Bob");
  await listener.talkAndStore(25);
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Talker");
  await dispatcher.clickButton("Truck 5");
  await expect.poll(() => dispatcher.page.locator("[aria-label=Recordings] .card").count()).toBe(1);
  await dispatcher.waitForText("[aria-label=Recordings] .card", "Ann (Truck 5)");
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
    await dispatcher.clickButton("Check again");
    return dispatcher.page.locator("dialog .row", { hasText: "Truck 6" }).textContent();
  };
  const expectedText = isWhole ? "played the whole burst live" : "frames live";
  await expect.poll(checkDelivery, { interval: 500 }).toContain(expectedText);
  const names = dispatcher.page.locator("dialog .row strong");
  // The dispatcher is listed too once the receipt of its replay has arrived.
  const listMembers = async () => (await names.allTextContents()).filter((name) => name !== "Dispatch 1");
  await expect.poll(listMembers).toEqual(["Truck 99", "Ann (Truck 5)", "Truck 6"]);
  await checkLayout(dispatcher.page, "console-delivery");
});

test("Play oldest skips and labels what cannot be played, and an open History lists new bursts", async () => {
  await cluster.runCommand("group", "create", "Quarry", "Truck 9", "Truck 10");
  const [talker, listener] = await fixture.signInPair("Ridge", "Truck 9", "Truck 10");
  await listener.clickButton("Scan Ridge");
  await listener.waitForText("[aria-label=Ridge]", "Floor is free");
  await listener.page.evaluate(() => window.setCoverage(false));
  await talker.talkAndStore(25);
  await talker.clickButton("Select Ridge");
  await talker.talkAndStore(100);
  await listener.page.evaluate(() => window.setCoverage(true));
  await listener.waitForText(".notice", "You missed 2 bursts.");
  await cluster.runCommand("member", "remove", "Quarry", "Truck 10");
  await listener.waitForText(".notice", "Talk now goes to Ridge");
  await listener.page.waitForTimeout(REMOVAL_DELAY_MS);
  await listener.selectTab("History");
  await listener.clickButton("Play oldest");
  await listener.waitForText(".display", "RidgeRecordingTruck 9");
  await listener.waitForText("[aria-label=Missed]", "Only those who were members then, and still are");
  await listener.waitForText(".notice", "You missed 1 burst.");
  expect(await listener.page.getByRole("button", { name: "Play oldest" }).count()).toBe(0);

  await talker.talkAndStore(25);
  await expect
    .poll(() => listener.page.locator("[aria-label=History] .row").count(), { timeout: 8000 })
    .toBe(2);
});

test("From and To take a whole day or minute of local time, and anything else gets a message", async () => {
  await cluster.runCommand("group", "create", "Meters", "Dispatch 2");
  const code = await cluster.addHandset("Dispatch 2", "--role=dispatcher");
  const timeZone = "Asia/Kathmandu";
  const dispatcher = await fixture.openPage(`${cluster.getUrl()}/#code=${code}`, {
    ...DESKTOP,
    timezoneId: timeZone,
  });
  await dispatcher.waitUntilReady();
  await dispatcher.talkAndStore(25);
  await dispatcher.selectTab("Recordings");
  const { page } = dispatcher;
  const [from, to] = [page.getByLabel("From", { exact: true }), page.getByLabel("To", { exact: true })];
  const results = page.locator("[aria-label=Recordings] .card");
  const [minute = ""] = /\d\d:\d\d/.exec((await results.textContent()) ?? "") ?? [];
  for (const period of [minute, new Date().toLocaleDateString("sv", { timeZone })]) {
    await from.clear();
    await from.pressSequentially("010820270712A");
    await dispatcher.waitForText("[aria-label=Recordings] .error", "From must be a date, a time or both");
    expect(await page.getByRole("button", { name: "Export all" }).isDisabled()).toBe(true);
    await from.fill(period);
    await to.fill(period);
    await expect.poll(() => results.count()).toBe(1);
  }
  await from.fill("2001-01-01");
  await to.fill("2001-01-01");
  await dispatcher.waitForText("[aria-label=Recordings]", "No recordings match.");
});
