import { setTimeout } from "node:timers/promises";
import { expect, test } from "vitest";
import type { AlarmInfo } from "../src/console/api_types";
import { checkControls, checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;
const UNCONFIRMED_TEXT = "not yet confirmed by a second site";

function clickInRow(user: User, row: string, name: string | RegExp): Promise<void> {
  return user.page.locator(row).getByRole("button", { name }).click();
}

async function resolveAll(): Promise<void> {
  for (const { handset, id, sequence } of await cluster.runCommand<AlarmInfo[]>(
    "alarm",
    "list",
    "--unresolved",
  ))
    await cluster.runCommand("alarm", "resolve", handset, id, String(sequence));
}

test("an acknowledged alarm stays on every console, with owner, location and notes, until it is resolved", async () => {
  await cluster.runCommand("group", "create", "Ohio", "Truck 1");
  const [owner, other, sender] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
    fixture.signIn("Truck 1"),
  ]);
  await sender.page.context().setGeolocation({ latitude: 39.9612, longitude: -82.9988, accuracy: 9 });
  await sender.raiseAlarm();
  await owner.waitForText(".alarm-row", "39.96120,-82.99880");
  await clickInRow(owner, ".alarm-row", "Acknowledge");
  await clickInRow(owner, ".owned-row", "Notes");
  const note = "<b>Ambulance</b> on its way to Núñez Road";
  await owner.page.getByLabel("New note").fill("ü".repeat(251));
  await owner.clickButton("Add note");
  await owner.waitForText("dialog .error", "note has 502 bytes, expected 1 to 500");
  await owner.page.getByLabel("New note").fill(note);
  await checkLayout(owner.page, "console-alarm-note");
  await owner.clickButton("Add note");

  await other.page.reload();
  for (const text of ["Truck 1", "39.96120,-82.99880", "Acknowledged by Dispatch 1", `Dispatch 1: ${note}`])
    await other.waitForText(".owned-row", text);
  await other.waitUntilOnScreen(".owned-row");
  expect(await other.page.title()).toBe("Ringtalk");
  await checkLayout(other.page, "console-owned-alarm");
  await checkControls(other.page, "console-owned-alarm");
  await other.page.setViewportSize({ width: 390, height: 720 });
  await other.waitForText(".owned-count", "1 acknowledged alarm in the Alarms tab");
  await other.selectTab("Alarms");
  await checkLayout(other.page, "console-owned-alarm-phone");

  await clickInRow(other, ".owned-row", "Resolve");
  await other.page.getByLabel("Closing note").fill("Crew is safe");
  await other.clickButton("Yes, resolve");
  for (const { page } of [owner, other]) await page.locator(".owned-row").waitFor({ state: "detached" });
  const entries = await cluster.runCommand<{ actor: string; action: string; detail: string }[]>(
    "audit",
    "--target=Truck 1",
  );
  const alarmEntries = entries.filter(({ action }) => action.startsWith("alarm."));
  expect(alarmEntries.map(({ actor, action }) => `${action} ${actor}`).sort()).toEqual([
    "alarm.acknowledge Dispatch 1",
    "alarm.locate Truck 1",
    "alarm.note Dispatch 1",
    "alarm.note Dispatch 2",
    "alarm.raise Truck 1",
    "alarm.resolve Dispatch 2",
  ]);
  expect(JSON.stringify(alarmEntries)).toContain("39.96120,-82.99880");
});

test("Listen on the alarm of a closed incident leads to the sender's groups", async () => {
  await cluster.runCommand("group", "create", "Lines", "Truck 3");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 3", { role: "dispatcher" }),
    fixture.signIn("Truck 3"),
  ]);
  await cluster.runCommand("incident", "open", "Storm", "--group=Lines", "--wait=0s");
  await sender.waitForText(".display", "StormIncidentFloor is free");
  await sender.raiseAlarm();
  await cluster.runCommand("incident", "close", "Storm");
  await dispatcher.clickButton("Listen");
  await dispatcher.waitForText(".toast", "Storm is closed. Selected Lines, the group of Truck 3.");
  await sender.waitForText(".display", "LinesFloor is free");
  await sender.pressTalkKey();
  expect(await dispatcher.listAudibleGroups()).toEqual(["Lines"]);

  await cluster.runCommand("group", "create", "Trees", "Truck 3");
  await sender.waitForText(".card-select", "Trees");
  await dispatcher.clickButton("Listen");
  await clickInRow(dispatcher, "dialog", "Trees");
  await dispatcher.waitForText(".display", "Trees");
  await resolveAll();
});

