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
}, 240_000);
