import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a page lists what it missed offline in a group that it reselected, and in a new incident", async () => {
  const [talker, listener] = await fixture.signInPair("North", "Truck 1", "Truck 2");
  await cluster.runCommand("group", "create", "South", "Truck 2");
  await listener.waitForText(".card-select", "South");
  await listener.waitForText(".display", "Floor is free");
  await listener.setCoverage(false);
  await listener.waitForText(".connection", "Offline");
  await talker.talkAndStore(15);
  for (const group of ["South", "North"])
    await listener.page.locator(".card-select", { hasText: group }).click();
  await cluster.runCommand("incident", "open", "Storm", "--group=North", "--wait=0s");
  await talker.waitForText(".display", "StormIncidentFloor is free");
  await talker.talkAndStore(15);
  await listener.setCoverage(true);
  await listener.waitForText(".notice", "You missed 2 bursts.");
});

test("repeated clicks on Revoke send one request", async () => {
  await cluster.runCommand("group", "create", "Hill", "Dispatch 4", "Truck 4");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 4", { role: "dispatcher" }),
    fixture.signIn("Truck 4"),
  ]);
  await talker.pressTalkKey();
  const isDisabled = await dispatcher.page.waitForFunction(() => {
    const button = document.querySelector<HTMLButtonElement>("[aria-label=Floor] button:enabled");
    button?.click();
    return button && new Promise((resolve) => queueMicrotask(() => resolve([button.disabled])));
  });
  expect(await isDisabled.jsonValue()).toEqual([true]);
  await dispatcher.waitForText(".toast", "Took the floor from Truck 4");
});

test("a page is told of the bursts of an incident that opened and closed during its dead zone", async () => {
  const [talker, listener] = await fixture.signInPair("Valley", "Truck 5", "Truck 6");
  await listener.setCoverage(false);
  await listener.waitForText(".connection", "Offline");
  await cluster.runCommand("incident", "open", "Fire", "--group=Valley", "--wait=0s");
  await talker.waitForText(".display", "FireIncidentFloor is free");
  await talker.talkAndStore(15);
  await cluster.runCommand("incident", "close", "Fire");
  await talker.waitForText(".display", "ValleyFloor is free");
  await listener.setCoverage(true);
  await listener.waitForText(".notice", "You missed 1 burst.");
});

test("a page reports that it did not hear a burst shortly before it selected the group", async () => {
  const [talker, listener] = await fixture.signInPair("Lake", "Truck 7", "Truck 8");
  await cluster.runCommand("group", "create", "River", "Truck 8");
  await listener.page.locator(".card-select", { hasText: "River" }).click();
  await listener.waitForText(".display", "RiverFloor is free");
  await talker.talkAndStore(15);
  await talker.pressTalkKey(); // Its grant shows that the first burst's frames have expired.
  await listener.page.locator(".card-select", { hasText: "Lake" }).click();
  await talker.releaseTalkKey();
  const fetchAnswer = async () =>
    JSON.stringify(await cluster.runCommand("recording", "heard", "Lake", "1", "Truck 8"));
  await expect.poll(fetchAnswer, { timeout: 40_000, interval: 500 }).toContain('"outcome":"other_group"');
});

test("a page repeats a lost report of a heard burst after a reload", async () => {
  const [talker, listener] = await fixture.signInPair("Ridge", "Ridge 1", "Ridge 2", { lacksWebRtc: true });
  const lostTexts = await listener.page.evaluateHandle(() =>
    window.loseMessages((text) => text.includes('"type":"played"')),
  );
  let token = 0;
  const getLostCount = async () =>
    (await lostTexts.jsonValue())
      .map((text) => JSON.parse(text) as { token: string; frameCount: number })
      .findLast((report) => report.token === String(token))?.frameCount;
  const fetchDelivery = () =>
    cluster.runCommand<{ outcome: string; frame_count: number }>(
      "recording",
      "heard",
      "Ridge",
      String(token),
      "Ridge 2",
    );
  // The precondition is a burst that played whole, which a busy host can prevent.
  do {
    token++;
    await talker.talkAndStore(15);
    await expect.poll(getLostCount).toBeDefined();
  } while ((await getLostCount()) !== (await fetchDelivery()).frame_count);
  await listener.page.reload();
  await expect.poll(fetchDelivery, { timeout: 40_000 }).toMatchObject({ outcome: "live" });
});
