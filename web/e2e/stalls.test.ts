import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { FRAME_DURATION_MS } from "../src/core/protocol/protocol";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

const STALL_MS = 1200;
const INPUT_DELAY_MS = 700;

/** Calls sendInput INPUT_DELAY_MS into a stall of the page's main thread. The browser then delivers the input first. */
async function stallDuringInput({ page }: User, sendInput: () => Promise<unknown>): Promise<void> {
  await Promise.all([
    page
      .waitForEvent("console", (message) => message.text() === "stall")
      .then(() => sleep(INPUT_DELAY_MS))
      .then(sendInput),
    page.evaluate((durationMs) => {
      setTimeout(() => {
        console.info("stall");
        const endMs = performance.now() + durationMs;
        while (performance.now() < endMs);
      });
    }, STALL_MS),
  ]);
}

async function startBurst(group: string): Promise<User> {
  await cluster.runCommand("group", "create", group, `${group} talker`);
  const talker = await fixture.signIn(`${group} talker`);
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  return talker;
}

async function setMicrophoneMuted({ page }: User, isMuted: boolean): Promise<void> {
  await page.evaluate((value) => {
    Object.defineProperty(window.microphoneTrack, "muted", { value, configurable: true });
  }, isMuted);
}

test("Emergency that is held through a stall of the main thread raises the alarm", async () => {
  const sender = await fixture.signIn("Truck 1");
  await sender.pressButton("Emergency");
  await stallDuringInput(sender, () => sender.page.mouse.up());
  await sender.waitForText(".notice", "Alarm sent");
});

test.each([
  ["Release", false],
  ["Release and press", true],
])("%s during a stall of the main thread: the recording ends at the release", async (group, pressesAgain) => {
  const talker = await startBurst(group);
  const { keyboard } = talker.page;
  const release = await talker.watchRelease();
  await stallDuringInput(talker, () =>
    Promise.all([keyboard.up("Space"), pressesAgain && keyboard.down("Space")]),
  );
  if (pressesAgain) {
    // If the stall has moved the hold, an upload completes its recording, and that waits until the button is up.
    await talker.keepTalking(25);
    await talker.releaseTalkKey();
  }
  const fetchRecording = async () => {
    type Listing = { recordings: { token: number; frame_count: number; is_complete: boolean }[] };
    const { recordings } = await cluster.runCommand<Listing>("recording", "list", "--group", group);
    return recordings.find(({ token }) => token === 1);
  };
  await expect.poll(fetchRecording).toMatchObject({ is_complete: true });
  const { wallTime } = await release.jsonValue();
  const { captureTimes } = await talker.readProbe();
  const expectedCount = captureTimes.filter((time) => time - FRAME_DURATION_MS <= wallTime).length;
  expect(Math.abs(((await fetchRecording())?.frame_count ?? 0) - expectedCount)).toBeLessThanOrEqual(2);
});

test.each([
  ["Middle", true, "Part of your burst is missing"],
  ["End", false, "The end of your burst is missing"],
])(
  "%s: a talker is told that the system muted a part of its burst",
  async (group, resumes, expectedNotice) => {
    const talker = await startBurst(group);
    await setMicrophoneMuted(talker, true);
    await talker.keepTalking(40);
    if (resumes) await setMicrophoneMuted(talker, false);
    await talker.keepTalking(10);
    await talker.releaseTalkKey();
    await talker.waitForText(".notice", expectedNotice);
  },
);

test("a hold ends while the system keeps the microphone muted", async () => {
  const talker = await startBurst("Muted");
  await setMicrophoneMuted(talker, true);
  await talker.waitForText(".display", "Microphone unavailable");
  await expect.poll(async () => (await cluster.showGroup("Muted")).holder).toBeNull();
});

test("a release frees the floor while the audio thread is suspended", async () => {
  const talker = await startBurst("Suspended");
  await talker.page.evaluate(() => window.audioContext?.suspend());
  await sleep(INPUT_DELAY_MS);
  await talker.releaseTalkKey();
  await talker.waitForText(".notice", "The end of your burst is missing");
  expect(await talker.page.locator(".display").textContent()).not.toContain("Microphone unavailable");
  await expect.poll(async () => (await cluster.showGroup("Suspended")).holder).toBeNull();
});