test("a pinned alarm can be acknowledged in a stream of alarms, and each new one is on the screen", async () => {
  const dispatcher = await fixture.signIn("Dispatch 4", { role: "dispatcher" });
  const stream = { alarmCount: 0, isRunning: true };
  const streamEnd = (async () => {
    while (stream.isRunning) {
      const handset = `Sender ${++stream.alarmCount}`;
      await cluster.callApi("POST", "/v1/alarms/import", [
        { handset, id: "1", sequence: 1, received_at: new Date() },
      ]);
      await dispatcher.waitUntilOnScreen(`.alarms > .rows .alarm-row:has(strong:text-is('${handset}'))`);
      await setTimeout(500);
    }
  })();
  // Each of the two lists reaches its full height with these.
  await expect.poll(() => stream.alarmCount).toBeGreaterThan(6);
  const enabledShare = await dispatcher.page.evaluate(async () => {
    let enabledCount = 0;
    for (let sample = 0; sample < 60; sample++) {
      await new Promise((resolve) => window.setTimeout(resolve, 100));
      if (document.querySelector(".alarms > .rows > :first-child button:enabled")) enabledCount++;
    }
    return enabledCount / 60;
  });
  expect(enabledShare).toBeGreaterThan(0.5);
  await clickInRow(dispatcher, ".alarms > .rows > :first-child", "Acknowledge");
  await dispatcher.waitForText(".owned-count", "1 acknowledged alarm");
  await checkLayout(dispatcher.page, "console-alarm-stream");
  stream.isRunning = false;
  await streamEnd;
  await resolveAll();
});

test("an acknowledgement and a resolution say that no second site has confirmed them, until one has", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 5", { role: "dispatcher" }),
    fixture.signIn("Truck 5"),
  ]);
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "Alarm shown on a console");
  const lostServers = cluster.listServers().slice(1);
  await Promise.all(lostServers.map((name) => cluster.stopServer(name, "SIGKILL")));
  await clickInRow(dispatcher, ".alarm-row", "Acknowledge");
  await dispatcher.waitForText(".owned-row", UNCONFIRMED_TEXT);
  expect(await cluster.runCommand("alarm", "list", "--unresolved")).toMatchObject([{ is_unconfirmed: true }]);
  await clickInRow(dispatcher, ".owned-row", "Resolve");
  await dispatcher.clickButton("Yes, resolve");
  await dispatcher.waitForText(".owned-row", `resolved by Dispatch 5 · ${UNCONFIRMED_TEXT}`);
  await checkLayout(dispatcher.page, "console-unconfirmed");
  await cluster.startServers(...lostServers);
  await dispatcher.page.locator(".owned-row").waitFor({ state: "detached" });
});

test("acknowledged alarms are listed newest first, mark their tile, and leave a dialog its list", async () => {
  await resolveAll();
  await cluster.runCommand("group", "create", "Ridge", "Dispatch 6");
  const dispatcher = await fixture.signIn("Dispatch 6", { role: "dispatcher" });
  const importAlarm = async (handset: string) => {
    const alarm = { handset, id: "1", sequence: 1, group: "Ridge", received_at: new Date() };
    await cluster.callApi("POST", "/v1/alarms/import", [alarm]);
    await dispatcher.waitForText(".alarm-row", handset);
  };
  for (const handset of ["Crew A", "Crew B", "Crew C"]) {
    await importAlarm(handset);
    await clickInRow(dispatcher, ".alarm-row", "Acknowledge");
    await dispatcher.waitForText(".owned-row:first-child", handset);
  }
  await dispatcher.waitUntilOnScreen(".owned-row:last-child");
  await dispatcher.waitForText(".tile", "Unresolved alarm");
  await checkLayout(dispatcher.page, "console-owned-alarms");
  await dispatcher.page.setViewportSize({ width: 1366, height: 768 });
  await dispatcher.clickButton("New incident");
  await dispatcher.waitUntilOnScreen("dialog .choice");
  for (const handset of ["Crew D", "Crew E"]) await importAlarm(handset);
  await checkLayout(dispatcher.page, "console-alarms-and-dialog");
  await dispatcher.waitUntilOnScreen("dialog .choice");
  await resolveAll();
});
