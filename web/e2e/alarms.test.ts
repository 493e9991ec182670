import { expect, test } from "vitest";
import { TONES } from "../src/audio/tones";
import { checkControls, checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;

async function acknowledgeAlarm(dispatcher: User, handset: string) {
  await dispatcher.page
    .locator(".alarm-row", { hasText: handset })
    .getByRole("button", { name: "Acknowledge" })
    .click();
}

test("a console removes an alarm whose acknowledgement is too old for the gateways' lists", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Offline dispatcher", { role: "dispatcher" }),
    fixture.signIn("Early sender"),
  ]);
  await sender.raiseAlarm();
  await dispatcher.waitForText(".alarms", "Early sender");
  await dispatcher.setCoverage(false);
  await dispatcher.waitForText(".connection", "Offline");
  // This resolves it as of three days ago.
  const acknowledgement = {
    state: "acknowledged",
    acknowledged_by: "Earlier dispatcher",
    acknowledged_at: new Date(Date.now() - 3 * 86_400_000),
  };
  const [alarm] = await cluster.runCommand<object[]>("alarm", "list");
  await cluster.callApi("POST", "/v1/alarms/import", [{ ...alarm, ...acknowledgement }]);
  await dispatcher.setCoverage(true);
  await dispatcher.page.locator(".alarms", { hasText: "Early sender" }).waitFor({ state: "detached" });
});

test("a tap or a slide raises no alarm; a hold does, with its location, and the sender sees each state", async () => {
  await cluster.runCommand("group", "create", "Tree crews");
  await cluster.runCommand("member", "add", "Tree crews", "Chipper 1", "--max-priority=1");
  const sender = await fixture.signIn("Chipper 1");
  const { page } = sender;
  await page.context().setGeolocation({ latitude: 47.6062, longitude: -122.3321, accuracy: 12 });
  await page.getByRole("button", { name: "Emergency" }).tap();
  await sender.waitForText(".emergency-button", "Hold for alarm");
  await sender.waitForText(".emergency-button", "Emergency");
  await sender.pressButton("Emergency");
  await page.mouse.move(200, 300);
  await sender.waitForText(".emergency-button", "Hold for alarm");
  await sender.waitForText(".emergency-button", "Emergency");
  await page.mouse.up();
  expect(await page.locator(".notice").count()).toBe(0);

  await sender.holdButton("Emergency");
  await sender.waitForText(".notice", "Alarm sent. No dispatcher has seen it yet");
  // The member's priority is limited, so the burst is an ordinary one.
  expect(await page.locator(".display").getAttribute("data-state")).toBe("talking");
  await page.keyboard.press("Space");
  expect(await sender.isMicrophoneOpen()).toBe(true);
  await page.mouse.up();

  const dispatcher = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  await dispatcher.waitForText(".alarm-row", "Tree crews · 47.60620,-122.33210 ±12 m");
  await sender.waitForText(".notice", "Alarm shown on a console");
  await checkLayout(page, "handset-alarm");
  await sender.clickAndConfirm("Withdraw");
  await sender.waitForText(".notice", "Alarm withdrawn");
  await dispatcher.waitForText(".alarm-row", "Withdrawn");
  await acknowledgeAlarm(dispatcher, "Chipper 1");
  await sender.waitForText(".notice", "acknowledged by Dispatch 1");
  await sender.clickButton("OK");
  await expect.poll(() => page.locator(".notice").count()).toBe(0);
});

test("14 alarms are ordered, leave the controls usable, and are acknowledged one by one", async () => {
  await cluster.runCommand("group", "create", "Downtown", "Dispatch 2");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
    fixture.signIn("Truck 1"),
  ]);
  await sender.raiseStoredAlarms(
    "Truck 1",
    Array.from({ length: 13 }, (_, index) => `District ${index}`),
  );
  await dispatcher.waitForText(".alarms h2", "13 open alarms");
  const latest = await fixture.signIn("Truck 2");
  await latest.raiseAlarm();
  const rows = dispatcher.page.locator(".alarm-row");
  await expect.poll(() => rows.last().textContent()).toMatch(/^Truck 2\d\d:\d\d:\d\d · No group/);
  await checkLayout(dispatcher.page, "console-alarms");
  await checkControls(dispatcher.page, "console-alarms");

  const firstButton = rows.first().getByRole("button", { name: "Acknowledge", disabled: false });
  await firstButton.dblclick({ delay: 100 });
  await dispatcher.waitForText(".alarms h2", "13 open alarms");
  await firstButton.press("Space");
  await dispatcher.waitForText(".alarms h2", "12 open alarms");
  await dispatcher.page.reload();
  await dispatcher.waitForText(".alarms h2", "12 open alarms");
  await sender.clickButton("More notices");
  await expect.poll(() => sender.page.locator(".notice.success").count()).toBe(2);
  expect((await cluster.showGroup("Downtown")).token).toBe(0);
});

test("a receive-only member's alarm is raised, and the refusal of the floor says so", async () => {
  await cluster.runCommand("group", "create", "Bulletins");
  await cluster.runCommand("member", "add", "Bulletins", "Truck 5", "--receive-only");
  const sender = await fixture.signIn("Truck 5");
  await sender.pressButton("Emergency");
  await sender.waitForText(".display", "Alarm only, without speech. You can only listen");
  await sender.waitForText(".notice", "Alarm sent");
});

test("a console in a background tab sounds, changes its title and shows a notification", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 3", { role: "dispatcher" }),
    fixture.signIn("Truck 3"),
  ]);
  await dispatcher.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  await dispatcher.page.evaluate(() => window.setBackground(true));
  await dispatcher.resetProbe();
  await sender.raiseAlarm();
  await expect.poll(async () => (await dispatcher.readProbe()).notifications).toContain("Emergency: Truck 3");
  await expect.poll(() => dispatcher.page.title()).toContain("EMERGENCY");
  await expect
    .poll(async () => (await dispatcher.readProbe()).notes)
    .toContain(TONES.emergency.frequencies[0]);
  await sender.waitForText(".notice", "No dispatcher has seen it yet");
  await dispatcher.page.evaluate(() => window.setBackground(false));
  await sender.waitForText(".notice", "Alarm shown on a console");
});

test("an alarm that was raised offline survives a reload, and arrives without a majority", async () => {
  await cluster.runCommand("group", "create", "Valley", "Truck 4");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 4", { role: "dispatcher" }),
    fixture.signIn("Truck 4"),
  ]);
  await sender.page.addInitScript(() => window.setCoverage(false));
  await sender.page.evaluate(() => window.setCoverage(false));
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "Alarm NOT SENT yet");
  await sender.page.reload();
  await sender.waitForText(".notice", "Alarm NOT SENT yet");
  await Promise.all(
    cluster
      .listServers()
      .slice(1)
      .map((name) => cluster.stopServer(name, "SIGKILL")),
  );
  await dispatcher.page.reload();
  await sender.page.evaluate(() => window.setCoverage(true));
  await dispatcher.page.getByLabel("Search alarms").fill("valley truck");
  await acknowledgeAlarm(dispatcher, "Truck 4");
  await sender.waitForText(".notice", "Alarm acknowledged by Dispatch 4");
  await sender.waitForText(".display", "ValleyNo majority");
  expect(await sender.page.locator(".connection").getAttribute("data-status")).toBe("degraded");
});
