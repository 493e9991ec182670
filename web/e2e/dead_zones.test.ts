import { expect, onTestFinished, test } from "vitest";
import { TONES } from "../src/audio/tones";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** Longer than a lease on a loaded host, and shorter than the gateway's timeout for a silent page. */
const LEASE_POLLING = { timeout: 10_000 };

/** Starts a burst and continues it without coverage. Returns its frame count before the release. */
async function talkIntoDeadZone(talker: User, onOutage?: () => Promise<unknown>): Promise<number> {
  await talker.pressTalkKey();
  await talker.keepTalking(10);
  await talker.setCoverage(false);
  // Without coverage, a gateway does not learn that the page has closed its socket.
  await talker.page.evaluate(() => void (WebSocket.prototype.close = () => undefined));
  const action = onOutage?.();
  await talker.keepTalking(25);
  const { encodedFrameCount } = await talker.readProbe();
  await talker.releaseTalkKey();
  await action;
  return encodedFrameCount;
}

async function fetchFrameCount(group: string): Promise<number> {
  const listing = JSON.stringify(await cluster.runCommand("recording", "list", "--group", group));
  return Number(/"frame_count":(\d+)/.exec(listing)?.[1]);
}

async function waitForFreeFloor(group: string): Promise<void> {
  await expect.poll(async () => (await cluster.showGroup(group)).holder, LEASE_POLLING).toBeFalsy();
}

test("speech from a dead zone completes a burst whose hold was revoked meanwhile", async () => {
  await cluster.runCommand("group", "create", "Revoked", "Truck 1");
  const talker = await fixture.signIn("Truck 1");
  const frameCount = await talkIntoDeadZone(talker, () =>
    cluster.runCommand("group", "revoke-holder", "Revoked"),
  );
  await waitForFreeFloor("Revoked");
  await talker.setCoverage(true);
  await expect.poll(() => fetchFrameCount("Revoked")).toBeGreaterThanOrEqual(frameCount);
  await talker.waitForText(".display", "is stored");
});

test("a burst that reaches the time limit on a slow link is stored", async () => {
  await cluster.runCommand("group", "create", "Limit", "Truck 2", "--max-burst=2s");
  const talker = await fixture.signIn("Truck 2");
  await talker.page.evaluate(() => window.setRoundTrip(100));
  await talker.page.keyboard.down("Space");
  await expect
    .poll(() => talker.page.locator(".notice").allTextContents())
    .toContainEqual(expect.stringMatching(/say it again\. The start.* is stored/));
});

test("a button that stays down after the time limit delays neither the upload nor an alarm's tone", async () => {
  await cluster.runCommand("group", "create", "Pedal", "Dispatch 1", "--max-burst=5s");
  const talker = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  const primary = await talker.findPrimaryServer();
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  // The next gateway lacks the first frames, so only an upload completes the recording.
  await cluster.stopServer(primary, "SIGKILL");
  onTestFinished(() => cluster.startServers(primary));
  await expect
    .poll(() => talker.page.locator(".notice").allTextContents())
    .toContainEqual(expect.stringMatching(/say it again\. The start.* is stored/));
  await talker.resetProbe();
  const alarm = { handset: "Truck 9", id: "1", sequence: 1, received_at: new Date() };
  await cluster.callApi("POST", "/v1/alarms/import", [alarm]);
  await expect.poll(async () => (await talker.readProbe()).notes).toContain(TONES.emergency.frequencies[0]);
});

test("a holder without coverage loses the floor after about one lease", async () => {
  await cluster.runCommand("group", "create", "Silent", "Truck 3");
  await talkIntoDeadZone(await fixture.signIn("Truck 3"));
  await waitForFreeFloor("Silent");
});

test("unstored speech outlasts a sign-out, and the user is told of it", async () => {
  await cluster.runCommand("group", "create", "Shift", "Truck 4");
  const talker = await fixture.signIn("Truck 4");
  const frameCount = await talkIntoDeadZone(talker);
  await talker.clickButton("Sign out");
  await talker.waitForText("dialog", "Some of your speech is NOT stored yet");
  await talker.clickButton("Yes, sign out");
  await talker.setCoverage(true);
  const { enrollment_code } = await cluster.runCommand<{ enrollment_code: string }>(
    "handset",
    "code",
    "Truck 4",
  );
  await talker.page.getByLabel("Enrollment code").fill(enrollment_code);
  await talker.clickButton("Sign in");
  await expect.poll(() => fetchFrameCount("Shift")).toBeGreaterThanOrEqual(frameCount);
});

test("a page without coverage is not reached by a new incident until it returns", async () => {
  const [, silent] = await fixture.signInPair("Ridge", "Truck 5", "Truck 6");
  await silent.page.evaluate(() => void (WebSocket.prototype.close = () => undefined));
  await silent.setCoverage(false);
  expect(await cluster.runCommand("incident", "open", "Storm", "--group=Ridge", "--wait=3s")).toMatchObject({
    not_reached: expect.arrayContaining(["Truck 6"]) as unknown,
  });
  const showIncident = () => cluster.runCommand("incident", "show", "Storm");
  await expect.poll(showIncident).toMatchObject({ not_reached: ["Truck 6"] });
  await silent.setCoverage(true);
  await silent.waitForText(".display", "StormIncidentFloor is free");
  await expect.poll(showIncident).toMatchObject({ reached_count: 2 });
});
