import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;
/** About three rows. */
const MIN_LIST_HEIGHT = 180;

test("a revoked handset's Talk and Emergency say so, and send the user to other help", async () => {
  await cluster.runCommand("group", "create", "Harbor", "Truck 1");
  const user = await fixture.signIn("Truck 1");
  await cluster.runCommand("handset", "revoke", "Truck 1");
  await user.waitForText(".notice", "has been revoked");
  await user.pressTalkKey("Revoked: this handset can neither talk nor raise an alarm");
  await user.releaseTalkKey();
  await user.raiseAlarm();
  await user.waitUntilOnScreen(
    ".notice:has-text('NOT SENT: this handset is revoked. Call for help another way')",
  );
  await checkLayout(user.page, "handset-revoked");
});

test("the notice of a removal is true after the handset is added again", async () => {
  await cluster.runCommand("group", "create", "North", "Truck 2");
  const user = await fixture.signIn("Truck 2");
  await cluster.runCommand("member", "remove", "North", "Truck 2");
  await user.waitForText(".notice", "You are no longer in North. You have no group to talk in.");
  await cluster.runCommand("member", "add", "North", "Truck 2");
  await user.waitForText(".notice", "You are in North again. Talk now goes to North.");
});

test("an incident that opens or closes during a burst is reported as that", async () => {
  await cluster.runCommand("group", "create", "South", "Truck 3");
  const user = await fixture.signIn("Truck 3");
  await user.pressTalkKey();
  await cluster.runCommand("incident", "open", "Storm", "--group=South");
  await user.waitForText(".notice", "This press stays in South; the next goes to Storm.");
  await user.releaseTalkKey();
  await user.waitForText(".notice", "Talk now goes to Storm.");
  await user.pressTalkKey("StormIncidentYou are talking");
  await cluster.runCommand("incident", "close", "Storm");
  await user.waitForText(".display", "Your burst ended: you are no longer in Storm");
  await user.waitForText(".notice", "Incident Storm has ended for you. Talk now goes to South.");
});

test("the next press goes to the announced group, even if the page handles it together with the release", async () => {
  await cluster.runCommand("group", "create", "West", "Truck 9");
  const user = await fixture.signIn("Truck 9");
  await user.pressTalkKey();
  await cluster.runCommand("incident", "open", "Flood", "--group=West");
  await user.waitForText(".notice", "This press stays in West; the next goes to Flood.");
  await user.page.evaluate(() => {
    for (const type of ["keyup", "keydown"])
      document.body.dispatchEvent(new KeyboardEvent(type, { key: " ", code: "Space", bubbles: true }));
  });
  await user.waitForText(".display", "FloodIncidentYou are talking");
  await user.releaseTalkKey();
});

test("a talker that returns from a dead zone keeps its outcome, and its notices leave the lists usable", async () => {
  const [talker, other] = await fixture.signInPair("Tunnel", "Truck 4", "Truck 5");
  const { page } = talker;
  await talker.pressTalkKey();
  await talker.keepTalking(25);
  await page.evaluate(() => window.setCoverage(false));
  await talker.waitForText(".display", "Recording a voice messageConnection lost while talking");
  await talker.releaseTalkKey();
  await other.talkAndStore(25);
  await other.pressTalkKey();
  await page.evaluate(() => window.setCoverage(true));
  const outcome = page.locator(".notice", { hasText: "may not all have gone out live. It is stored" });
  await outcome.waitFor();
  await other.releaseTalkKey();
  await talker.waitForText(".notice", "Voice message stored");
  await page.reload();
  await talker.waitUntilReady();
  await talker.raiseAlarm();
  await talker.waitForText(".notice", "You missed");
  await talker.selectTab("History");
  await checkControls(page, "handset-notices");
  for (const [width, height] of [
    [360, 640],
    [390, 720],
  ] as const) {
    await page.setViewportSize({ width, height });
    await talker.waitUntilOnScreen(".notice:has-text('Alarm sent')");
    await checkLayout(page, `handset-notices-${width}x${height}`);
    await expect
      .poll(async () => (await page.locator(".panel").boundingBox())?.height)
      .toBeGreaterThan(MIN_LIST_HEIGHT);
  }
  await talker.clickButton("More notices");
  await checkLayout(page, "handset-notices-expanded");
  await outcome.getByRole("button", { name: "OK" }).click();
  await outcome.waitFor({ state: "detached" });
});

test("the page asks the browser to keep its key, and Settings says if that was refused", async () => {
  const user = await fixture.openPage(cluster.getUrl());
  const requests = await user.page.evaluateHandle(() => {
    const counter = { count: 0 };
    navigator.storage.persist = () => {
      counter.count++;
      return Promise.resolve(false);
    };
    return counter;
  });
  await user.page.goto(`${cluster.getUrl()}/#code=${await cluster.addHandset("Truck 6")}`);
  await expect.poll(() => requests.jsonValue()).toEqual({ count: 1 });
  await user.waitUntilReady();
  await user.clickButton("Settings");
  await user.waitForText("dialog", "Install this page as an app");
  await user.page.keyboard.press("Escape");
  await user.page.locator("dialog").waitFor({ state: "detached" });
});

test("a sign-in link works although its hashchange event follows the first render", async () => {
  const user = await fixture.openPage(`${cluster.getUrl()}/readyz`);
  await user.page.addInitScript(() => {
    const observer = new MutationObserver(() => {
      if (!document.querySelector(".sign-in")) return;
      observer.disconnect();
      dispatchEvent(new HashChangeEvent("hashchange"));
    });
    observer.observe(document, { childList: true, subtree: true });
  });
  await user.page.goto(`${cluster.getUrl()}/#code=${await cluster.addHandset("Truck 7")}`);
  expect(await user.findPrimaryServer()).not.toBe("");
});
