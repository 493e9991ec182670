import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;
const RECORDING_TEXT = "Recording a voice message";

interface Entry {
  token: number;
  priority: number;
  frame_count: number;
  is_complete: boolean;
  started_at: string;
  captured_at?: string;
}

/** Returns the recordings of group in the order of their tokens. */
async function listRecordings(group: string): Promise<Entry[]> {
  const page = await cluster.runCommand<{ recordings: Entry[] }>("recording", "list", "--group", group);
  return page.recordings.toSorted((a, b) => a.token - b.token);
}

async function speakMessage(user: User, durationMs: number): Promise<void> {
  await user.pressTalkKey(RECORDING_TEXT);
  await user.page.waitForTimeout(durationMs);
  await user.releaseTalkKey();
}

test("speech in a dead zone arrives once, in order and as a recording, through a reload and crashes", async () => {
  await cluster.runCommand("group", "create", "North", "Dana", "Ann", "Bob");
  const [dana, ann, bob] = await Promise.all([
    fixture.signIn("Dana", { role: "dispatcher" }),
    fixture.signIn("Ann"),
    fixture.signIn("Bob"),
  ]);
  await ann.enterDeadZone();
  const pressedAt = Date.now();
  await speakMessage(ann, 1000);
  await ann.waitForText(".notice", "Voice message NOT SENT yet. Still trying");
  await ann.pressButton("Emergency");
  await ann.waitForText(".display", RECORDING_TEXT);
  await ann.page.waitForTimeout(1000);
  await checkLayout(ann.page, "message-recording");
  await checkControls(ann.page, "message-recording");
  const [origin = "", ...crashedServers] = cluster.listServers();
  for (const server of crashedServers) await cluster.stopServer(server, "SIGKILL");
  await ann.page.goto(cluster.getUrl(origin)); // This ends the dead zone, but the group has no majority.
  const reloadedAt = Date.now();
  await ann.page.mouse.up();
  await ann.waitForText(".notices", "2 voice messages NOT SENT yet");
  await checkLayout(ann.page, "message-waiting");

  await cluster.startServers(...crashedServers);
  await ann.waitForText(".notices", "2 voice messages stored");
  await ann.waitForText(".notices", "is missing");
  await checkLayout(ann.page, "message-stored");
  await bob.waitForText(".notice", "Emergency voice message from Ann");
  await dana.waitForText(".notice", "Emergency voice message from Ann");
  await checkLayout(bob.page, "message-received");
  await checkControls(bob.page, "message-received");
  await checkLayout(dana.page, "message-console");
  await ann.page.reload();
  await ann.waitUntilReady();
  const recordings = await listRecordings("North");
  expect(recordings.map(({ priority, is_complete }) => [priority, is_complete])).toEqual([
    [1, true],
    [3, true],
  ]);
  for (const { captured_at = "" } of recordings) {
    expect(Date.parse(captured_at)).toBeGreaterThan(pressedAt);
    expect(Date.parse(captured_at)).toBeLessThan(reloadedAt);
  }
  expect((await bob.readProbe()).frames).toEqual([]);

  await bob.clickButton("Play");
  await bob.waitForText(".display", "Not live. Recorded at");
  await checkLayout(bob.page, "message-playing");
  await bob.waitForText(".notice", "Voice message from Ann");
  await bob.selectTab("History");
  await bob.waitForText(".row", "Voice message, arrived at");
  await checkLayout(bob.page, "message-history");
});

test("an offline press is recorded without the wait for its refusal", async () => {
  const [talker] = await fixture.signInPair("East", "Fay", "Gil");
  await talker.enterDeadZone();
  await talker.pressTalkKey(RECORDING_TEXT);
  expect(await talker.page.locator(".display").textContent()).not.toContain("This is sent later");
  await talker.keepTalking(25);
  await talker.releaseTalkKey();
  await talker.setCoverage(true);
  await talker.waitForText(".notice", "Voice message stored");
  const [message] = await listRecordings("East");
  expect(message?.frame_count).toBeGreaterThanOrEqual(25);
});

test("a hold that outlasts its lease continues as a voice message, which needs the permission to talk", async () => {
  await cluster.runCommand("group", "create", "South", "Cal", "Eve");
  const [cal, eve] = await Promise.all([fixture.signIn("Cal"), fixture.signIn("Eve")]);
  await cal.pressTalkKey();
  await cal.keepTalking(25);
  await cal.setCoverage(false);
  await cal.waitForText(".display", RECORDING_TEXT);
  await cal.page.waitForTimeout(1000);
  await cal.releaseTalkKey();
  await expect.poll(() => cal.isMicrophoneOpen()).toBe(false);
  await cal.setCoverage(true);
  await eve.waitForText(".notice", "Voice message from Cal");
  await expect
    .poll(async () => (await listRecordings("South")).map((entry) => entry.is_complete))
    .toEqual([true, true]);
  const [burst, message] = await listRecordings("South");
  expect([burst?.captured_at, typeof message?.captured_at]).toEqual([undefined, "string"]);

  await cal.enterDeadZone();
  await speakMessage(cal, 1000);
  await cluster.runCommand("member", "add", "South", "Cal", "--receive-only");
  await cal.setCoverage(true);
  await cal.waitForText(".notice", "Voice message NOT SENT. You can only listen in this group");
  await checkLayout(cal.page, "message-refused");
  await cal.clickButton("Discard");
  expect(await listRecordings("South")).toHaveLength(2);
});
