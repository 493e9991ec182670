import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;

test("the console's and the servers' searches list the closest name first, and numbers in order", async () => {
  const names = Array.from({ length: 800 }, (_, index) => `Depot ${index + 1} Lines`);
  const getMembers = (index: number) => (index < 20 || index === 69 ? [{ name: "Dispatch 1" }] : []);
  const changes = names.map((name, index) => ({ name, members: getMembers(index) }));
  await cluster.callApi("POST", "/v1/group-changes", changes);
  const dispatcher = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  const { page } = dispatcher;
  const listLabels = (selector: string) => () =>
    page.locator(selector).evaluateAll((elements) => elements.map((element) => element.ariaLabel));
  await expect.poll(listLabels(".tile")).toEqual([...names.slice(0, 20), "Depot 70 Lines"]);
  await page.getByLabel("Search tiles").fill("dépot 7 lines");
  await expect.poll(listLabels(".tile")).toEqual(["Depot 7 Lines", "Depot 70 Lines", "Depot 17 Lines"]);

  await dispatcher.clickButton("Add groups");
  const listChoices = async () => {
    // The last row can be in view without the button below it, which loads the next ones.
    const lastChoice = page.locator("dialog .choice").last();
    await lastChoice.evaluate((element) => element.scrollIntoView({ block: "start" }));
    return listLabels("dialog .choice")();
  };
  await expect.poll(async () => (await listChoices()).slice(0, 130)).toEqual(names.slice(0, 130));
  await page.getByLabel("Search groups").fill("Depot 7 Lines");
  const withSeven = names.filter((name) => name.includes("7"));
  const startsWithSeven = (name: string) => name.startsWith("Depot 7");
  await expect
    .poll(listChoices)
    .toEqual([...withSeven.filter(startsWithSeven), ...withSeven.filter((name) => !startsWithSeven(name))]);
  await checkLayout(page, "console-group-search");
});

test("handsets with equal display names can be told apart, and are found without accents", async () => {
  await cluster.runCommand("group", "create", "Crews", "Dispatch 2", "truck-2", "truck-10");
  for (const name of ["truck-2", "truck-10"]) await cluster.addHandset(name, "--display-name=Gus Núñez");
  const dispatcher = await fixture.signIn("Dispatch 2", { role: "dispatcher" });
  const { page } = dispatcher;
  await dispatcher.waitForText("[aria-label=Members]", "Gus Núñez (truck-10)");
  await dispatcher.talkAndStore(15);
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Who heard this?");
  await dispatcher.waitForText("[aria-label=Totals]", "0 of 2 listeners");
  await dispatcher.clickButton("Close");
  await dispatcher.clickButton("Talker");
  await page.getByLabel("Search handsets").fill("nunez");
  await expect
    .poll(() => page.locator("dialog .choice").allTextContents())
    .toEqual(["Gus Núñez (truck-2)", "Gus Núñez (truck-10)"]);
});

test("the recordings' filters offer only names that have existed, and outlast a tab change and a reload", async () => {
  await cluster.runCommand("group", "create", "East", "Truck 3");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 3", { role: "dispatcher" }),
    fixture.signIn("Truck 3"),
  ]);
  const { page } = dispatcher;
  await cluster.runCommand("incident", "open", "Flood at Mill Road", "--group=East", "--wait=0s");
  await talker.waitForText(".display", "Flood at Mill RoadIncidentFloor is free");
  await talker.talkAndStore(15);
  await cluster.runCommand("incident", "close", "Flood at Mill Road");
  await cluster.runCommand("handset", "delete", "Truck 3");
  await dispatcher.selectTab("Recordings");
  for (const [field, label, text, name, note] of [
    ["Group", "Search groups", "mill", "Flood at Mill Road", "closed"],
    ["Talker", "Search handsets", "truck 3", "Truck 3", "former"],
  ] as const) {
    await dispatcher.clickButton(field);
    await page.getByLabel(label).fill("no such name");
    await dispatcher.waitForText("dialog", "No match.");
    await page.getByLabel(label).fill(text);
    await expect.poll(() => page.locator("dialog .choice").allTextContents()).toEqual([name + note]);
    await dispatcher.clickButton(name);
  }
  await dispatcher.selectTab("Groups");
  await page.reload();
  await dispatcher.selectTab("Recordings");
  await dispatcher.waitForText(".filters", "Flood at Mill Road");
  await dispatcher.waitForText(".filters", "Truck 3");
  await dispatcher.waitForText("[aria-label=Recordings] .card", "Truck 3");

  await page.getByLabel("To", { exact: true }).fill("2001-01-01");
  await dispatcher.clickButton("Export all");
  await dispatcher.waitForText(".toast", "Nothing was downloaded: no recordings match.");
  expect(page.context().pages()).toHaveLength(1);
});

test("a console says what it cannot know while two of three servers are down", async () => {
  const absentNames = Array.from({ length: 9 }, (_, index) => `Absent ${index}`);
  await cluster.runCommand("group", "create", "West", "Dispatch 4", "Truck 4", ...absentNames);
  const [dispatcher, listener] = await Promise.all([
    fixture.signIn("Dispatch 4", { role: "dispatcher" }),
    fixture.signIn("Truck 4"),
  ]);
  const { page } = dispatcher;
  await fixture.talkAndHear(dispatcher, listener, "West", 15);
  await dispatcher.selectTab("Incidents");
  await dispatcher.waitForText("[aria-label=Incidents]", "As of ");
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Who heard this?");
  await dispatcher.waitForText("[aria-label=Totals]", " of 10 listeners");
  await page.getByLabel("Search listeners").fill("truck");
  const checkAgain = async () => {
    await dispatcher.clickButton("Check again");
    await page.locator("dialog .section-heading[aria-busy=false]").waitFor();
    return page.locator("dialog").textContent();
  };
  await expect.poll(checkAgain).toContain("1 of 10 listeners");
  expect(await page.locator("dialog .row strong").allTextContents()).toEqual(["Truck 4"]);
  expect(await page.locator("dialog p.warning").count()).toBe(0);

  // Two of the three servers store the burst, so at least one outage leaves it readable.
  for (const survivor of cluster.listServers().slice(0, 2)) {
    const lostServers = cluster.listServers().filter((name) => name !== survivor);
    await Promise.all(lostServers.map((name) => cluster.stopServer(name, "SIGKILL")));
    await dispatcher.waitForText(".aside", `This is only the view of ${survivor}`);
    if ((await checkAgain())?.includes("listeners")) break;
    await cluster.startServers(...lostServers);
  }
  await dispatcher.waitForText("dialog", "members that sent no report are missing");
  await dispatcher.waitForText("dialog", "more members may have heard it than are shown");
  await dispatcher.waitForText("[aria-label=Totals]", "of an unknown number of listeners");
  await checkLayout(page, "console-delivery-outage");
});
