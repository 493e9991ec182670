import { expect, onTestFinished, test } from "vitest";
import { TONES } from "../src/audio/tones";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(5, { hasFallbackGroups: false });
const { cluster } = fixture;

/** Kills the named servers until the end of the test. */
async function killServers(names: string[]) {
  await Promise.all(names.map((name) => cluster.stopServer(name, "SIGKILL")));
  onTestFinished(() =>
    cluster.startServers(...names.filter((name) => !cluster.listServers().includes(name))),
  );
}

/** Returns count new groups that keep their majority without failedServers. */
async function createSurvivingGroups(count: number, failedServers: string[]): Promise<string[]> {
  const groups: string[] = [];
  for (let index = 0; groups.length < count; index++) {
    await cluster.runCommand("group", "create", `District ${index}`);
    const { voters } = (await cluster.showGroup(`District ${index}`)).range;
    if (!failedServers.every((name) => voters.includes(name))) groups.push(`District ${index}`);
  }
  return groups;
}

test("a queued press and a reconnection without a majority are not shown as service", async () => {
  const [holder, user] = await fixture.signInPair("Valley", "Truck 1", "Truck 2");
  await holder.pressTalkKey();
  await user.pressTalkKey("Queued, position 1");
  const servers = cluster.listServers();
  const failedVoters = (await cluster.showGroup("Valley")).range.voters.slice(0, 2);
  await user.resetProbe();
  await killServers(servers);
  await user.waitForText(".display", "Not connectedYour request waits");
  await user.releaseTalkKey();

  cluster.spawnServers(servers.filter((name) => !failedVoters.includes(name)).slice(0, 1));
  await user.waitForText(".display", "ValleyNo majority");
  expect(await user.page.locator(".connection").getAttribute("data-status")).toBe("degraded");
  const readNotes = async () => (await user.readProbe()).notes;
  expect(await readNotes()).toEqual(TONES.disconnected.frequencies.filter(Boolean));
  await user.resetProbe();
  await cluster.startServers(...servers.filter((name) => !cluster.listServers().includes(name)));
  await user.waitForText(".display", "Floor is free");
  await expect.poll(readNotes).toEqual(TONES.reconnected.frequencies.filter(Boolean));
});

test("tiles follow the dispatcher's actions while its own record has no majority", async () => {
  const failedServers = (await cluster.listHandsetVoters("Dispatch 1")).slice(0, 2);
  const [first = "", second = "", added = ""] = await createSurvivingGroups(3, failedServers);
  for (const group of [first, second]) await cluster.runCommand("member", "add", group, "Dispatch 1");
  await cluster.runCommand("member", "add", added, "Truck 3");
  const [dispatcher, talker] = await Promise.all([
    fixture.signIn("Dispatch 1", { role: "dispatcher" }),
    fixture.signIn("Truck 3"),
  ]);
  const listTiles = () => dispatcher.page.locator(".tile strong").allTextContents();
  await killServers(failedServers);
  await dispatcher.waitForText(".ring", "3 / 5");
  await talker.waitForText(".display", "Floor is free");

  await dispatcher.clickButton("Add groups");
  await dispatcher.clickButton(added);
  await dispatcher.clickButton("Add");
  await expect.poll(listTiles).toContain(added);
  await talker.pressTalkKey();
  expect(await dispatcher.listAudibleGroups()).toEqual([added]);
  await talker.releaseTalkKey();
  await dispatcher.clickAndConfirm(`Remove the tile of ${second}`);
  await expect.poll(listTiles).toEqual([first, added]);

  await dispatcher.clickButton(`Select ${added}`);
  await dispatcher.clickButton("New incident");
  await dispatcher.page.getByLabel("Incident name").fill("Flood");
  await dispatcher.clickButton(added);
  await dispatcher.clickButton("Open incident");
  await dispatcher.page.locator(".tile:has(.incident) .card-select").click();
  await dispatcher.waitForText(".display", "IncidentFloor is free");
  await dispatcher.clickAndConfirm("Close incident");
  await expect.poll(listTiles).toEqual([first, added]);
  await dispatcher.waitForText(".notice", `Talk now goes to ${added}.`);
});

test("the console says that it cannot list the groups of a range that has lost all replicas", async () => {
  await cluster.runCommand("group", "create", "Metering", "Dispatch 2");
  for (let index = 0; index < 40; index++) await cluster.runCommand("group", "create", `Feeder ${index}`);
  const dispatcher = await fixture.signIn("Dispatch 2", { role: "dispatcher" });
  await killServers((await cluster.showGroup("Metering")).range.voters);
  await dispatcher.waitForText(".tile", "MeteringNo majority");
  await dispatcher.waitForText(".ring", "2 / 5");
  await dispatcher.waitForText(".ring-panel [role=alert]", "At least");
  await dispatcher.waitForText(".ring-panel [role=alert]", "no replica answers");
  await checkLayout(dispatcher.page, "console-lost-range");
  await dispatcher.page.getByLabel("Search groups without a majority").fill("Metering");
  await dispatcher.waitForText(
    ".ring-panel [role=alert]",
    "It may be one of the groups that cannot be listed",
  );
});

test("another known server takes a code while the page's own server is down", async () => {
  const [origin = ""] = cluster.listServers();
  const user = await fixture.signIn("Truck 4", { server: origin });
  await user.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  await user.clickAndConfirm("Sign out");
  await cluster.runCommand("group", "create", "Relief", "Truck 5");
  const code = await cluster.addHandset("Truck 5");
  await killServers([origin]);
  await user.page.reload();
  await user.page.getByLabel("Enrollment code").fill(code);
  await user.clickButton("Sign in");
  await user.waitForText(".display", "ReliefFloor is free");
});
