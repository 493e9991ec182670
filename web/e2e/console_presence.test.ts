import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a console says who listens to the selected group, and how old its last contact with a member is", async () => {
  await cluster.runCommand("group", "create", "Lines", "Dispatch 1", "Truck 1", "Truck 2", "Truck 3");
  await cluster.runCommand("group", "create", "Trees", "Truck 2");
  const [dispatcher, listener, other] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Truck 1"),
    fixture.signIn("Truck 2"),
  ]);
  await other.clickButton("Select Trees");
  for (const text of [
    "3 of 4 connected, 2 listening",
    "Truck 1listening",
    "Truck 2on another group",
    "Truck 3offline",
  ])
    await dispatcher.waitForText("[aria-label=Members]", text);
  await checkLayout(dispatcher.page, "console-presence");

  await cluster.runCommand("incident", "open", "Storm", "--group=Lines", "--wait=0s");
  await dispatcher.clickButton("Select Storm");
  await dispatcher.waitForText("[aria-label=Incident] .chips", "Truck 3offline");
  await dispatcher.waitForText("[aria-label=Members]", "Truck 1listening");
  const chip = dispatcher.page.locator("[aria-label=Members] .chips > span", { hasText: "Truck 1" });
  expect(await chip.textContent()).toMatch(/listening, last contact \d+ s ago/);

  // In a dead zone, not even the close frame arrives.
  await listener.page.evaluate(() => void (WebSocket.prototype.close = () => undefined));
  await listener.setCoverage(false);
  const lostAt = Date.now();
  const readAgeSeconds = async () => {
    const text = (await chip.textContent()) ?? "";
    return text.includes("offline") ? Infinity : Number(/last contact (\d+) s ago/.exec(text)?.[1]);
  };
  // While the member still counts as listening, its age keeps up with the outage.
  while ((await readAgeSeconds()) < Infinity) {
    const elapsedSeconds = (Date.now() - lostAt) / 1000;
    await expect.poll(readAgeSeconds, { timeout: 3000 }).toBeGreaterThanOrEqual(elapsedSeconds);
    await dispatcher.page.waitForTimeout(500);
  }
  await dispatcher.waitForText("[aria-label=Incident] .chips", "Truck 1offline");
});
