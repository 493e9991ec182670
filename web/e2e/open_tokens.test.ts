import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function waitForMissedBursts(user: User, count: number, text: string): Promise<void> {
  await user.selectTab("History");
  await expect
    .poll(() => user.page.locator("[aria-label=Missed] .card", { hasText: text }).count())
    .toBe(count);
}

test("the end of a burst that is uploaded after the listener's reload is listed as missed", async () => {
  const [talker, listener] = await fixture.signInPair("North", "Truck 1", "Truck 2");
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  await talker.setCoverage(false);
  await talker.keepTalking(50);
  await talker.releaseTalkKey();
  await listener.waitForText(".display", "Floor is free");
  await listener.talkAndStore(15);
  await listener.page.reload();
  await listener.waitUntilReady();
  await talker.setCoverage(true);
  await talker.waitForText(".notice", "It is stored");
  await waitForMissedBursts(listener, 1, "Partly missed");
  await expect.poll(() => listener.page.locator("[aria-label=Missed] .badge").count()).toBe(0);
});

test("the bursts of an incident that closed while the page was offline are listed and play", async () => {
  const [talker, listener] = await fixture.signInPair("South", "Truck 3", "Truck 4");
  await cluster.runCommand("incident", "open", "Storm", "--group=South", "--wait=0s");
  for (const user of [talker, listener]) await user.waitForText(".display", "StormIncidentFloor is free");
  await listener.enterDeadZone();
  for (let count = 0; count < 2; count++) await talker.talkAndStore(15);
  await cluster.runCommand("incident", "close", "Storm");
  await listener.setCoverage(true);
  await waitForMissedBursts(listener, 2, "you were offline");
  await listener.clickButton("Play oldest");
  await listener.waitForText(".notice", "You missed 1 burst.");
});

test("the bursts before the only one that was reported are listed after a reconnection", async () => {
  const [talker, listener] = await fixture.signInPair("West", "Truck 5", "Truck 6", { lacksWebRtc: true });
  await listener.enterDeadZone();
  for (let count = 0; count < 3; count++) await talker.talkAndStore(15);
  await listener.page.evaluate(() =>
    window.loseMessages((text) => text.includes('"burst_missed"') && !text.includes('"token":"3"')),
  );
  await listener.setCoverage(true);
  await listener.waitForText(".notice", "You missed 1 burst.");
  await listener.page.reload();
  await listener.waitForText(".notice", "You missed 3 bursts.");
});

test("an incident whose name is used again does not list the heard bursts of the earlier one", async () => {
  const [talker, listener] = await fixture.signInPair("East", "Truck 7", "Truck 8");
  const openIncident = async () => {
    await cluster.runCommand("incident", "open", "Flood", "--group=East", "--wait=0s");
    for (const user of [talker, listener]) await user.waitForText(".display", "FloodIncidentFloor is free");
  };
  await openIncident();
  for (let count = 0; count < 2; count++) await fixture.talkAndHear(talker, listener, "Flood", 25);
  await cluster.runCommand("incident", "close", "Flood");
  for (const user of [talker, listener]) await user.waitForText(".display", "East");
  await listener.page.reload();
  await listener.waitUntilReady();
  await openIncident();
  await listener.enterDeadZone();
  await talker.talkAndStore(25);
  await listener.setCoverage(true);
  await waitForMissedBursts(listener, 1, "you were offline");
  await listener.page.reload();
  await listener.waitUntilReady();
  await listener.waitForText(".notice", "You missed 1 burst.");
});
