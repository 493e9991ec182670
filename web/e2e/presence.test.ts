import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

interface Report {
  presence: { handset: string; state: string }[];
  reached_count: number;
}

async function waitForState(kind: "group" | "incident", name: string, state: string): Promise<Report> {
  const fetchReport = () => cluster.runCommand<Report>(kind, "show", name);
  await expect.poll(async () => (await fetchReport()).presence[0]?.state).toBe(state);
  return fetchReport();
}

test("a member list says whether a page listens to that group", async () => {
  for (const group of ["North", "South"]) await cluster.runCommand("group", "create", group, "Truck 1");
  await waitForState("group", "North", "offline");
  const user = await fixture.signIn("Truck 1");
  await user.clickButton("Select North");
  await waitForState("group", "North", "listening");
  await waitForState("group", "South", "other_group");
  await user.clickButton("Scan South");
  await waitForState("group", "South", "listening");
  await user.page.close();
  await waitForState("group", "North", "offline");
});

test("a muted or frozen page is not reached by an incident", async () => {
  await cluster.runCommand("group", "create", "West", "Truck 2");
  const user = await fixture.signIn("Truck 2");
  await cluster.runCommand("incident", "open", "Storm", "--group=West");
  expect((await waitForState("incident", "Storm", "listening")).reached_count).toBe(1);

  await user.page.evaluate(() => window.audioContext?.suspend());
  expect((await waitForState("incident", "Storm", "sound_off")).reached_count).toBe(0);
  await user.page.locator(".sound-button").click();
  await waitForState("incident", "Storm", "listening");

  await user.setFrozen(true);
  expect((await waitForState("incident", "Storm", "suspended")).reached_count).toBe(0);
  await user.setFrozen(false);
  await waitForState("incident", "Storm", "listening");
});
