// Speech goes to the audience that its user was shown, and to no other.
import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function signInTeam(
  group: string,
  dispatcher: string,
  ...crews: string[]
): Promise<[User, User, ...User[]]> {
  await cluster.runCommand("group", "create", group, dispatcher, ...crews);
  const users = [
    fixture.signIn(dispatcher, { role: "dispatcher" }),
    ...crews.map((crew) => fixture.signIn(crew)),
  ];
  return (await Promise.all(users)) as [User, User, ...User[]];
}

test("the telephone beside the last talker calls that talker, also of a scanned group", async () => {
  await cluster.runCommand("group", "create", "Scanned", "Bob");
  const [dana, ann] = await signInTeam("North", "Dana", "Ann");
  const bob = await fixture.signIn("Bob");
  await cluster.runCommand("member", "add", "Scanned", "Ann");
  await ann.clickButton("Scan Scanned");
  await ann.waitForText("[aria-label=Scanned]", "Floor is free");
  await dana.talkAndStore(10);
  await bob.talkAndStore(10);
  await ann.waitForText(".display", "Last: Bob in Scanned");
  expect(await ann.page.locator(".display .call-button").getAttribute("title")).toBe("Call Bob");
});

test("Talk sends nothing just after a call has been refused", async () => {
  const [eve, cal] = await signInTeam("South", "Eve", "Cal", "Gone");
  await cluster.runCommand("handset", "revoke", "Gone");
  await eve.page.locator(".chips").getByTitle("Call Gone").click();
  await eve.waitForText(".toast", "has no access");
  await eve.page.keyboard.down("Space");
  await eve.waitForText(".notice", "No call with Gone");
  await eve.page.waitForTimeout(1000);
  await eve.releaseTalkKey();
  expect((await eve.readProbe()).microphoneOpenCount).toBe(0);
  await eve.waitForText(".talk-button", "Hold to talk");
  await eve.pressTalkKey();
  expect(await cal.listAudibleGroups()).toEqual(["South"]);
});

test("a hold that began while a call was being started goes to that call", async () => {
  const [fay, gus] = await signInTeam("East", "Fay", "Gus");
  await gus.enterDeadZone();
  await fay.page.locator(".chips").getByTitle("Call Gus").click();
  await fay.page.keyboard.down("Space");
  await fay.waitForText(".display", "Call with GusPrivateYou are talking");
  await fay.keepTalking(25);
  await fay.releaseTalkKey();
  await fay.waitForText(".display", "is stored");
  await gus.setCoverage(true);
  // The last frames may not have expired yet, which makes the call a partly missed one.
  await gus.waitForText(".notice", "issed call from Fay");
});

test("an order does not take Talk from a call, and is read back after it", async () => {
  const [hal, ida] = await signInTeam("West", "Hal", "Ida");
  await cluster.runCommand("member", "add", "West", "Jo");
  const jo = await fixture.signIn("Jo", { role: "dispatcher" });
  await hal.page.locator(".chips").getByTitle("Call Ida").click();
  await hal.waitForText(".display h1", "Call with Ida");
  await hal.pressTalkKey();
  await ida.waitForText(".notice", "Talk goes only to Hal");
  await hal.releaseTalkKey();
  await jo.holdButton("Order");
  await ida.waitForText(".display", "Order");
  await jo.page.mouse.up();
  await ida.pressTalkKey();
  await hal.waitForText(".display", "Call with IdaPrivateIda");
  await ida.releaseTalkKey();
  await ida.clickButton("End call");
  await ida.waitForText(".talk-button", "Hold to read back");
  await ida.talkAndStore(10);
  await jo.waitForText(".notice", "1 read back");
  await jo.selectTab("Recordings");
  await jo.page.locator(".row.card", { hasText: "Order" }).getByTitle("Who heard this?").click();
  await jo.clickButton("Read-back");
  await jo.waitForText(".display", "Not live");
});

