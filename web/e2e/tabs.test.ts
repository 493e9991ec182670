import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function openTwoTabs(name: string): Promise<[User, User]> {
  await cluster.runCommand("group", "create", name, name);
  const first = await fixture.signIn(name);
  const second = await fixture.openTab(first, cluster.getUrl());
  await second.waitUntilReady();
  return [first, second];
}

test.each([
  ["Open", false],
  ["Closed", true],
])("%s tab: its unsent alarm survives another tab's save of an outdated list", async (name, isClosed) => {
  const listAlarms = async () =>
    (await cluster.runCommand<{ handset: string; id: string }[]>("alarm", "list")).filter(
      ({ handset }) => handset === name,
    );
  const [sender, outdated] = await openTwoTabs(name);
  await sender.raiseAlarm();
  await expect.poll(listAlarms).toHaveLength(1);
  await cluster.runCommand("alarm", "acknowledge", name, (await listAlarms())[0]?.id ?? "", "1");
  for (const tab of [sender, outdated]) {
    await tab.waitForText(".notice", "acknowledged");
    await tab.setCoverage(false);
    await tab.waitForText(".connection", "Offline");
  }
  // A tab that resumes from a suspension reads its outdated cache of localStorage.
  await outdated.page.evaluate(() => {
    const cache = new Map(Object.entries<string>(localStorage));
    const original = Object.getOwnPropertyDescriptors(Storage.prototype).getItem;
    Storage.prototype.getItem = (key) => cache.get(key) ?? null;
    addEventListener("click", () => Object.defineProperty(Storage.prototype, "getItem", original));
  });
  await sender.pressButton("Emergency");
  await sender.waitForText(".notice", "NOT SENT");
  await sender.page.mouse.up();
  await sender.waitForDurableWrites();
  if (isClosed) await sender.page.close();
  await outdated.page
    .locator(".notice", { hasText: "acknowledged" })
    .getByRole("button", { name: "OK" })
    .click();
  await outdated.waitForDurableWrites();
  const remaining = isClosed ? outdated : sender;
  await remaining.setCoverage(true);
  await remaining.waitForText(".notice", "Alarm sent");
  await expect.poll(listAlarms).toHaveLength(1);
});

test("the remaining tab uploads the speech of a tab that was closed in a dead zone", async () => {
  const [remaining, talker] = await openTwoTabs("Upload");
  await talker.pressTalkKey();
  await talker.keepTalking(15);
  await talker.setCoverage(false);
  await talker.waitForText(".display", "Not going out live");
  const { encodedFrameCount } = await talker.readProbe();
  await talker.keepTalking(25);
  await talker.releaseTalkKey();
  await talker.waitForText(".connection", "Offline");
  await talker.page.close();
  await remaining.waitForText(".notice", "is stored");
  const listing = JSON.stringify(await cluster.runCommand("recording", "list", "--group", "Upload"));
  expect(Number(/"frame_count":(\d+)/.exec(listing)?.[1])).toBeGreaterThanOrEqual(encodedFrameCount);
});

test("the voice messages of two tabs are stored in the order in which they were spoken", async () => {
  const tabs = await openTwoTabs("Order");
  for (const tab of tabs) await tab.enterDeadZone();
  for (const tab of tabs) {
    await tab.pressTalkKey("Recording a voice message");
    await tab.keepTalking(25);
    await tab.releaseTalkKey();
  }
  for (const tab of tabs.toReversed()) {
    await tab.setCoverage(true);
    await tab.waitForText(".display", "Floor is free");
  }
  for (const tab of tabs) await tab.waitForText(".notice", "Voice message stored");
  type Listing = { recordings: { token: number; captured_at: string }[] };
  const { recordings } = await cluster.runCommand<Listing>("recording", "list", "--group", "Order");
  const captureTimes = recordings
    .toSorted((a, b) => a.token - b.token)
    .map((entry) => Date.parse(entry.captured_at));
  expect(captureTimes).toHaveLength(2);
  expect(captureTimes).toEqual(captureTimes.toSorted((a, b) => a - b));
});
