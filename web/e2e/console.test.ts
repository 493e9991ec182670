import { expect, onTestFinished, test, vi } from "vitest";
import { checkLayout, Fixture, PHONE } from "./fixture";

const DISTRICTS = [
  "Airport",
  "Bayside",
  "Downtown",
  "Eastfield",
  "Harbor",
  "Hillcrest",
  "Lakeview",
  "Mill Road",
  "Old Town",
  "Riverside",
];

const fixture = new Fixture(5, { hasFallbackGroups: false });
const { cluster } = fixture;

test("a dispatcher monitors 20 groups, revokes a talker, acknowledges an emergency and talks", async () => {
  for (const district of DISTRICTS) {
    for (const trade of ["lines", "trees"])
      await cluster.runCommand("group", "create", `${district} ${trade}`, "Dispatch 1");
  }
  await cluster.runCommand("member", "add", "Downtown lines", "Truck 12", "Truck 7", "Truck 31", "Bucket 4");
  await cluster.runCommand("member", "add", "Harbor trees", "Chipper 3", "Chipper 5");
  const [dispatcher, holder, queued, distressed] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Truck 12"),
    fixture.signIn("Truck 7"),
    fixture.signIn("Chipper 3"),
  ]);
  await expect.poll(() => dispatcher.page.locator(".tile[data-state=idle]").count()).toBe(20);
  await dispatcher.clickButton("Select Downtown lines");
  await holder.pressTalkKey();
  await queued.pressTalkKey("Queued, position 1");
  await distressed.holdButton("Emergency");
  await dispatcher.waitForText("[aria-label=Floor]", "Truck 12Revoke1Truck 7");
  await dispatcher.waitForText("[aria-label=Members]", "3 of 5 connected");
  await dispatcher.waitForText(".alarm-row", "Chipper 3");
  expect(await dispatcher.listAudibleGroups(100)).toEqual(["Downtown lines", "Harbor trees"]);
  await checkLayout(dispatcher.page, "console");

  await distressed.page.mouse.up();
  await dispatcher.page.locator("[aria-label=Floor]").evaluate((section) => {
    // The second click of a double click arrives just as the next holder is shown.
    new MutationObserver((_, observer) => {
      if (!section.textContent.includes("Truck 7Revoke")) return;
      section.querySelector("button")?.click();
      observer.disconnect();
    }).observe(section, { subtree: true, childList: true, characterData: true });
  });
  await dispatcher.clickButton("Revoke");
  await holder.waitForText(".display", "A dispatcher revoked the floor");
  await dispatcher.waitForText("[aria-label=Floor]", "Truck 7Revoke");
  await queued.keepTalking(50);
  await queued.waitForText(".display", "You are talking");
  await queued.releaseTalkKey();

  await dispatcher.page.reload();
  await dispatcher.waitForText(".tile", "Harbor treesFloor is freeAlarm");
  await dispatcher.clickButton("Acknowledge");
  await expect.poll(() => dispatcher.page.locator(".alarm-row, .badge.emergency").count()).toBe(0);

  await dispatcher.pressTalkKey();
  await queued.waitForText(".display", "Dispatch 1is talking");
  await dispatcher.page.setViewportSize(PHONE.viewport);
  await checkLayout(dispatcher.page, "console-phone");
});

test("an incident moves the chosen crews without their action, and closing it moves them back", async () => {
  await cluster.runCommand("group", "create", "Substations", "Dispatch 2", "Truck 20", "Truck 21");
  await cluster.runCommand("group", "create", "Warehouse", "Crane 1");
  const [dispatcher, member, tagged] = await Promise.all([
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
    fixture.signIn("Truck 20"),
    fixture.signIn("Crane 1", { tag: "crane" }),
  ]);
  await dispatcher.clickButton("New incident");
  await dispatcher.page.getByLabel("Incident name").pressSequentially("Pole fire");
  await dispatcher.clickButton("Substations");
  await dispatcher.selectTab("Tags");
  await dispatcher.page.getByLabel("Search tags").fill("CRA");
  await dispatcher.page.keyboard.press("Enter");
  await dispatcher.clickButton("crane");
  await checkLayout(dispatcher.page, "console-new-incident");
  await dispatcher.clickButton("Open incident");
  await dispatcher.waitForText(".tile", "Pole fireFloor is free");
  await dispatcher.waitForText(".display", "SubstationsFloor is free");
  await dispatcher.clickButton("Select Pole fire");
  for (const user of [dispatcher, member, tagged])
    await user.waitForText(".display", "Pole fireIncidentFloor is free");
  expect((await dispatcher.readProbe()).microphoneOpenCount).toBe(0);
  await dispatcher.waitForText("[aria-label=Incident]", "3 of 4 reached");
  await dispatcher.waitForText("[aria-label=Incident]", "Truck 21");
  await tagged.pressTalkKey();
  expect(await member.listAudibleGroups()).toEqual(["Pole fire"]);
  await checkLayout(dispatcher.page, "console-incident");
  await tagged.releaseTalkKey();

  await cluster.addHandset("Inspector 1");
  await dispatcher.clickButton("Add crews");
  await dispatcher.selectTab("Handsets");
  await dispatcher.clickButton("Inspector 1");
  await dispatcher.clickButton("Add to incident");
  await dispatcher.waitForText("[aria-label=Incident]", "3 of 5 reached");

  await dispatcher.clickAndConfirm("Close incident");
  await member.waitForText(".notice", "Incident Pole fire has ended for you. Talk now goes to Substations.");
  await member.waitForText(".display", "SubstationsFloor is free");
  await tagged.waitForText(".display", "WarehouseFloor is free");

  await dispatcher.clickButton("Add groups");
  await dispatcher.clickButton("Warehouse");
  await dispatcher.clickButton("Add");
  await tagged.pressTalkKey();
  await dispatcher.waitForText(".tile[data-state=receiving]", "WarehouseCrane 1");
});

