import { expect, test } from "vitest";
import { TONES, type Tone } from "../src/audio/tones";
import { checkLayout, DESKTOP, Fixture } from "./fixture";
import { computeSimilarity, MIN_SIMILARITY, trimSilence } from "./speech";
import type { User } from "./user";

const MAX_SCAN_DELAY_FRAMES = 25;
const MAX_BURST_COUNT = 5;

const fixture = new Fixture(3);
const { cluster } = fixture;

async function expectTones(user: User, ...tones: Tone[]) {
  const notes = tones.flatMap((tone) => TONES[tone].frequencies.filter(Boolean));
  await expect.poll(async () => (await user.readProbe()).notes).toEqual(notes);
}

test("speech enters one page's microphone, leaves another's speaker, and can be replayed", async () => {
  const [talker, listener] = await fixture.signInPair("Speech", "Truck 2", "Truck 3");
  await talker.holdButton("Hold to talk");
  await listener.waitForText(".display", "Truck 2is talking");
  await talker.keepTalking(200);
  await talker.page.mouse.up();
  const [heard, sent] = [await listener.waitForSilence(), await talker.readProbe()];
  const levels = trimSilence(heard.outputLevels);
  const similarity = computeSimilarity(levels, fixture.speechLevels);
  const reversedSimilarity = computeSimilarity(levels.toReversed(), fixture.speechLevels);
  console.info({
    similarity,
    reversedSimilarity,
    encodeToOutputMs: Number(heard.firstOutputAt) - Number(sent.firstCaptureAt),
  });
  expect(similarity).toBeGreaterThan(MIN_SIMILARITY);
  expect(reversedSimilarity).toBeLessThan(MIN_SIMILARITY);
  expect(sent.frames).toEqual([]);
  expect(await talker.isMicrophoneOpen()).toBe(false);
  await expectTones(talker, "granted");

  await listener.clickButton("Replay");
  await expect
    .poll(async () => computeSimilarity((await listener.readProbe()).replayLevels, fixture.speechLevels))
    .toBeGreaterThan(MIN_SIMILARITY);
});

test("a second press is queued and then granted, and an emergency pre-empts it", async () => {
  const [first, second] = await fixture.signInPair("Queue", "Truck 4", "Truck 5");
  await first.pressTalkKey();
  await second.pressTalkKey("Queued, position 1");
  await checkLayout(second.page, "handset-queued");
  expect(await second.isMicrophoneOpen()).toBe(false);
  await first.releaseTalkKey();
  await first.waitForText(".display", "Truck 5is talking");
  await first.holdButton("Emergency");
  await second.waitForText(".display", "Pre-empted by an emergency");
  expect(await second.isMicrophoneOpen()).toBe(false);
  await expectTones(second, "queued", "granted", "revoked", "emergency");
  await checkLayout(second.page, "handset-preempted");
});

test("a page seals its burst and another confirms its end, so the next turn need not wait for the expiry", async () => {
  let [talker, listener] = await fixture.signInPair("Turns", "Truck 40", "Truck 41");
  const initialCount = await cluster.sumMetric("floor_confirmed_ends_total");
  await talker.pressTalkKey();
  // On a loaded machine, a confirmation can come later than the expiry.
  await expect
    .poll(async () => {
      await listener.pressTalkKey("Queued, position 1");
      await talker.releaseTalkKey();
      await talker.waitForText(".display", "is talking");
      [talker, listener] = [listener, talker];
      return cluster.sumMetric("floor_confirmed_ends_total");
    })
    .toBeGreaterThan(initialCount);
  await talker.releaseTalkKey();
});

test("a receive-only member is refused, and one that is removed is told where Talk now goes", async () => {
  await cluster.runCommand("group", "create", "Bulletins");
  await cluster.runCommand("member", "add", "Bulletins", "Truck 6", "--receive-only");
  const user = await fixture.signIn("Truck 6");
  await user.pressTalkKey("You can only listen in this group");
  await user.releaseTalkKey();
  await cluster.runCommand("group", "create", "Yard", "Truck 6");
  await user.waitForText(".display h1", "Yard");
  await user.clickButton("Select Bulletins");
  await cluster.runCommand("member", "remove", "Bulletins", "Truck 6");
  await expectTones(user, "refused", "groupChanged", "groupChanged");
  await user.page.reload();
  await user.waitForText(".notice", "You are no longer in Bulletins. Talk now goes to Yard.");
});

