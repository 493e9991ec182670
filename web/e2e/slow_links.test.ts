import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);

/** The burst's transfer takes longer than an idle ping's interval and timeout together. */
const BITS_PER_SECOND = 32_000;
const FRAME_COUNT = 750;
const TRANSFER_POLLING = { timeout: 60_000 };
const ALARM_POLLING = { timeout: 80_000 };

async function talkLongBurst(talker: User): Promise<void> {
  await talker.pressTalkKey();
  for (let count = 0; count < FRAME_COUNT; count += 250) await talker.keepTalking(250);
}

/** Replay skips a user's own bursts, so another member of `group` talks. Returns the listener. */
async function signInAndHearLongBurst(group: string, listenerName: string): Promise<User> {
  const talkerName = `${group} talker`;
  await fixture.cluster.runCommand("group", "create", group, talkerName, listenerName);
  const [talker, listener] = await Promise.all([fixture.signIn(talkerName), fixture.signIn(listenerName)]);
  await talkLongBurst(talker);
  await talker.releaseTalkKey();
  await talker.waitForText(".display", "is stored");
  await listener.waitForSilence();
  return listener;
}

async function limitBandwidth(user: User): Promise<void> {
  await user.page.evaluate((rate) => window.setBandwidth(rate), BITS_PER_SECOND);
}

test("a long burst is uploaded over a slow link", async () => {
  await fixture.cluster.runCommand("group", "create", "North", "Truck 1");
  const talker = await fixture.signIn("Truck 1");
  await talkLongBurst(talker);
  await talker.setCoverage(false);
  await talker.keepTalking(25);
  await talker.releaseTalkKey();
  await talker.waitForText(".connection", "Offline");
  await limitBandwidth(talker);
  await talker.setCoverage(true);
  await expect
    .poll(() => talker.page.locator(".display").textContent(), TRANSFER_POLLING)
    .toContain("is stored");
});

test("a long burst is replayed over a slow link", async () => {
  const user = await signInAndHearLongBurst("South", "Truck 2");
  await limitBandwidth(user);
  await user.clickButton("Replay");
  const countReplayedFrames = () => user.page.evaluate(() => window.probe.replayLevels.length / 2);
  await expect.poll(countReplayedFrames, TRANSFER_POLLING).toBeGreaterThanOrEqual(FRAME_COUNT);
});

test("a console receives many alarms over a slow link", async () => {
  const [dispatcher, ...senders] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    ...[0, 1, 2].map((index) => fixture.signIn(`Crew ${index}`)),
  ]);
  await dispatcher.setCoverage(false);
  const groups = Array.from({ length: 50 }, (_, index) => `Group ${index}`);
  for (const [index, sender] of senders.entries()) await sender.raiseStoredAlarms(`Crew ${index}`, groups);
  await expect.poll(() => fixture.cluster.runCommand("alarm", "list")).toHaveLength(150);
  await dispatcher.waitForText(".connection", "Offline");
  await limitBandwidth(dispatcher);
  await dispatcher.setCoverage(true);
  await expect
    .poll(() => dispatcher.page.locator(".alarms h2").allTextContents(), ALARM_POLLING)
    .toContainEqual(expect.stringContaining("150 open alarms"));
});

test("fragments do not shrink after a rise of the round trip", async () => {
  const user = await signInAndHearLongBurst("West", "Truck 3");
  const fragmentSizes = await user.page.evaluateHandle(() => {
    const [sizes, parse] = [[] as number[], JSON.parse];
    JSON.parse = (text): unknown => {
      if (text.includes('"fragment":')) sizes.push(text.length);
      return parse(text);
    };
    window.setRoundTrip(150);
    return sizes;
  });
  await user.clickButton("Replay");
  const countReplayedFrames = () => user.page.evaluate(() => window.probe.replayLevels.length);
  await expect.poll(countReplayedFrames, TRANSFER_POLLING).toBeGreaterThan(0);
  // The recording has about 60 kB, which is over 100 fragments of the minimum size.
  const fragmentCount = (await fragmentSizes.jsonValue()).length;
  expect(fragmentCount).toBeGreaterThan(1);
  expect(fragmentCount).toBeLessThan(30);
});
