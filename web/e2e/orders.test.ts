import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function giveOrder(dispatcher: User, whileTalking?: () => Promise<void>): Promise<void> {
  await dispatcher.holdButton("Order");
  await whileTalking?.();
  await dispatcher.keepTalking(40);
  await dispatcher.page.mouse.up();
}

/** A loaded test host can lose a frame, after which the page offers the order again. */
async function playIfMissed(user: User): Promise<void> {
  await user.waitForText(".notice", "Order from");
  await user.page.waitForTimeout(2000);
  const play = user.page.getByRole("button", { name: "Play", exact: true });
  if (await play.isVisible()) await play.click();
}

test("the talker sees who heard an order, and a crew that missed it gets it when it returns", async () => {
  await cluster.runCommand("group", "create", "North", "Dana", "Ann", "Bob", "Spare");
  const [dana, ann, bob] = await Promise.all([
    fixture.signIn("Dana", { role: "dispatcher" }),
    fixture.signIn("Ann"),
    fixture.signIn("Bob"),
  ]);
  await bob.enterDeadZone();
  await giveOrder(dana, () => ann.waitForText(".display", "Order"));
  await playIfMissed(ann);
  await dana.waitForText(".notice", "heard by 1 of 3");
  await dana.waitForText(".notice", "Missing: Bob, Spare.");
  await checkLayout(ann.page, "order-heard");
  await checkControls(ann.page, "order-heard");

  await ann.setCoverage(false);
  await ann.clickButton("Acknowledge");
  await ann.waitForText(".notice", "NOT CONFIRMED yet");
  await ann.page.reload();
  await ann.setCoverage(true);
  await ann.waitForText(".notice", "Your acknowledgement: sent.");
  await dana.waitForText(".notice", "1 acknowledged");

  await bob.setCoverage(true);
  await bob.waitForText(".notice", "You missed an order from Dana in North");
  await checkLayout(bob.page, "order-missed");
  await bob.clickButton("Play");
  await bob.clickButton("Acknowledge");
  await dana.page.reload();
  await dana.waitForText(".notice", "heard by 2 of 3");
  await dana.waitForText(".notice", "2 acknowledged");
  await checkControls(dana.page, "order-console");
});

test("an order outranks an incident's chatter, and the read-back stays in its group through a crash", async () => {
  await cluster.runCommand("group", "create", "South", "Eve", "Cal");
  const [eve, cal, contractor] = await Promise.all([
    fixture.signIn("Eve", { role: "dispatcher" }),
    fixture.signIn("Cal"),
    fixture.signIn("Contractor"),
  ]);
  await giveOrder(eve, async () => {
    await cal.waitForText(".display", "Order");
    await cluster.runCommand("incident", "open", "Storm", "--handset=Cal,Contractor");
    await cal.waitForText(".notices", "After your read-back, Talk goes to Storm.");
    await contractor.waitForText(".display", "Floor is free");
    await contractor.pressTalkKey();
    await contractor.keepTalking(25);
    expect(await cal.listAudibleGroups()).toEqual(["South"]);
    await contractor.releaseTalkKey();
  });
  await cal.waitForText(".talk-button", "Hold to read back");
  await cal.pressTalkKey();
  await cal.keepTalking(25);
  await cal.releaseTalkKey();
  await cluster.stopServer(await cal.findPrimaryServer(), "SIGKILL");
  await cal.waitForText(".display h1", "Storm");
  await eve.waitForText(".notice", "1 read back");
  await eve.clickButton("Details");
  await expect.poll(() => eve.page.getByRole("dialog").textContent()).toMatch(/Heard it|Lost a part/);
  await checkLayout(eve.page, "order-details");
  await eve.clickButton("Read-back");
  await eve.waitForText(".display", "Not live");
  await eve.clickButton("Remove the notice");
  await expect.poll(() => eve.page.locator(".notice", { hasText: "Order in" }).count()).toBe(0);
});
