import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture, PHONE } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a dispatcher sets and locks what a crew hears, and its emergency goes to the emergency group", async () => {
  for (const group of ["Depot", "Mayday", "North", "Weather"])
    await cluster.runCommand("group", "create", group, "Truck", "Dana");
  const [truck, dana] = await Promise.all([
    fixture.signIn("Truck"),
    fixture.signIn("Dana", { role: "dispatcher" }),
  ]);
  await truck.waitForText(".display h1", "Depot");
  await dana.page.locator(".chips button", { hasText: "Truck" }).click();
  for (const name of [
    "Home group North",
    "Scan group Weather",
    "Emergency group Mayday",
    "Lock the selection",
  ])
    await dana.clickButton(name);
  await checkLayout(dana.page, "profile-dialog");
  await dana.page.setViewportSize(PHONE.viewport);
  await checkLayout(dana.page, "profile-dialog-phone");
  await dana.clickButton("Save profile");
  await truck.waitForText(".notice", "A dispatcher has set your group. Talk now goes to North.");
  await truck.clickButton("Select Depot");
  await truck.waitForText("body", "A dispatcher has locked your selection.");
  await checkLayout(truck.page, "profile-locked");
  await checkControls(truck.page, "profile-locked");

  await truck.page.reload();
  await truck.waitUntilReady();
  await truck.waitForText("[aria-label=Weather]", "Floor is free");
  await dana.clickButton("Select Weather");
  await dana.pressTalkKey();
  expect(await truck.listAudibleGroups()).toEqual(["Weather"]);
  await dana.releaseTalkKey();

  await truck.holdButton("Emergency");
  await truck.waitForText(".display h1", "Mayday");
  await truck.page.mouse.up();
  await truck.waitForText(".notice", "Raised in Mayday");
  await truck.clickButton("Select North");
  await truck.waitForText(".display h1", "North");
});

test("a broadcast is heard above the selected group, and does not move Talk", async () => {
  await cluster.runCommand("group", "create", "South", "Ann", "Bob");
  await cluster.runCommand("group", "create", "All call", "Eve");
  await cluster.runCommand("member", "add", "All call", "Ann", "--receive-only");
  const [ann, bob, eve] = await Promise.all([
    fixture.signIn("Ann"),
    fixture.signIn("Bob"),
    fixture.signIn("Eve", { role: "dispatcher" }),
  ]);
  await eve.clickAndConfirm("Broadcast group");
  await ann.waitForText("[aria-label='All call']", "Broadcast");
  await ann.waitForText("[aria-label='All call']", "Floor is free");
  await bob.pressTalkKey();
  expect(await ann.listAudibleGroups()).toEqual(["South"]);
  await eve.pressTalkKey();
  await expect.poll(() => ann.listAudibleGroups()).toEqual(["All call"]);
  await ann.waitForText(".talk-button", "in South");
  await checkLayout(ann.page, "broadcast");
  await checkLayout(eve.page, "broadcast-console");
  await eve.releaseTalkKey();
  await expect.poll(() => ann.listAudibleGroups()).toEqual(["South"]);
});

test("saving a profile keeps the fields that someone else has changed meanwhile", async () => {
  for (const group of ["Ridge", "Valley"]) await cluster.runCommand("group", "create", group, "Van", "Kim");
  await cluster.addHandset("Van");
  const kim = await fixture.signIn("Kim", { role: "dispatcher" });
  await kim.page.locator(".chips button", { hasText: "Van" }).first().click();
  await kim.clickButton("Home group Ridge");
  await cluster.runCommand("handset", "profile", "Van", "--emergency=Valley");
  await kim.clickButton("Save profile");
  await expect
    .poll(() => cluster.runCommand("handset", "show", "Van"))
    .toMatchObject({ profile: { home_group: "Ridge", emergency_group: "Valley" } });
});
