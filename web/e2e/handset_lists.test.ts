import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("the page says who was heard on a scanned group, and Replay skips the user's own answer", async () => {
  await cluster.runCommand("group", "create", "Depot", "Truck 1");
  const [user, talker] = await fixture.signInPair("Trees", "Truck 1", "Truck 2");
  await user.clickButton("Select Depot");
  await user.clickButton("Scan Trees");
  await user.waitForText("[aria-label=Trees]", "Floor is free");
  await talker.talkAndStore(100);
  await user.waitForText(".display", "Last: Truck 2 in Trees at");
  await user.waitForText("[aria-label=Trees]", "Last: Truck 2 at");
  await user.waitForText(".replay-button", "Trees");
  await checkLayout(user.page, "handset-scanned");

  await user.clickButton("Select Trees");
  await user.page.locator(".display").click();
  await user.talkAndStore(25);
  await user.clickButton("Replay");
  await user.waitForText(".display[data-state=replay]", "Truck 2");
  await user.clickButton("Select Depot");
  await user.waitForText(".replay-button", "ReplayDepot");
});

test("History has the recordings of a closed incident, also of one that the page never saw", async () => {
  const [talker, user] = await fixture.signInPair("North", "Truck 3", "Truck 4");
  await user.enterDeadZone();
  await user.page.goto(`${cluster.getUrl()}/healthz`);
  await cluster.runCommand("incident", "open", "Storm", "--group=North", "--wait=0s");
  await talker.waitForText(".display", "Storm");
  await talker.talkAndStore(100);
  await cluster.runCommand("incident", "close", "Storm");
  await user.page.goto(cluster.getUrl());
  await user.waitUntilReady();
  for (const { page } of [talker, user]) {
    await page.getByRole("tab", { name: "History" }).click();
    await page.getByLabel("Recordings of").selectOption("Storm");
    await page.getByRole("region", { name: "History" }).getByTitle("Play the recording").click();
    await page.locator(".display[data-state=replay]:has-text('Storm')").waitFor();
  }
  await checkLayout(user.page, "handset-history");
});

test("the handset's lists order numbers by value, ignore accents, and put the exact match first", async () => {
  const depots = [1, 2, 7, 10, 17, 27, 70].map((number) => `Depot ${number} Lines`);
  const groups = ["Área 7 Depot Lines", ...depots, "Núñez Trees"];
  for (const group of groups) await cluster.runCommand("group", "create", group, "Truck 5");
  const user = await fixture.signIn("Truck 5");
  const { page } = user;
  const listRows = () => page.locator(".card-select strong").allTextContents();
  await expect.poll(listRows).toEqual(groups);
  await page.getByLabel("Search groups").fill("depot 7 lines");
  await expect.poll(async () => (await listRows())[0]).toBe("Depot 7 Lines");
  await page.getByLabel("Search groups").fill("nunez");
  await expect.poll(listRows).toEqual(["Núñez Trees"]);
  await user.selectTab("History");
  expect(await page.locator(".history-group option").allTextContents()).toEqual(groups);
});
