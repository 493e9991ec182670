import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function startCall(caller: User, area: string, peer: string): Promise<void> {
  await caller.page.locator(area).getByTitle(`Call ${peer}`).first().click();
  await caller.waitForText(".display h1", `Call with ${peer}`);
}

async function talkTo(talker: User, listener: User, whileTalking?: () => Promise<void>): Promise<string[]> {
  await talker.pressTalkKey();
  await whileTalking?.();
  const groups = await listener.listAudibleGroups();
  await talker.releaseTalkKey();
  return groups;
}

test("a dispatcher calls a member, who answers through a crash and returns to its group", async () => {
  await cluster.runCommand("group", "create", "North", "Dana", "Ann", "Bob");
  const [dana, ann, bob] = await Promise.all([
    fixture.signIn("Dana", { role: "dispatcher" }),
    fixture.signIn("Ann"),
    fixture.signIn("Bob"),
  ]);
  await startCall(dana, ".chips", "Ann");
  expect(await talkTo(dana, ann)).toEqual(["_call-Ann~Dana"]);
  await ann.waitForText(".notice", "Talk goes only to Dana");
  await checkLayout(ann.page, "call-callee");
  await checkLayout(dana.page, "call-console");
  const primary = await ann.findPrimaryServer();
  expect(await talkTo(ann, dana, () => cluster.stopServer(primary, "SIGKILL"))).toEqual(["_call-Ann~Dana"]);
  await checkControls(ann.page, "call-callee");
  await ann.waitForText(".display h1", "North");
  expect((await bob.readProbe()).frames).toEqual([]);
  expect(await talkTo(ann, bob)).toEqual(["North"]);

  await bob.page.locator(".display").getByTitle("Call Ann").click();
  await bob.waitForText(".toast", "You may not call this handset");
  await checkLayout(bob.page, "call-refused");
  await cluster.startServers(primary);
});

test("a crew calls its dispatcher, whose Talk moves only with Answer, and is called from its alarm", async () => {
  await cluster.runCommand("group", "create", "South", "Eve", "Cal");
  const [eve, cal] = await Promise.all([
    fixture.signIn("Eve", { role: "dispatcher" }),
    fixture.signIn("Cal"),
  ]);
  await eve.page.locator(".chips button", { hasText: "Cal" }).click();
  await eve.clickButton("I am its dispatcher");
  await eve.clickButton("Save profile");
  await cal.clickButton("Call your dispatcher");
  await cal.waitForText(".display h1", "Call with Eve");
  await talkTo(cal, eve, async () => {
    await eve.waitForText(".notice", "Private call from Cal");
    await eve.waitForText(".display h1", "South");
    await checkLayout(eve.page, "call-incoming");
    await eve.clickButton("Answer");
  });
  await eve.waitForText(".display h1", "Call with Cal");
  await eve.clickButton("End call");

  await cal.raiseAlarm();
  await cal.waitForText(".display h1", "South");
  await startCall(eve, ".alarm-row", "Cal");
  await checkControls(eve.page, "call-alarm");
  expect(await talkTo(eve, cal)).toEqual(["_call-Cal~Eve"]);
  await eve.clickButton("Acknowledge");
});

test("a call to a closed page is listed once as missed, and can be answered after its recording", async () => {
  await cluster.runCommand("group", "create", "East", "Fay", "Gus");
  const [fay, gus] = await Promise.all([
    fixture.signIn("Fay", { role: "dispatcher" }),
    fixture.signIn("Gus"),
  ]);
  await gus.page.goto(`${cluster.getUrl()}/healthz`);
  await startCall(fay, ".chips", "Gus");
  await fay.waitForText(".notice", "Gus may not hear you now");
  await fay.talkAndStore(25);
  // The call is then no longer active, so the page's new gateways do not join it.
  await fay.page.waitForTimeout(30_000);
  await gus.page.goto(cluster.getUrl());
  await gus.waitUntilReady();
  await gus.waitForText(".notice", "Missed call from Fay");
  await gus.selectTab("History");
  await checkLayout(gus.page, "call-missed");
  await gus.clickButton("Play");
  await gus.waitForText(".display", "Not live");
  await gus.waitForText(".notice", "Talk goes only to Fay");
  await expect.poll(() => gus.page.locator(".display").textContent()).not.toContain("Not live");
  expect(await talkTo(gus, fay)).toEqual(["_call-Fay~Gus"]);
  await gus.waitForText(".display h1", "East");
  await gus.page.reload();
  await gus.waitUntilReady();

  await startCall(fay, ".chips", "Gus");
  await fay.page.keyboard.down("Space");
  await gus.waitForText(".notice", "Talk goes only to Fay");
  expect((await gus.page.locator(".notice").allTextContents()).join()).not.toContain("Missed call");
});
