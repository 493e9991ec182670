// Raises, follows and withdraws an emergency in each state of a page.
import { expect, onTestFinished, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

interface State {
  name: string;
  /** Puts crew into the state. Its groups are "NAME home" and, if hasEmergencyGroup, "NAME control". */
  enter(crew: User, dispatcher: User, name: string): Promise<unknown>;
  /** Lets the alarm reach the servers, if the state prevents that. */
  leave?(crew: User): Promise<unknown>;
  hasEmergencyGroup?: boolean;
  /** Where the alarm and its speech must go. The default is "NAME home". */
  expectedGroup?: string;
}

const STATES: State[] = [
  {
    name: "starting",
    async enter({ page }) {
      await page.addInitScript(() => window.setCoverage(false));
      await page.reload();
    },
    leave: (crew) => crew.setCoverage(true),
    hasEmergencyGroup: true,
    expectedGroup: "starting control",
  },
  { name: "offline", enter: (crew) => crew.enterDeadZone(), leave: (crew) => crew.setCoverage(true) },
  {
    name: "call",
    async enter(crew, dispatcher) {
      await dispatcher.page.locator(".chips").getByTitle("Call call crew").click();
      await dispatcher.waitForText(".display h1", "Call with");
      await dispatcher.pressTalkKey();
      await crew.waitForText(".notice", "Talk goes only to");
    },
  },
  {
    name: "receive-only",
    async enter(crew, _, name) {
      await cluster.runCommand("group", "create", `${name} other`, `${name} crew`);
      await crew.waitForText(".card", `${name} other`);
      await cluster.runCommand("member", "add", `${name} home`, `${name} crew`, "--receive-only");
      await crew.waitForText(".talk-button", "Listen only");
    },
    expectedGroup: "receive-only other",
  },
  {
    name: "slow",
    async enter(crew) {
      await crew.enterDeadZone();
      await crew.page.evaluate(() => window.setRoundTrip(4000));
    },
    leave: (crew) => crew.setCoverage(true),
  },
  {
    name: "clock",
    async enter(crew) {
      await crew.page.clock.setSystemTime(Date.now() - 3 * 24 * 3600_000);
      await crew.page.reload();
      await crew.waitUntilReady();
    },
  },
  {
    name: "fallback",
    async enter(crew) {
      for (const server of ["south-1", "west-1"]) {
        cluster.signalServer(server, "SIGSTOP");
        onTestFinished(() => cluster.signalServer(server, "SIGCONT"));
      }
      await crew.waitForText(".notice", "Your site is cut off. Talk goes to");
      await crew.waitForText(".display", "Floor is free");
    },
    expectedGroup: "_fallback@north-1",
  },
];

test.each(STATES)("an emergency is raised, followed and withdrawn: $name", async (state) => {
  const { name, expectedGroup = `${name} home` } = state;
  const [crewName, dispatcherName] = [`${name} crew`, `${name} dispatcher`];
  await cluster.runCommand("group", "create", `${name} home`, crewName, dispatcherName);
  const [crew, dispatcher] = await Promise.all([
    fixture.signIn(crewName),
    fixture.signIn(dispatcherName, { role: "dispatcher" }),
  ]);
  if (state.hasEmergencyGroup) {
    await cluster.runCommand("group", "create", `${name} control`, crewName);
    await cluster.runCommand("handset", "profile", crewName, `--emergency=${name} control`);
    await expect
      .poll(() => crew.page.evaluate(() => JSON.stringify(localStorage)))
      .toContain("emergencyGroup");
  }
  await crew.page.setViewportSize({ width: 375, height: 667 }); // It has room for one notice.
  await state.enter(crew, dispatcher, name);
  await crew.pressButton("Emergency");
  await crew.waitForText(".notice", "Alarm");
  await crew.keepTalking(25);
  await crew.page.mouse.up();
  await state.leave?.(crew);

  const row = dispatcher.page.locator(".alarm-row", { hasText: crewName });
  await row.waitFor({ timeout: 60_000 });
  await crew.waitForText(".notice", "Alarm shown on a console");
  const listSpeech = async () => {
    const listing = ["recording", "list", "--group", expectedGroup, "--talker", crewName];
    return (await cluster.runCommand<{ recordings: unknown[] | null }>(...listing)).recordings;
  };
  await expect.poll(listSpeech, { timeout: 60_000 }).toMatchObject([{ priority: 3, is_complete: true }]);
  await crew.clickAndConfirm("Withdraw");
  await expect.poll(() => row.getAttribute("data-withdrawn")).toBe("true");
  await crew.waitForText(".notice", "Alarm withdrawn");
  await row.getByRole("button", { name: "Acknowledge" }).click();
  await crew.waitForText(".notice", "Alarm withdrawn, and acknowledged");
});
