// Playwright keeps every page visible and unthrottled. Puppeteer drives a Chromium whose tabs can be hidden and frozen.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import path from "node:path";
import { promisify } from "node:util";
import puppeteer, { type Browser, type Page } from "puppeteer-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { getChromiumOptions } from "./browsers";
import { FRAME_DURATION_MS } from "../src/core/protocol/protocol";
import { Fixture } from "./fixture";
import { HostStallMeter } from "./host_stalls";
import { installNetworkFaults } from "./network";
import { installProbe } from "./probe";
import { computeSimilarity, MIN_SIMILARITY, trimSilence } from "./speech";

const THROTTLING_EXEMPTIONS = [
  "--disable-background-timer-throttling",
  "--disable-backgrounding-occluded-windows",
  "--disable-renderer-backgrounding",
];

const fixture = new Fixture(3);
const { cluster } = fixture;
const hostStalls = new HostStallMeter();
const busAddress = `unix:path=${path.join(cluster.directory, "bus")}`;
let browser: Browser;

beforeAll(async () => {
  const bus = spawn("dbus-daemon", ["--session", `--address=${busAddress}`, "--print-address"]);
  await once(bus.stdout, "data");
  const { executablePath, env, args } = getChromiumOptions(
    cluster,
    path.join(cluster.directory, "speech.wav"),
  );
  browser = await puppeteer.launch({
    executablePath: executablePath ?? "",
    env: { ...(env as NodeJS.ProcessEnv), DBUS_SESSION_BUS_ADDRESS: busAddress },
    args: [...(args ?? []), "--no-sandbox"],
    ignoreDefaultArgs: THROTTLING_EXEMPTIONS,
  });
  return () => bus.kill();
});

afterAll(() => browser.close());

/** Sends a media key through MPRIS, as a Linux desktop does for the button of a headset. */
async function sendMediaKey(method: "PlayPause" | "Pause"): Promise<void> {
  await promisify(execFile)("dbus-send", [
    `--bus=${busAddress}`,
    "--print-reply",
    `--dest=org.mpris.MediaPlayer2.chromium.instance${browser.process()?.pid}`,
    "/org/mpris/MediaPlayer2",
    `org.mpris.MediaPlayer2.Player.${method}`,
  ]);
}

async function waitForText(page: Page, selector: string, text: string): Promise<void> {
  await expect
    .poll(() => page.$$eval(selector, (elements) => elements.map((element) => element.textContent).join()))
    .toContain(text);
}

/** Returns the page that the test hides, and another member of group. */
async function signInPair(group: string) {
  await cluster.runCommand("group", "create", group, `${group} 1`, `${group} 2`);
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  for (const script of [installProbe, installNetworkFaults]) await page.evaluateOnNewDocument(script);
  await page.goto(`${cluster.getUrl()}/#code=${encodeURIComponent(await cluster.addHandset(`${group} 1`))}`);
  await waitForText(page, ".display", "Floor is free");
  await page.click(".display");
  await page.waitForSelector(".sound-button", { hidden: true });
  return { page, other: await fixture.signIn(`${group} 2`) };
}

async function hidePage(page: Page): Promise<void> {
  const otherTab = await browser.newPage();
  onTestFinished(() => otherTab.close());
  await expect.poll(() => page.evaluate(() => document.hidden)).toBe(true);
}

test("a hidden tab plays a burst whole", async () => {
  const { page, other } = await signInPair("Hidden");
  await hidePage(page);
  hostStalls.reset();
  await other.talkAndStore(200);
  const { encodedFrameCount } = await other.readProbe();
  await expect
    .poll(() => page.evaluate(() => window.probe.outputLevels.slice(-50).some(Boolean)))
    .toBe(false);
  const { frames, outputLevels } = await page.evaluate(() => window.probe);
  expect(frames.length).toBeGreaterThan(encodedFrameCount - 10 - hostStalls.stallMs / FRAME_DURATION_MS);
  const similarity = computeSimilarity(
    trimSilence(outputLevels),
    fixture.speechLevels,
    hostStalls.stallCount,
  );
  expect(similarity).toBeGreaterThan(MIN_SIMILARITY);
});

test("a headset's button talks from a hidden tab, starts anew after a pre-emption, and records offline", async () => {
  const { page, other } = await signInPair("Headset");
  await page.click("[title=Settings]");
  await page.locator("button::-p-text(Use for Talk)").click();
  await waitForText(page, "dialog", "Click Play to talk");
  await page.reload();
  await waitForText(page, ".display", "Floor is free");
  await page.click(".display");
  await hidePage(page);

  await sendMediaKey("PlayPause");
  await other.waitForText(".display", "Headset 1is talking");
  await page.bringToFront();
  await hidePage(page);
  expect(await other.listAudibleGroups()).toEqual(["Headset"]);
  await sendMediaKey("PlayPause");
  await other.waitForText(".display", "Floor is free");
  await sendMediaKey("Pause");

  await sendMediaKey("PlayPause");
  await other.waitForText(".display", "Headset 1is talking");
  await other.holdButton("Emergency");
  await other.page.mouse.up();
  await other.waitForText(".display", "Floor is free");
  await sendMediaKey("PlayPause");
  await other.waitForText(".display", "Headset 1is talking");
  expect(await page.evaluate(() => window.probe.microphoneOpenCount)).toBe(3);

  await page.evaluate(() => window.setCoverage(false));
  await waitForText(page, ".display", "Recording a voice message");
  await page.evaluate(() => window.resetProbe());
  await expect.poll(() => page.evaluate(() => window.probe.encodedFrameCount)).toBeGreaterThan(25);
  await sendMediaKey("PlayPause");
  await expect.poll(() => page.evaluate(() => window.microphoneTrack?.enabled)).toBe(false);
});

test("a frozen tab is shown as suspended, and offers the missed burst when it resumes", async () => {
  const { page, other } = await signInPair("Frozen");
  await hidePage(page);
  const devtools = await page.createCDPSession();
  await devtools.send("Page.setWebLifecycleState", { state: "frozen" });
  const fetchPresence = async () => JSON.stringify(await cluster.runCommand("group", "show", "Frozen"));
  await expect.poll(fetchPresence).toContain('"suspended"');
  await other.talkAndStore(150);
  await devtools.send("Page.setWebLifecycleState", { state: "active" });
  await page.bringToFront();
  await waitForText(page, ".notice", "You missed 1 burst.");
  await page.locator("button::-p-text(Play oldest)").click();
  await expect
    .poll(async () =>
      computeSimilarity(await page.evaluate(() => window.probe.replayLevels), fixture.speechLevels),
    )
    .toBeGreaterThan(MIN_SIMILARITY);
  await expect.poll(fetchPresence).not.toContain('"suspended"');
});
