import path from "node:path";
import { chromium } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { getChromiumOptions } from "./browsers";
import { Fixture } from "./fixture";
import { installNetworkFaults } from "./network";
import { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** Chromium writes localStorage to its disk no sooner than 5 s after a change. */
const CRASH_DELAY_MS = 3000;

/** Opens url in a browser of its own, whose profile is on disk. savedItems replaces its localStorage. */
async function startBrowser(url: string, savedItems?: [string, string][]): Promise<User> {
  const context = await chromium.launchPersistentContext(
    path.join(cluster.directory, "profile"),
    getChromiumOptions(cluster, path.join(cluster.directory, "speech.wav")),
  );
  onTestFinished(() => context.close());
  await context.addInitScript(installNetworkFaults);
  const user = new User(await context.newPage());
  if (savedItems) {
    await user.page.goto(`${url}/healthz`);
    await user.page.evaluate((items) => {
      localStorage.clear();
      for (const [key, text] of items) localStorage.setItem(key, text);
    }, savedItems);
  }
  await user.page.goto(url);
  await user.waitUntilReady();
  return user;
}

async function killBrowser({ page }: User): Promise<void> {
  const devtools = await page.context().browser()?.newBrowserCDPSession();
  const processes = (await devtools?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  const closed = page.context().waitForEvent("close");
  // A process that outlived another could still write its data.
  for (const signal of ["SIGSTOP", "SIGKILL"]) processes.forEach(({ id }) => process.kill(id, signal));
  await closed;
}

test("an unsent alarm survives a crash of the browser", async () => {
  const enrolled = await startBrowser(`${cluster.getUrl()}/#code=${await cluster.addHandset("Truck 1")}`);
  await enrolled.page.context().close();
  const sender = await startBrowser(cluster.getUrl());
  await sender.setCoverage(false);
  await sender.raiseAlarm();
  await sender.page.waitForTimeout(CRASH_DELAY_MS);
  await killBrowser(sender);
  const restarted = await startBrowser(cluster.getUrl());
  await restarted.waitForText(".notice", "Alarm sent");
  expect(JSON.stringify(await cluster.runCommand("alarm", "list"))).toContain("Truck 1");
});

test("a sign-in and its unsent alarm survive an immediate crash of the browser", async () => {
  const sender = await startBrowser(`${cluster.getUrl()}/#code=${await cluster.addHandset("Truck 2")}`);
  await sender.setCoverage(false);
  await sender.raiseAlarm();
  await sender.waitForDurableWrites();
  await killBrowser(sender);
  await startBrowser(cluster.getUrl());
  await expect
    .poll(async () => JSON.stringify(await cluster.runCommand("alarm", "list")))
    .toContain("Truck 2");
});

/** Signs in name as the only crew of a dispatcher, with a profile that is on disk. */
async function startCrew(name: string): Promise<[User, User]> {
  await cluster.runCommand("group", "create", name, name, `${name} dispatcher`);
  const enrolled = await startBrowser(`${cluster.getUrl()}/#code=${await cluster.addHandset(name)}`);
  await enrolled.waitForText(".display", `${name}Floor is free`);
  await enrolled.page.context().close();
  return Promise.all([
    startBrowser(cluster.getUrl()),
    fixture.signIn(`${name} dispatcher`, { role: "dispatcher" }),
  ]);
}

test("an unsent acknowledgement of an order survives a crash of the browser", async () => {
  const [crew, dispatcher] = await startCrew("Truck 3");
  await dispatcher.holdButton("Order");
  await dispatcher.keepTalking(25);
  await dispatcher.page.mouse.up();
  await crew.waitForText(".notice", "Order from");
  await crew.setCoverage(false);
  // Chromium's last write of localStorage may precede the answer, at a time that the test cannot choose.
  const savedItems = await crew.page.evaluate(() => Object.entries<string>(localStorage));
  await crew.clickButton("Acknowledge");
  await crew.waitForText(".notice", "NOT CONFIRMED yet");
  await crew.page.waitForTimeout(CRASH_DELAY_MS);
  await killBrowser(crew);
  await startBrowser(cluster.getUrl(), savedItems);
  await dispatcher.waitForText(".notice", "1 acknowledged");
});

test("a page whose browser has crashed during a burst does not report that it played nothing", async () => {
  const [crew, dispatcher] = await startCrew("Truck 4");
  await dispatcher.pressTalkKey();
  await dispatcher.keepTalking(CRASH_DELAY_MS / 20);
  await killBrowser(crew);
  await dispatcher.releaseTalkKey();
  const restarted = await startBrowser(cluster.getUrl());
  await restarted.selectTab("History");
  await restarted.waitForText("[aria-label=Missed]", "Partly missed");
});
