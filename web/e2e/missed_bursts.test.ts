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

test("a console says when its list of listeners is incomplete, and how old its list of incidents is", async () => {
  await cluster.runCommand("group", "create", "West", "Dispatch 1");
  const dispatcher = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  await dispatcher.talkAndStore(15);
  await dispatcher.page.evaluate(() => {
    const parse = JSON.parse;
    JSON.parse = (text): unknown => parse(text.replace('"deliveries":', '"is_membership_unknown":true,$&'));
  });
  await dispatcher.selectTab("Incidents");
  await dispatcher.waitForText("[aria-label=Incidents]", "As of ");
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Who heard this?");
  await dispatcher.waitForText("dialog", "members that sent no report are missing");
});

test("a console finds the recordings of a closed incident", async () => {
  await cluster.runCommand("group", "create", "East", "Truck 3");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 3", { role: "dispatcher" }),
    fixture.signIn("Truck 3"),
  ]);
  await cluster.runCommand("incident", "open", "Flood", "--group=East", "--wait=0s");
  await talker.waitForText(".display", "FloodIncidentFloor is free");
  await talker.talkAndStore(15);
  await cluster.runCommand("incident", "close", "Flood");
  await dispatcher.selectTab("Recordings");
  await dispatcher.clickButton("Group");
  await dispatcher.page.getByLabel("Search groups").fill("Flood");
  await dispatcher.waitForText("dialog .choice", "Flood");
  await dispatcher.clickButton("Flood");
  await dispatcher.waitForText("[aria-label=Recordings] .card", "Truck 3");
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
  const [talker, listener] = await fixture.signInPair("Ridge", "Ridge 1", "Ridge 2");
  const lostCounts = await listener.page.evaluateHandle(() => {
    const stringify = JSON.stringify;
    const counts: Record<string, number> = {};
    JSON.stringify = (value?: { type?: string; token: string; frameCount: number }, ...options: never[]) => {
      if (value?.type !== "played") return stringify(value, ...options);
      counts[value.token] = value.frameCount;
      return stringify({ ...value, token: "0" }); // A gateway ignores it.
    };
    return counts;
  });
  let token = 0;
  const getLostCount = async () => (await lostCounts.jsonValue())[token];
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