test("losing focus releases the floor", async () => {
  const [talker, listener] = await fixture.signInPair("Focus", "Truck 7", "Truck 8");
  await talker.pressTalkKey();
  await listener.waitForText(".display", "Truck 7is talking");
  // A headless page never loses the focus by itself.
  await talker.page.evaluate(() => dispatchEvent(new Event("blur")));
  expect(await talker.isMicrophoneOpen()).toBe(false);
  await expect.poll(async () => (await cluster.showGroup("Focus")).holder).toBeNull();
});

test("a grant that arrives after the release never opens the microphone", async () => {
  const [talker, listener] = await fixture.signInPair("Late grant", "Truck 9", "Truck 10");
  await talker.page.evaluate(() => window.setDownlinkStalled(true));
  await talker.page.keyboard.down("Space");
  await expect.poll(async () => (await cluster.showGroup("Late grant")).holder?.handset).toBe("Truck 9");
  await talker.releaseTalkKey();
  await talker.page.evaluate(() => window.setDownlinkStalled(false));
  await expect.poll(async () => (await cluster.showGroup("Late grant")).holder).toBeNull();
  expect(await talker.readProbe()).toMatchObject({ microphoneOpenCount: 0, encodedFrameCount: 0 });
  expect((await listener.readProbe()).frames).toEqual([]);
});

test("a talker that hears nothing from the servers stops before the next holder starts", async () => {
  const [talker, other] = await fixture.signInPair("Lease", "Truck 11", "Truck 13");
  await talker.pressTalkKey();
  await talker.keepTalking(5);
  await talker.page.evaluate(() => window.setDownlinkStalled(true));
  await other.holdButton("Emergency");
  // This does not wait: the hold must be over already. The speech continues as a voice message.
  expect(await talker.page.locator(".display").textContent()).toContain("Connection lost while talking");
  await talker.waitForText(".notice", "No server is reachable");
  await checkLayout(talker.page, "handset-offline");
  await talker.page.evaluate(() => window.setDownlinkStalled(false));
  expect(await talker.listAudibleGroups()).toEqual(["Lease"]);
});

test("frames that were delayed until another handset holds the floor are not played", async () => {
  const [first, second] = await fixture.signInPair("Expiry", "Truck 14", "Truck 15");
  await cluster.runCommand("member", "add", "Expiry", "Truck 16");
  const listener = await fixture.signIn("Truck 16");
  await listener.page.evaluate(() => window.setDownlinkStalled(true));
  await first.pressTalkKey();
  await first.keepTalking(10);
  await first.releaseTalkKey();
  await second.pressTalkKey();
  await listener.page.evaluate(() => window.setDownlinkStalled(false));
  const readTokens = async (user: User) => (await user.readProbe()).frames.map((frame) => frame.token);
  await expect.poll(() => readTokens(listener)).not.toEqual([]);
  const [supersededToken] = await readTokens(second);
  expect(supersededToken).toBeDefined();
  expect(await readTokens(listener)).not.toContain(supersededToken);
});

test("scan plays another group only while the selected group is silent", async () => {
  await cluster.runCommand("group", "create", "North district", "Truck 12", "Truck 17");
  await cluster.runCommand("group", "create", "Tree crews", "Chipper 3", "Truck 17");
  await cluster.runCommand("group", "create", "Switching", "Truck 17");
  const [selected, scanned, listener] = await Promise.all([
    fixture.signIn("Truck 12"),
    fixture.signIn("Chipper 3"),
    fixture.signIn("Truck 17"),
  ]);
  await scanned.pressTalkKey();
  await listener.clickButton("Scan Tree crews");
  expect(await listener.listAudibleGroups()).toEqual(["Tree crews"]);
  const findFirstSequence = async () =>
    (await listener.readProbe()).frames.find(({ group }) => group === "North district")?.sequence ?? Infinity;
  // The selected group takes over within its first frames, unless a stall of the host has expired those.
  for (let burstCount = 1; ; burstCount++) {
    await listener.resetProbe();
    await selected.pressTalkKey();
    await expect.poll(findFirstSequence).toBeLessThan(Infinity);
    if ((await findFirstSequence()) <= MAX_SCAN_DELAY_FRAMES) break;
    expect(burstCount, "the selected group took over late in every burst").toBeLessThan(MAX_BURST_COUNT);
    await selected.releaseTalkKey();
    await listener.waitForText(".display", "Tree crewsScanChipper 3is talking");
  }
  expect(await listener.listAudibleGroups()).toEqual(["North district"]);
  await checkLayout(listener.page, "handset");
  await checkLayout(selected.page, "handset-talking");
  await selected.releaseTalkKey();
  await listener.waitForText(".display", "Tree crewsScanChipper 3is talking");
  await listener.waitForText(".talk-button", "in North district");
  await listener.page.setViewportSize(DESKTOP.viewport);
  await checkLayout(listener.page, "handset-desktop");
});
