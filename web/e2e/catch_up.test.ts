import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** Creates "NAME A" and "NAME B". The listener is a member of both and has A selected; the talker has only one. */
async function signInUsers(name: string, talkerGroup: "A" | "B", role?: "dispatcher") {
  for (const group of ["A", "B"]) {
    const talkers = group === talkerGroup ? [`${name} talker`] : [];
    await cluster.runCommand("group", "create", `${name} ${group}`, `${name} listener`, ...talkers);
  }
  return Promise.all([fixture.signIn(`${name} talker`), fixture.signIn(`${name} listener`, { role })]);
}

async function selectGroup({ page }: User, group: string): Promise<void> {
  await page.locator(".card-select", { hasText: group }).click();
}

async function sendTwoBursts(talker: User): Promise<void> {
  for (let count = 0; count < 2; count++) await talker.talkAndStore(15);
}

async function expectTwoMissedBursts(listener: User): Promise<void> {
  await listener.setCoverage(true);
  await listener.waitForText(".notice", "You missed 2 bursts.");
}

test("a console lists what it missed offline in a new incident", async () => {
  const [talker, listener] = await signInUsers("Incident", "A", "dispatcher");
  await listener.enterDeadZone();
  await cluster.runCommand("incident", "open", "Storm", "--group=Incident A", "--wait=0s");
  await talker.waitForText(".display", "StormIncidentFloor is free");
  await sendTwoBursts(talker);
  await expectTwoMissedBursts(listener);
});

test("a console lists what it missed offline in a tile that it had muted before", async () => {
  const [talker, listener] = await signInUsers("Muted", "B", "dispatcher");
  await listener.waitForText(".card:has-text('Muted B')", "Floor is free");
  for (const title of ["Mute Muted B", "Listen to Muted B"]) {
    await listener.page.getByTitle(title).click();
    await listener.talkAndStore(15);
  }
  await listener.enterDeadZone();
  await sendTwoBursts(talker);
  await expectTwoMissedBursts(listener);
});

test("a page lists what it missed in a group that it left offline", async () => {
  const [talker, listener] = await signInUsers("Left", "A");
  await listener.enterDeadZone();
  await sendTwoBursts(talker);
  await selectGroup(listener, "Left B");
  await expectTwoMissedBursts(listener);
});

test("a page lists what it missed since it selected a group offline, and nothing earlier", async () => {
  const [talker, listener] = await signInUsers("Selected", "A");
  await selectGroup(listener, "Selected B");
  await listener.talkAndStore(15);
  await talker.talkAndStore(15);
  await listener.enterDeadZone();
  await selectGroup(listener, "Selected A");
  await sendTwoBursts(talker);
  await expectTwoMissedBursts(listener);
  await listener.talkAndStore(15);
  await listener.waitForText(".notice", "You missed 2 bursts.");
});

test("a slow wall clock adds no earlier burst to those of a group that was selected offline", async () => {
  const [talker, listener] = await signInUsers("Clock", "B");
  await talker.talkAndStore(15);
  await listener.page.evaluate(() => {
    const readWallClock = Date.now.bind(Date);
    Date.now = () => readWallClock() - 60_000;
  });
  await listener.talkAndStore(50);
  await listener.enterDeadZone();
  await selectGroup(listener, "Clock B");
  await sendTwoBursts(talker);
  await expectTwoMissedBursts(listener);
  await listener.talkAndStore(15);
  await listener.waitForText(".notice", "You missed 2 bursts.");
});

test("a tab in another group does not erase a missed burst", async () => {
  const [talker, listener] = await signInUsers("Tabs", "A");
  const otherTab = await fixture.openTab(listener, cluster.getUrl());
  await otherTab.waitUntilReady();
  await selectGroup(otherTab, "Tabs B");
  await otherTab.talkAndStore(15);
  await listener.enterDeadZone();
  await sendTwoBursts(talker);
  await expectTwoMissedBursts(listener);
  await otherTab.talkAndStore(200);
  await otherTab.talkAndStore(15);
  await otherTab.page.goto(`${cluster.getUrl()}/healthz`);
  await listener.page.reload();
  await listener.waitForText(".notice", "You missed 2 bursts.");
});

test("a page lists what it missed in a group that it left offline before a reload", async () => {
  const [talker, listener] = await signInUsers("Reloaded", "A");
  await listener.enterDeadZone();
  await sendTwoBursts(talker);
  await selectGroup(listener, "Reloaded B");
  await listener.page.reload();
  await expectTwoMissedBursts(listener);
});

test("a reload lists no burst of a group that only a closed tab monitored", async () => {
  const [talker, listener] = await signInUsers("Closed", "B");
  const otherTab = await fixture.openTab(listener, cluster.getUrl());
  await otherTab.waitUntilReady();
  await selectGroup(otherTab, "Closed B");
  await otherTab.talkAndStore(15);
  await otherTab.page.goto(`${cluster.getUrl()}/healthz`);
  await sendTwoBursts(talker);
  await listener.page.reload();
  await listener.waitUntilReady();
  await listener.talkAndStore(200);
  await sendTwoBursts(listener);
  expect((await listener.page.locator(".notice").allTextContents()).join()).not.toContain("You missed");
});

test("a replay that ends offline is reported, also after a reload", async () => {
  const [talker, listener] = await signInUsers("Replay", "A");
  await listener.enterDeadZone();
  await talker.talkAndStore(150);
  await listener.setCoverage(true);
  await listener.clickButton("Play oldest");
  const replayDisplay = listener.page.locator(".display[data-state=replay]");
  await replayDisplay.waitFor();
  await listener.setCoverage(false);
  await replayDisplay.waitFor({ state: "detached" });
  await listener.page.reload();
  const fetchDelivery = () => cluster.runCommand("recording", "heard", "Replay A", "1", "Replay listener");
  await expect
    .poll(async () => JSON.stringify(await fetchDelivery()), { timeout: 40_000, interval: 500 })
    .toContain('"outcome":"replayed"');
});
