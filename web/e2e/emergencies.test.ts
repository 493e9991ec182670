import { afterEach, expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

interface ListedAlarm {
  handset: string;
  id: string;
  sequence: number;
  state: string;
  location?: { latitude: number };
}

const listAlarms = () => cluster.runCommand<ListedAlarm[]>("alarm", "list");

async function acknowledgeAlarms(): Promise<void> {
  for (const { handset, id, sequence } of await listAlarms())
    await cluster.runCommand("alarm", "acknowledge", handset, id, String(sequence));
}

afterEach(acknowledgeAlarms);

/** Playwright's own calls count as a gesture, so this uses only the DevTools protocol. */
async function openTouchScreen({ page }: User) {
  const session = await page.context().newCDPSession(page);
  const evaluate = async (expression: string) =>
    (await session.send("Runtime.evaluate", { expression, returnByValue: true })).result.value as unknown;
  const startTouch = async (selector: string) => {
    const box = (await evaluate(
      `document.querySelector("${selector}").getBoundingClientRect().toJSON()`,
    )) as DOMRect;
    const touchPoints = [{ x: box.x + box.width / 2, y: box.y + box.height / 2 }];
    await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints });
  };
  const endTouch = () => session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  return { evaluate, startTouch, endTouch };
}

test("a withdrawal before the acknowledgement is shown as that on a device whose clock is ahead", async () => {
  const sender = await fixture.signIn("Truck 1");
  await sender.page.clock.setSystemTime(Date.now() + 120_000);
  await sender.page.reload();
  await sender.waitUntilReady();
  await sender.raiseAlarm();
  await sender.clickAndConfirm("Withdraw");
  await sender.waitForText(".notice", "Alarm withdrawn");
  await acknowledgeAlarms();
  await sender.waitForText(".notice", "Alarm withdrawn, and acknowledged");
});

test("an alarm gets the fixes that follow its first one", async () => {
  const sender = await fixture.signIn("Truck 2");
  const context = sender.page.context();
  await context.setGeolocation({ latitude: 47, longitude: 8, accuracy: 2000 });
  await sender.raiseAlarm();
  await expect.poll(listAlarms).toMatchObject([{ location: { latitude: 47 } }]);
  for (const latitude of [47.01, 47.02]) {
    await context.setGeolocation({ latitude, longitude: 8, accuracy: 5 });
    await expect.poll(listAlarms).toMatchObject([{ location: { latitude } }]);
  }
});

test("a sender is told if its unsent alarm could not be saved", async () => {
  const sender = await fixture.signIn("Truck 3");
  await sender.setCoverage(false);
  await sender.page.evaluate(() => {
    Storage.prototype.setItem = () => {
      throw new DOMException("full", "QuotaExceededError");
    };
  });
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "keep this page open");
});

test("alarms behind a dialog are reported as shown only once it closes", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 4", { role: "dispatcher" }),
    fixture.signIn("Truck 4"),
  ]);
  await dispatcher.page.setViewportSize({ width: 1366, height: 768 });
  await dispatcher.selectTab("Alarms");
  await dispatcher.page.getByTitle("Settings").click();
  await dispatcher.setCoverage(false);
  await sender.raiseStoredAlarms("Truck 4", ["A", "B", "C", "D", "E"]);
  await expect.poll(listAlarms).toHaveLength(5);
  await dispatcher.setCoverage(true);
  const countShownAlarms = async () => (await listAlarms()).filter(({ state }) => state === "shown").length;
  await expect.poll(countShownAlarms).toBeGreaterThanOrEqual(3);
  await dispatcher.waitForText(".alarms", "Show unseen (2)");
  await dispatcher.page.getByRole("button", { name: "Acknowledge" }).first().click({ trial: true });
  expect(await countShownAlarms()).toBe(3);
  await dispatcher.clickButton("Close");
  await expect.poll(countShownAlarms).toBe(5);
});

test("a change of role during a press does not leave the microphone open", async () => {
  await cluster.runCommand("group", "create", "North", "Truck 5");
  const talker = await fixture.signIn("Truck 5");
  const screen = await openTouchScreen(talker);
  await screen.startTouch(".talk-button");
  await talker.waitForText(".display", "You are talking");
  await cluster.runCommand("handset", "set", "Truck 5", "--role=dispatcher");
  await talker.page.getByRole("tab", { name: "Incidents" }).waitFor();
  await screen.endTouch();
  await expect.poll(() => talker.isMicrophoneOpen()).toBe(false);
});

test("the first touch of a newly opened page, on Emergency, transmits speech", async () => {
  const [firstTab, listener] = await fixture.signInPair("South", "Truck 6", "Truck 7");
  const screen = await openTouchScreen(await fixture.openTab(firstTab, cluster.getUrl()));
  await firstTab.page.close();
  await expect.poll(() => screen.evaluate("document.body.textContent")).toContain("Floor is free");
  expect(await screen.evaluate("document.body.textContent")).toContain("Sound is off");
  await screen.startTouch(".emergency-button");
  expect(await listener.listAudibleGroups()).toEqual(["South"]);
});

test("a holder that may not pre-empt keeps the floor when it raises an alarm", async () => {
  await cluster.runCommand("group", "create", "Limited", "Truck 9");
  await cluster.runCommand("member", "add", "Limited", "Truck 8", "--max-priority=1");
  const [holder, other] = await Promise.all([fixture.signIn("Truck 8"), fixture.signIn("Truck 9")]);
  await holder.pressTalkKey();
  await other.pressTalkKey("Queued, position 1");
  await holder.pressButton("Emergency");
  await holder.waitForText(".notice", "Alarm sent");
  await holder.releaseTalkKey();
  await holder.keepTalking(25);
  expect(await cluster.showGroup("Limited")).toMatchObject({ token: 1, holder: { handset: "Truck 8" } });
});

test("Emergency requests the floor again while Talk is still down after a refusal", async () => {
  const [talker] = await fixture.signInPair("Pedal", "Pedal 1", "Pedal 2");
  await talker.enterDeadZone();
  await talker.page.keyboard.down("Space");
  await talker.pressButton("Emergency");
  await talker.waitForText(".notice", "Alarm NOT SENT");
  await talker.waitForText(".display", "Recording a voice message");
  await talker.page.mouse.up();
  await talker.setCoverage(true);
  await talker.waitForText(".notice", "Alarm sent");
  await talker.findPrimaryServer();
  await talker.holdButton("Emergency");
  await expect.poll(() => talker.isMicrophoneOpen()).toBe(true);
  await talker.page.mouse.up();
  await talker.releaseTalkKey();
});
