import { afterEach, expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

function listAlarms(...flags: string[]) {
  return cluster.runCommand<{ handset: string; id: string; sequence: number; state: string }[]>(
    "alarm",
    "list",
    ...flags,
  );
}

afterEach(async () => {
  for (const { handset, id, sequence } of await listAlarms("--unresolved"))
    await cluster.runCommand("alarm", "resolve", handset, id, String(sequence));
});

test("a panel that throws stops neither alarms nor audio, and recovers by itself", async () => {
  await cluster.runCommand("group", "create", "Harbor", "Dispatch 1", "Truck 1");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Truck 1"),
  ]);
  // Only the diagram of the ring calls this function.
  const restoreFunction = await dispatcher.page.evaluateHandle(() => {
    const { cos } = Math;
    Math.cos = () => {
      throw new Error("injected failure");
    };
    return () => void (Math.cos = cos);
  });
  await dispatcher.waitForText(".aside", "Network cannot be shown");
  await sender.holdButton("Emergency");
  await dispatcher.waitUntilOnScreen(".alarm-row:has-text('Truck 1')");
  expect(await dispatcher.listAudibleGroups()).toEqual(["Harbor"]);
  await restoreFunction.evaluate((restore) => restore());
  await dispatcher.waitForText(".ring", "3 / 3");
});

test("no dialog covers a new alarm, on a screen of any shape", async () => {
  await cluster.runCommand("group", "create", "Airport", "Dispatch 2");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
    fixture.signIn("Truck 2"),
  ]);
  for (const [button, width, height] of [
    ["Add groups", 1440, 860],
    ["New incident", 390, 720],
    ["Remove the tile of Airport", 844, 340],
    ["Sign out", 360, 640],
    ["Settings", 1024, 768],
    ["New incident", 1366, 650],
  ] as const) {
    await dispatcher.clickButton(button);
    await dispatcher.page.setViewportSize({ width, height });
    await sender.raiseStoredAlarms("Truck 2", [`District ${width}`]);
    await dispatcher.waitUntilOnScreen(`.alarm-row:has-text('District ${width}')`);
    await sender.waitForText(".notice", "Alarm shown on a console");
    await checkLayout(dispatcher.page, `console-dialog-${width}x${height}`);
    await dispatcher.page
      .getByRole("dialog")
      .getByRole("button", { name: /Cancel|Close/ })
      .click();
  }
});

test("an alarm counts as shown only once it is on the screen, and no search hides a new one", async () => {
  const [first, second] = await Promise.all([fixture.signIn("Truck 3"), fixture.signIn("Truck 4")]);
  const countUnshown = async () => (await listAlarms()).filter(({ state }) => state === "stored").length;
  await first.raiseStoredAlarms(
    "Truck 3",
    Array.from({ length: 15 }, (_, index) => `District ${index}`),
  );
  await expect.poll(countUnshown).toBe(15);
  const dispatcher = await fixture.signIn("Dispatch 3", { role: "dispatcher" });
  // Three are pinned, and two fit in the list.
  await expect.poll(countUnshown).toBe(10);
  await dispatcher.clickButton("Show unseen (10)");
  await expect.poll(countUnshown).toBeLessThanOrEqual(7);

  await dispatcher.page.getByLabel("Search alarms").fill("an old search");
  await second.raiseAlarm();
  await dispatcher.waitUntilOnScreen(".alarm-row:has-text('Truck 4')");
  await second.waitForText(".notice", "Alarm shown on a console");
  expect(await countUnshown()).toBeGreaterThan(0);

  await dispatcher.page.setViewportSize({ width: 390, height: 720 });
  await dispatcher.selectTab("Alarms");
  await checkLayout(dispatcher.page, "console-alarm-tab");
  for (const row of await dispatcher.page.locator(".alarm-row").all()) await row.hover();
  await expect.poll(countUnshown).toBe(0);
});

