import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;
const GROUP = "_fallback@north-1";

test("a crew and the dispatcher of a site that is alone talk in its fallback group, and return", async () => {
  await cluster.runCommand("group", "create", "Line", "Truck");
  await cluster.runCommand("group", "create", "Desk", "Dana");
  const [truck, dana] = await Promise.all([
    fixture.signIn("Truck"),
    fixture.signIn("Dana", { role: "dispatcher" }),
  ]);
  const otherServers = ["south-1", "west-1"];
  for (const server of otherServers) cluster.signalServer(server, "SIGSTOP");
  for (const user of [truck, dana]) {
    await user.waitForText(".notice", "Your site is cut off. Talk goes to Fallback north-1.");
    await user.waitForText(".display", "Floor is free");
  }
  await checkLayout(dana.page, "fallback-console");
  await checkControls(truck.page, "fallback");
  await truck.pressTalkKey();
  expect(await dana.listAudibleGroups()).toEqual([GROUP]);
  await truck.releaseTalkKey();

  await truck.page.reload();
  await truck.waitForText(".display h1", "Fallback north-1");
  await truck.page.locator(".display").click(); // It lifts the autoplay restriction.
  await truck.waitForText(".display", "Floor is free");
  await dana.pressTalkKey();
  expect(await truck.listAudibleGroups()).toEqual([GROUP]);
  await dana.releaseTalkKey();
  await truck.raiseAlarm();
  await truck.waitForText(".notice", "Raised in Fallback north-1");
  await truck.selectTab("History");
  expect(await truck.page.locator(".history-group select").inputValue()).toBe(GROUP);
  await truck.selectTab("Groups");

  for (const server of otherServers) cluster.signalServer(server, "SIGCONT");
  await truck.waitForText(".display h1", "Line");
  await dana.waitForText(".display h1", "Desk");
  await truck.talkAndStore(10);
  const listTalkers = async () =>
    JSON.stringify(await cluster.runCommand("recording", "list", "--group", GROUP));
  await expect.poll(listTalkers).toMatch(/Truck.*Dana|Dana.*Truck/);
  await expect.poll(() => truck.page.locator(`[aria-label="${GROUP}"]`).count(), { timeout: 30_000 }).toBe(0);

  await dana.page.locator(`[aria-label="${GROUP}"]`).waitFor({ state: "detached" });
  await dana.clickButton("Listen");
  await dana.waitForText(".display h1", "Line");
});

test("a crew learns of a burst that it missed in a fallback group that has ended, and finds that group", async () => {
  await cluster.runCommand("group", "create", "Hill", "Van", "Eve");
  const [van, eve] = await Promise.all([
    fixture.signIn("Van"),
    fixture.signIn("Eve", { role: "dispatcher" }),
  ]);
  const otherServers = ["south-1", "west-1"];
  for (const server of otherServers) cluster.signalServer(server, "SIGSTOP");
  for (const user of [van, eve]) await user.waitForText(".display", "Fallback north-1Floor is free");
  await van.page.goto(`${cluster.getUrl()}/healthz`);
  await eve.pressTalkKey();
  await eve.keepTalking(25);
  await eve.releaseTalkKey();
  for (const server of otherServers) cluster.signalServer(server, "SIGCONT");
  await eve.page.locator(`[aria-label="${GROUP}"]`).waitFor({ state: "detached", timeout: 60_000 });

  await van.page.goto(cluster.getUrl());
  await van.waitForText(".notice", "You missed 1 burst");
  await van.selectTab("History");
  await van.waitForText("optgroup", "Fallback north-1");
  await eve.selectTab("Recordings");
  await eve.clickButton("Group");
  await eve.page.getByRole("dialog").getByRole("searchbox").fill("fallback north");
  await eve.clickButton(GROUP);
  await eve.page.getByTitle("Who heard this?").first().click();
  await eve.waitForText("dialog", "A fallback group has no member list");
});
