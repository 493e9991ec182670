// Prints how long each console action takes with a full roster. It asserts no limit.
import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import { formatGroupName, formatHandsetName, importRoster } from "./roster";

const RUN_COUNT = 5;

const fixture = new Fixture(3, { rangeCount: 256 });

test("console actions with 40,000 handsets, 6,000 groups and 100 tiles", { timeout: 900_000 }, async () => {
  const dispatcher = await fixture.signIn("Dispatch", { role: "dispatcher" });
  const { page } = dispatcher;
  await importRoster(fixture.cluster, { handsetCount: 40_000, groupCount: 6000, tileCount: 100 }, "Dispatch");
  const durations: Record<string, number[]> = {};
  /** Measures from the start of action until an element that matches selector contains text. */
  const timeAction = async (name: string, action: () => Promise<unknown>, selector: string, text: string) => {
    const startTime = performance.now();
    await action();
    await page.waitForFunction(
      ([query = "", expected = ""]) =>
        [...document.querySelectorAll(query)].some((element) => element.textContent.includes(expected)),
      [selector, text],
    );
    (durations[name] ??= []).push(Math.round(performance.now() - startTime));
    expect(await page.locator("dialog .warning").count(), `${name} has gaps`).toBe(0);
  };
  const click = (selector: string) => () => page.locator(selector).dispatchEvent("click");
  const openConfirmation = async (selector: string) => {
    await click(selector)();
    await page.locator("dialog .primary:enabled").waitFor();
    return click("dialog .primary");
  };
  const fill = (label: string, text: string) => () => page.locator(`input[aria-label="${label}"]`).fill(text);
  const heading = "[aria-label=Groups] h2";
  await dispatcher.waitForText(heading, "Monitoring 100 groups");

  for (let run = 0; run < RUN_COUNT; run++) {
    const [group, handset, incident] = [
      formatGroupName(5990 + run),
      formatHandsetName(39_990 + run),
      `Incident ${run}`,
    ];
    await timeAction(
      "Load the page and join 100 groups",
      () => page.reload(),
      heading,
      "Monitoring 100 groups",
    );
    await timeAction(
      "Select a small group",
      click(`[aria-label="Select ${formatGroupName(99)}"]`),
      "[aria-label=Members]",
      "00099",
    );
    await timeAction(
      "Select a group of 2,000",
      click(`[aria-label="Select ${formatGroupName(0)}"]`),
      "[aria-label=Members]",
      "00020",
    );
    await timeAction("Search its members", fill("Search members", "39980"), "[aria-label=Members]", "39980");
    await fill("Search members", "")(); // A search outlasts the reload, and would hide the next group's members.
    await timeAction("List groups", click("button:has-text('Add groups')"), ".choice", formatGroupName(0));
    await timeAction("Search groups", fill("Search groups", group.slice(-4)), ".choice", group);
    await click(`[aria-label="${group}"]`)();
    await timeAction("Add a tile", click("dialog .primary"), heading, "Monitoring 101 groups");
    await timeAction(
      "Remove a tile",
      await openConfirmation(`[title="Remove the tile of ${group}"]`),
      heading,
      "Monitoring 100 groups",
    );
    await click("button:has-text('New incident')")();
    await page.locator("dialog .field input").fill(incident);
    await timeAction("List handsets", click("[role=tab]:text('Handsets')"), ".choice", formatHandsetName(0));
    await timeAction("Search handsets", fill("Search handsets", handset), ".choice", handset);
    await timeAction("List tags", click("[role=tab]:text('Tags')"), ".choice", "depot-0");
    await click("[aria-label='depot-0']")();
    await timeAction("Open an incident for a tag of 400", click("dialog .primary"), ".tile", incident);
    await timeAction(
      "Show who it reached",
      click(`[aria-label="Select ${incident}"]`),
      "[aria-label=Incident] h2",
      "of 401",
    );
    await timeAction(
      "Close it",
      await openConfirmation("button:text('Close incident')"),
      heading,
      "Monitoring 100 groups",
    );
    await click("button:has-text('New incident')")();
    await page.locator("dialog .field input").fill(`Large ${incident}`);
    await click(`dialog [aria-label="${formatGroupName(0)}"]`)();
    await timeAction(
      "Open an incident for a group of 2,000",
      click("dialog .primary"),
      ".tile",
      `Large ${incident}`,
    );
    await click(`[aria-label="Select Large ${incident}"]`)();
    await timeAction(
      "Close that",
      await openConfirmation("button:text('Close incident')"),
      heading,
      "Monitoring 100 groups",
    );
  }
  console.info(
    Object.entries(durations)
      .map(([name, times]) => `${name}: ${times.join(", ")} ms`)
      .join("\n"),
  );
});