test("one click plays an alarm's group, whether it is muted or the dispatcher is no member", async () => {
  await cluster.runCommand("group", "create", "Bayside", "Dispatch 5");
  await cluster.runCommand("group", "create", "Hillcrest", "Truck 5");
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 5", { role: "dispatcher" }),
    fixture.signIn("Truck 5"),
  ]);
  await sender.holdButton("Emergency");
  await dispatcher.clickButton("Listen");
  expect(await dispatcher.listAudibleGroups()).toEqual(["Hillcrest"]);
  await dispatcher.clickButton("Select Bayside");
  await dispatcher.clickButton("Mute Hillcrest");
  await dispatcher.waitForText(".tile", "(muted)");
  await dispatcher.clickButton("Listen");
  expect(await dispatcher.listAudibleGroups()).toEqual(["Hillcrest"]);
});

test("a press after a reload joins the open alarm, and no double tap withdraws it", async () => {
  const sender = await fixture.signIn("Truck 6");
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "Alarm sent");
  await sender.page.reload();
  await sender.pressButton("Emergency");
  await expect.poll(() => listAlarms()).toMatchObject([{ sequence: 2 }]);
  await sender.page.mouse.up();
  await sender.page.getByRole("button", { name: "Withdraw" }).dblclick({ delay: 50 });
  await checkLayout(sender.page, "handset-withdrawal");
  await sender.clickButton("Cancel");
  await sender.waitForText(".notice", "Alarm sent");
  await sender.clickAndConfirm("Withdraw");
  await expect.poll(() => listAlarms()).toMatchObject([{ sequence: 2, is_withdrawn: true }]);
});

test("an alarm that moves under the pointer cannot be acknowledged at once", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 8", { role: "dispatcher" }),
    fixture.signIn("Truck 8"),
  ]);
  await dispatcher.page.setViewportSize({ width: 1366, height: 768 });
  await sender.raiseStoredAlarms("Truck 8", ["A", "B", "C", "D", "E"]);
  await dispatcher.waitForText(".alarms", "5 open alarms");
  await expect.poll(() => dispatcher.page.locator(".alarm-row button:disabled").count()).toBe(0);
  // The page records each row that is active just after a move, so the result does not depend on the test's timing.
  const movedRows = await dispatcher.page.evaluateHandle(() => {
    const positions = new Map<Element, number>();
    const isActiveAfterMove: boolean[] = [];
    const measureRows = () => {
      for (const row of document.querySelectorAll(".alarm-row")) {
        const { top } = row.getBoundingClientRect();
        if (Math.abs(top - (positions.get(row) ?? top)) > 10)
          isActiveAfterMove.push(row.querySelector("button:enabled") !== null);
        positions.set(row, top);
      }
      requestAnimationFrame(measureRows);
    };
    measureRows();
    return isActiveAfterMove;
  });
  for (const openCount of [4, 3, 2]) {
    await dispatcher.page.getByRole("button", { name: "Acknowledge" }).last().click();
    await dispatcher.waitForText(".alarms", `${openCount} open alarms`);
  }
  await expect.poll(() => movedRows.jsonValue()).toContain(false);
  expect(await movedRows.jsonValue()).not.toContain(true);
});

test("both sides learn of a withdrawal that follows the acknowledgement, and it affects one alarm", async () => {
  const [dispatcher, sender] = await Promise.all([
    fixture.signIn("Dispatch 9", { role: "dispatcher" }),
    fixture.signIn("Truck 9"),
  ]);
  await sender.page.setViewportSize({ width: 390, height: 720 });
  await sender.raiseStoredAlarms("Truck 9", ["East", "West"]);
  await dispatcher.waitForText(".alarms", "2 open alarms");
  await sender.waitUntilReady();
  await sender.waitForText(".notice", "Alarm shown on a console");
  await sender.setCoverage(false);
  await sender.waitForText(".connection", "Offline");
  await dispatcher.page.locator(".alarm-row:has-text('West')").getByText("Acknowledge").click();
  await dispatcher.waitForText(".alarms", "1 open alarm");
  await sender.clickAndConfirm("Withdraw");
  await sender.waitForText(".notice", "Withdrawal not sent yet. Still trying…Raised in West");
  await sender.page.setViewportSize({ width: 390, height: 844 });
  await sender.setCoverage(true);
  await sender.waitForText(".notice.danger", "without your withdrawal. Help may be coming");
  await dispatcher.waitForText(".notice", "Truck 9 has withdrawn the alarm that Dispatch 9 acknowledged");
  expect(await listAlarms()).toEqual([expect.not.objectContaining({ is_withdrawn: true })]);
});
