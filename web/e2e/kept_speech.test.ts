import { expect, test } from "vitest";
import { checkControls, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function speakMessage(user: User): Promise<void> {
  await user.pressTalkKey("Recording a voice message");
  await user.keepTalking(50);
  await user.releaseTalkKey();
}

async function playCopy(user: User, noticeText: string): Promise<void> {
  await user.page.locator(".notice", { hasText: noticeText }).getByRole("button", { name: "Play" }).click();
  await expect
    .poll(async () => (await user.readProbe()).replayLevels.filter(Boolean).length)
    .toBeGreaterThan(40);
}

async function listRecordings(group: string): Promise<unknown[]> {
  return (
    (await cluster.runCommand<{ recordings: unknown[] | null }>("recording", "list", "--group", group))
      .recordings ?? []
  );
}

test("speech for an incident that has closed can be played, and does not reach a later one of that name", async () => {
  await cluster.runCommand("group", "create", "North", "Ann");
  const ann = await fixture.signIn("Ann");
  await cluster.runCommand("incident", "open", "Storm", "--group=North", "--wait=0s");
  await ann.waitForText(".display h1", "Storm");
  await ann.enterDeadZone();
  await speakMessage(ann);
  await cluster.runCommand("incident", "close", "Storm");
  await ann.setCoverage(true);
  await ann.waitForText(".notice", "Voice message NOT SENT. The group or incident has ended");
  await checkControls(ann.page, "message-kept");
  await cluster.runCommand("incident", "open", "Storm", "--group=North", "--wait=0s");
  await ann.page.reload();
  await ann.waitUntilReady();
  await playCopy(ann, "Voice message NOT SENT. The group or incident has ended");
  expect(await listRecordings("Storm")).toEqual([]);
});

test("the speech of an emergency that was withdrawn without signal stays on the device", async () => {
  const [bob] = await fixture.signInPair("South", "Bob", "Cal");
  await bob.enterDeadZone();
  await bob.pressButton("Emergency");
  await bob.waitForText(".display", "Recording a voice message");
  await bob.keepTalking(50);
  await bob.page.mouse.up();
  await bob.clickAndConfirm("Withdraw");
  await bob.setCoverage(true);
  await bob.waitForText(".notice", "Alarm withdrawn");
  await playCopy(bob, "Voice message NOT SENT. You withdrew the alarm");
  expect(await listRecordings("South")).toEqual([]);
});

test("a revoked handset says that its speech is not sent, and records no more after a reload without signal", async () => {
  await cluster.runCommand("group", "create", "West", "Dan");
  const dan = await fixture.signIn("Dan");
  await dan.enterDeadZone();
  await speakMessage(dan);
  await cluster.runCommand("handset", "revoke", "Dan");
  await dan.setCoverage(true);
  await dan.waitForText(".notice", "Voice message NOT SENT: this handset is revoked");
  await dan.page.addInitScript(() => window.setCoverage(false));
  await dan.page.reload();
  await playCopy(dan, "Voice message NOT SENT: this handset is revoked");
  await dan.pressTalkKey("can neither talk nor raise an alarm");
  expect((await dan.readProbe()).encodedFrameCount).toBe(0);
});

test("a talker that is revoked is not told to repeat its burst", async () => {
  await cluster.runCommand("group", "create", "East", "Eve");
  const eve = await fixture.signIn("Eve");
  await eve.pressTalkKey();
  await cluster.runCommand("handset", "revoke", "Eve");
  await eve.waitForText(".notice", "this handset is revoked");
  expect(await eve.page.locator(".notices").textContent()).not.toContain("say it again");
});

test("speech for an incident does not reach one that has been opened under its name meanwhile", async () => {
  await cluster.runCommand("group", "create", "Hill", "Fay");
  const fay = await fixture.signIn("Fay");
  const openIncident = () => cluster.runCommand("incident", "open", "Flood", "--group=Hill", "--wait=0s");
  await openIncident();
  await fay.waitForText(".display h1", "Flood");
  await fay.enterDeadZone();
  await cluster.runCommand("incident", "close", "Flood");
  await openIncident();
  await speakMessage(fay);
  await fay.setCoverage(true);
  await playCopy(fay, "Voice message NOT SENT. The group or incident has ended");
  expect(await listRecordings("Flood")).toEqual([]);
});
