import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a console whose incidents exceed the limit of joined groups stays connected", async () => {
  const groups = Array.from({ length: 200 }, (_, index) => `G${index}`);
  for (let index = 0; index < groups.length; index += 10) {
    const batch = groups.slice(index, index + 10);
    await Promise.all(batch.map((group) => cluster.runCommand("group", "create", group, "Dispatch")));
  }
  const dispatcher = await fixture.signIn("Dispatch", { role: "dispatcher" });
  for (const group of groups.slice(0, 60))
    await cluster.runCommand("incident", "open", `Storm ${group}`, `--group=${group}`, "--wait=0s");
  const heading = dispatcher.page.locator("[aria-label=Groups] h2");
  await expect.poll(() => heading.textContent()).toBe("Monitoring 256 of 260 groups");
  await dispatcher.page.reload();
  await expect.poll(() => heading.textContent()).toBe("Monitoring 256 of 260 groups");
  await dispatcher.talkAndStore(200); // Longer than the timeout of a floor's report.
  await expect.poll(() => dispatcher.page.locator(".connection").textContent()).not.toContain("Limited");

  // The groups that a running gateway displaces, unlike those that it never joined, lose their last tokens there.
  const changeIncidents = async (action: "open" | "close") => {
    for (const group of groups.slice(0, 4)) {
      const flags = action === "open" ? [`--group=${group}`, "--wait=0s"] : [];
      await cluster.runCommand("incident", action, `Storm ${group}`, ...flags);
    }
    await expect.poll(() => heading.textContent()).toMatch(action === "open" ? /256 of 260/ : /256 groups/);
  };
  await changeIncidents("close");
  await changeIncidents("open");
  const tiles = dispatcher.page.locator(".tile");
  while ((await tiles.count()) < 260) await tiles.last().evaluate((last) => last.scrollIntoView());
  const tile = await tiles.filter({ hasText: "Cannot listen" }).first().textContent();
  await cluster.runCommand("member", "add", /G\d+/.exec(tile ?? "")?.[0] ?? "", "Truck");
  await (await fixture.signIn("Truck")).talkAndStore(15);
  await dispatcher.talkAndStore(100); // A join also covers a burst that has just ended.
  await changeIncidents("close");
  await dispatcher.waitForText(".notice", "You missed 1 burst.");
}, 240_000);
