import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";
import { formatGroupName, formatHandsetName, importRoster } from "./roster";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a console finds any name of a large roster, adds 75 groups at once, and hears its 110th tile", async () => {
  await cluster.runCommand("group", "create", formatGroupName(109), "Bucket 1");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Bucket 1"),
  ]);
  const { page } = dispatcher;
  await importRoster(cluster, { handsetCount: 3000, groupCount: 300, tileCount: 35 }, "Dispatch 1");
  await dispatcher.waitForText("[aria-label=Groups] h2", "Monitoring 35 groups");

  await dispatcher.clickButton("Add groups");
  const choices = page.locator(".choice");
  await expect
    .poll(async () => {
      await choices.last().scrollIntoViewIfNeeded();
      return choices.count();
    })
    .toBe(300);
  await page
    .locator(".choice:enabled")
    .evaluateAll((buttons: HTMLElement[]) => buttons.slice(0, 75).forEach((button) => button.click()));
  await checkLayout(page, "console-add-groups");
  await dispatcher.clickButton("Add");
  await dispatcher.waitForText("[aria-label=Groups] h2", "Monitoring 110 groups");
  await talker.pressTalkKey();
  expect(await dispatcher.listAudibleGroups()).toEqual([formatGroupName(109)]);
  await dispatcher.waitForText("[aria-label='Active groups']", formatGroupName(109));
  await checkLayout(page, "console-large");
  await talker.releaseTalkKey();

  await page.getByLabel("Search tiles").fill("0109");
  await dispatcher.clickAndConfirm(`Remove the tile of ${formatGroupName(109)}`);
  await dispatcher.waitForText("[aria-label=Groups] h2", "Monitoring 109 groups");
  await page.getByLabel("Search tiles").fill("0000");
  await dispatcher.clickButton(`Select ${formatGroupName(0)}`);
  await page.getByLabel("Search members").fill("02980");
  await dispatcher.waitForText("[aria-label=Members] .chips", formatHandsetName(2980));
});

test("a dispatcher finds and joins another's large incident, whose controls stay on the screen", async () => {
  const members = Array.from({ length: 1250 }, (_, index) => `Contractor ${index}`);
  await cluster.runCommand("group", "create", "Contractors", "Bucket 2", ...members);
  await cluster.runCommand("incident", "open", "Ice storm", "--group=Contractors", "--wait=0s");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
    fixture.signIn("Bucket 2"),
  ]);
  await dispatcher.selectTab("Incidents");
  await dispatcher.clickButton("Join Ice storm");
  await talker.pressTalkKey();
  expect(await dispatcher.listAudibleGroups()).toEqual(["Ice storm"]);
  await dispatcher.waitForText("[aria-label=Incident] .chips", "Contractor 1");
  await dispatcher.waitUntilOnScreen("button:text-is('Revoke')");
  await dispatcher.waitUntilOnScreen("button:text-is('Close incident')");
  await checkLayout(dispatcher.page, "console-large-incident");
});
