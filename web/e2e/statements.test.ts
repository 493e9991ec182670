import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a sender without coverage does not claim that its alarm is unanswered", async () => {
  await cluster.runCommand("group", "create", "North", "Truck 1");
  const sender = await fixture.signIn("Truck 1");
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "No dispatcher has seen it yet");
  await sender.enterDeadZone();
  const dispatcher = await fixture.signIn("Dispatch", { role: "dispatcher" });
  await dispatcher.page.getByRole("button", { name: /^Acknowledge/ }).click();
  await sender.waitForText(".notice", "Alarm sent. You get the answer when you are connected");
  await sender.setCoverage(true);
  await sender.waitForText(".notice", "Alarm acknowledged by Dispatch");
});

test("a crew that lost coverage in the queue is not told that it was talking", async () => {
  const [talker, waiting] = await fixture.signInPair("South", "Truck 2", "Truck 3");
  await talker.pressTalkKey();
  await waiting.pressTalkKey("Queued");
  await waiting.setCoverage(false);
  await talker.releaseTalkKey();
  await expect.poll(async () => (await cluster.showGroup("South")).holder?.handset).toBe("Truck 3");
  await expect.poll(async () => (await cluster.showGroup("South")).holder).toBeNull();
  await waiting.waitForText(".connection", "Offline");
  await waiting.setCoverage(true);
  await waiting.waitForText(".display", "Connection lost before your turn. Nothing was sent");
});

test("a page that was frozen dates a burst at its start", async () => {
  const [talker, listener] = await fixture.signInPair("West", "Truck 4", "Truck 5");
  await listener.setFrozen(true);
  await talker.talkAndStore(25);
  const storedAt = Date.now();
  await sleep(3000);
  await listener.setFrozen(false);
  await listener.waitForText(".display", "Last: Truck 4 at");
  const [time] = /\d\d:\d\d:\d\d/.exec((await listener.page.locator(".display").textContent()) ?? "") ?? [];
  expect(Date.parse(`${new Date(storedAt).toDateString()} ${time ?? ""}`)).toBeLessThanOrEqual(storedAt);
});

test("a notice that needs action precedes a withdrawn alarm, which can be dismissed", async () => {
  await cluster.runCommand("group", "create", "East", "Truck 6");
  const user = await fixture.signIn("Truck 6");
  await user.page.setViewportSize({ width: 375, height: 553 });
  await user.raiseAlarm();
  await user.clickAndConfirm("Withdraw");
  await user.waitForText(".notice", "Alarm withdrawn");
  await cluster.runCommand("incident", "open", "Storm", "--group=East");
  await user.waitUntilOnScreen(".notice:has-text('Talk now goes to Storm')");
  await user.clickButton("OK");
  await user.waitForText(".notice", "Alarm withdrawn");
  await user.clickButton("OK");
  await user.page.reload();
  await user.waitUntilReady();
  expect(await user.page.locator(".notice:has-text('Alarm')").count()).toBe(0);
  await user.raiseAlarm();
  await user.waitForText(".notice", "Alarm sent");
});

test("a new crew selects a group in which it may talk, and an emergency leaves a receive-only group", async () => {
  await cluster.runCommand("group", "create", "Allcall");
  await cluster.runCommand("member", "add", "Allcall", "Truck 7", "Truck 8", "--receive-only");
  await cluster.runCommand("group", "create", "Crew", "Truck 7");
  const [sender, listener] = await Promise.all([fixture.signIn("Truck 7"), fixture.signIn("Truck 8")]);
  await sender.waitForText(".display h1", "Crew");
  await listener.waitForText(".display h1", "Allcall");
  await cluster.runCommand("member", "add", "Crew", "Truck 8");
  await listener.waitForText(".notice", "You can only listen in Allcall. Talk now goes to Crew.");

  await sender.clickButton("Select Allcall");
  await sender.holdButton("Emergency");
  expect(await listener.listAudibleGroups()).toEqual(["Crew"]);
  await sender.page.mouse.up();
  await sender.waitForText(".display", "is stored");
  await sender.waitForText(".notice", "Raised in Crew");
  await sender.waitForText(".notice", "You can only listen in Allcall. Talk now goes to Crew.");
  expect(await sender.page.getByRole("button", { name: "Scan Allcall" }).getAttribute("aria-pressed")).toBe(
    "true",
  );
});

test("a spent sign-in link leaves a signed-in device its Talk and Emergency", async () => {
  await cluster.runCommand("group", "create", "Harbor", "Truck 9");
  const [ownLink = "", otherLink = ""] = await Promise.all(
    ["Truck 9", "Truck 10"].map(
      async (name) => `${cluster.getUrl()}/#code=${await cluster.addHandset(name)}`,
    ),
  );
  const [user, other] = await Promise.all([fixture.openPage(ownLink), fixture.openPage(otherLink)]);
  await Promise.all([user.waitUntilReady(), other.waitUntilReady()]);
  await user.pressTalkKey();
  await user.page.goto(ownLink);
  await user.keepTalking(25);
  await user.releaseTalkKey();
  const tab = await fixture.openTab(user, ownLink);
  await tab.waitUntilReady();
  expect(await tab.page.locator(".notice:has-text('link')").count()).toBe(0);
  await tab.page.goto(otherLink);
  await tab.waitForText(".notice", "That sign-in link has been used. You are still signed in as Truck 9.");
  await tab.waitUntilReady();
  await tab.pressTalkKey();
});

test.each([
  ["is wrong", "Truck 11", "That sign-in link is not valid."],
  ["cannot be checked", "Truck 12", "Floor is free"],
])(
  "a sign-in link that %s leaves a signed-in device its Talk and Emergency",
  async (cause, name, expectedText) => {
    await cluster.runCommand("group", "create", name, name);
    const user = await fixture.signIn(name);
    const link = `${cluster.getUrl()}/#code=0000-0000-0000-0000-0000`;
    if (cause !== "is wrong") await user.page.context().route("**/v1/enrollment", () => undefined);
    await user.pressTalkKey();
    await user.page.goto(link);
    await user.keepTalking(50);
    await user.releaseTalkKey();
    const tab = await fixture.openTab(user, link);
    await tab.waitForText("main", expectedText);
    await tab.pressTalkKey();
  },
);

test("a small screen shows the acknowledgement of an alarm before the earlier notices", async () => {
  for (const group of ["Home", "Control"]) await cluster.runCommand("group", "create", group, "Truck 13");
  const user = await fixture.signIn("Truck 13");
  await cluster.runCommand("handset", "profile", "Truck 13", "--home=Home", "--emergency=Control");
  await user.waitForText(".card .badge", "Home");
  await user.page.setViewportSize({ width: 375, height: 553 });
  await user.raiseAlarm();
  await user.waitForText(".notice", "Alarm sent");
  const alarms = await cluster.runCommand<{ handset: string; id: string }[]>("alarm", "list");
  const { id = "" } = alarms.find(({ handset }) => handset === "Truck 13") ?? {};
  await cluster.runCommand("alarm", "acknowledge", "Truck 13", id, "1");
  await user.waitUntilOnScreen(".notice:has-text('Alarm acknowledged')");
  await user.clickButton("OK");
  await user.waitForText(".notice", "Talk now goes to Control");
});