test("a call that a dispatcher does not answer becomes a missed call, which old orders do not hide", async () => {
  const [kim, lee] = await signInTeam("Hill", "Kim", "Lee");
  await cluster.runCommand("handset", "profile", "Lee", "--dispatcher=Kim");
  await kim.holdButton("Order");
  await kim.keepTalking(10);
  await kim.page.mouse.up();
  await lee.clickButton("Call your dispatcher");
  await lee.waitForText(".display h1", "Call with Kim");
  await lee.talkAndStore(25);
  await kim.waitForText(".notice", "Private call from Lee");
  await expect
    .poll(() => kim.page.locator(".notice").first().textContent(), { timeout: 60_000 })
    .toMatch(/issed call from Lee/);
  await kim.page.reload();
  await kim.waitForText(".notice", "issed call from Lee");
  await lee.waitForText(".display h1", "Hill");
  await lee.waitForText(".notice", "Kim has not answered your call");
});

test("OK on a refused call leaves Talk in the call before it", async () => {
  const [max, ned] = await signInTeam("Lake", "Max", "Ned", "Left");
  await cluster.runCommand("handset", "revoke", "Left");
  await max.page.locator(".chips").getByTitle("Call Ned").click();
  await max.waitForText(".display h1", "Call with Ned");
  await max.pressTalkKey(); // A call does not time out during a press.
  await max.page.locator(".chips").getByTitle("Call Left").click();
  await max.waitForText(".notice", "Talk returns to Call with Ned");
  await max.clickButton("OK");
  await max.waitForText(".notice", "Talk goes only to Ned");
  await max.releaseTalkKey();
  await max.pressTalkKey();
  expect(await ned.listAudibleGroups()).toEqual(["_call-Max~Ned"]);
});

test("End call is not offered during a press in another group", async () => {
  const [oli, pam] = await signInTeam("Marsh", "Oli", "Pam");
  await cluster.runCommand("member", "add", "Marsh", "Sam");
  await (await fixture.signIn("Sam")).pressTalkKey();
  await pam.pressTalkKey("Queued");
  await oli.page.locator(".chips").getByTitle("Call Pam").click();
  await oli.waitForText(".display h1", "Call with Pam");
  await oli.pressTalkKey();
  await pam.waitForText(".notice", "This press stays in Marsh");
  expect(await pam.page.getByRole("button", { name: "End call" }).count()).toBe(0);
  await pam.releaseTalkKey();
  await pam.clickButton("End call");
});

test("a Join that is answered during a later press selects its incident after that press", async () => {
  await cluster.runCommand("group", "create", "Field", "Uma");
  await cluster.runCommand("incident", "open", "Flood", "--group=Field", "--wait=0s");
  const [tia, vic] = await signInTeam("Desk", "Tia", "Vic");
  await tia.selectTab("Incidents");
  const joinButton = await tia.page.getByRole("button", { name: "Join Flood" }).elementHandle();
  // No answer can arrive between two events of one task.
  await joinButton.evaluate((button: HTMLElement) => {
    button.click();
    dispatchEvent(new KeyboardEvent("keydown", { code: "Space" }));
  });
  await tia.page.getByRole("button", { name: "Select Flood" }).first().waitFor();
  await tia.keepTalking(50);
  await tia.waitForText(".display", "DeskYou are talking");
  expect(await vic.listAudibleGroups()).toEqual(["Desk"]);
  await tia.releaseTalkKey();
  await tia.waitForText(".display h1", "Flood");
});

test("an incident waits for the acknowledgement through a further emergency press and a reload", async () => {
  const [wes, xia] = await signInTeam("Ridge", "Wes", "Xia");
  await xia.raiseAlarm();
  await cluster.runCommand("incident", "open", "Gale", "--handset=Xia", "--wait=0s");
  await xia.waitForText("body", "After your alarm is acknowledged");
  await xia.page.reload();
  await xia.waitUntilReady();
  await xia.waitForText(".display h1", "Ridge");
  await xia.holdButton("Emergency");
  await xia.waitForText(".display h1", "Ridge");
  await xia.page.mouse.up();
  await wes.clickButton("Acknowledge");
  await xia.waitForText(".display h1", "Gale");
});