test("a group without a majority is shown, refuses presses, and recovers by itself", async () => {
  await cluster.runCommand("group", "create", "Metering", "Dispatch 3");
  const dispatcher = await fixture.signIn("Dispatch 3", { role: "dispatcher" });
  await dispatcher.waitForText(".ring", "5 / 5");
  const failedServers = (await cluster.showGroup("Metering")).range.voters.slice(0, 2);
  await Promise.all(failedServers.map((name) => cluster.stopServer(name, "SIGKILL")));
  await dispatcher.waitForText(".ring", "3 / 5");
  await dispatcher.waitForText(".ring-panel [role=alert]", "Metering");
  const lostNames = failedServers.toSorted();
  await dispatcher.waitForText("[aria-label='Why ranges wait']", `No answer from ${lostNames.join(" and ")}`);
  await dispatcher.waitForText(
    "[aria-label='Why ranges wait']",
    `ringtalk recover --lost ${lostNames.join()}`,
  );
  await dispatcher.waitForText(".tile", "No majority");
  await dispatcher.waitForText("[aria-label=Members]", "Members unknown");
  await dispatcher.clickButton("Add groups");
  await dispatcher.waitForText("dialog", "Some servers did not answer, so groups may be missing");
  await dispatcher.clickButton("Cancel");
  await dispatcher.pressTalkKey("No majority of this group's servers is reachable");
  await checkLayout(dispatcher.page, "console-no-majority");
  await dispatcher.releaseTalkKey();
  await cluster.startServers(...failedServers);
  await dispatcher.waitForText("[aria-label=Floor]", "No holder");
  await dispatcher.pressTalkKey();
});

test("a console whose own record has no majority still has its healthy groups and the network", async () => {
  const groups = DISTRICTS.map((district) => `${district} meters`);
  for (const group of groups) await cluster.runCommand("group", "create", group, "Dispatch 5");
  const voters = await cluster.listHandsetVoters("Dispatch 5");
  const failedServers = voters.slice(0, 2);
  const server = cluster.listServers().find((name) => !failedServers.includes(name));
  const dispatcher = await fixture.signIn("Dispatch 5", { role: "dispatcher", server });
  await dispatcher.waitForText("[aria-label=Groups] h2", "Monitoring 10 groups");
  await Promise.all(failedServers.map((name) => cluster.stopServer(name, "SIGKILL")));
  onTestFinished(() => cluster.startServers(...failedServers));
  // The surviving replica serves the record until it notices that it has no majority.
  const reloadWithoutProfile = async () => {
    await dispatcher.page.reload();
    await dispatcher.page
      .locator(".notice", { hasText: "your list of groups may be incomplete" })
      .waitFor({ timeout: 8000 });
  };
  await vi.waitFor(reloadWithoutProfile, 60_000);
  await dispatcher.waitForText(".tile", "Floor is free");
  await dispatcher.waitForText(".ring", "3 / 5");
  expect(await dispatcher.page.locator(".tile").count()).toBe(groups.length);
});

test("the ring shows the handoffs of a drain", async () => {
  await cluster.runCommand("group", "create", "Planning", "Dispatch 4");
  const dispatcher = await fixture.signIn("Dispatch 4", { role: "dispatcher" });
  const drain = cluster.runCommand("drain", "north-2");
  await dispatcher.page.locator(".ring-handoff").first().waitFor();
  await dispatcher.waitForText(".servers", "north-2 draining");
  await checkLayout(dispatcher.page, "console-handoff");
  await drain;
  await dispatcher.waitForText(".ring", "4 / 4");
});
