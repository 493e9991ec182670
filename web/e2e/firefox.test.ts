// Playwright needs a patched Firefox. Puppeteer drives an ordinary one through WebDriver BiDi.
import { spawn } from "node:child_process";
import path from "node:path";
import puppeteer, { type Browser, type Page } from "puppeteer-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { TONES } from "../src/audio/tones";
import { findProgram } from "./browsers";
import { Cluster } from "./cluster";
import { installProbe } from "./probe";

const cluster = new Cluster();
const lifetime = new AbortController();
let browser: Browser;

/** Firefox runs no audio graph without an output device. This one discards the sound. */
function startSoundServer(socketPath: string, signal: AbortSignal): void {
  const modules = ["module-null-sink", `module-native-protocol-unix socket=${socketPath} auth-anonymous=1`];
  const options = [
    "-n",
    "--exit-idle-time=-1",
    "--use-pid-file=no",
    ...modules.map((module) => `--load=${module}`),
  ];
  const server = spawn("pulseaudio", options, {
    env: { ...process.env, HOME: cluster.directory },
    stdio: "ignore",
  });
  signal.addEventListener("abort", () => server.kill());
}

beforeAll(async () => {
  const socketPath = path.join(cluster.directory, "sound.socket");
  startSoundServer(socketPath, lifetime.signal);
  await cluster.start(3, {});
  browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: findProgram("FIREFOX_PATH", "firefox-esr"),
    env: { ...process.env, PULSE_SERVER: `unix:${socketPath}` },
    // The microphone plays a tone.
    extraPrefsFirefox: { "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true },
  });
});

afterAll(async () => {
  lifetime.abort();
  await browser.close();
  await cluster.close();
});

async function waitForText(page: Page, selector: string, text: string) {
  await expect
    .poll(() => page.$$eval(selector, (elements) => elements.map((element) => element.textContent).join()))
    .toContain(text);
}

async function waitUntilReady(page: Page) {
  await waitForText(page, ".display", "NorthFloor is free");
  await page.click(".display");
  await page.waitForSelector(".sound-button", { hidden: true });
}

async function signIn(name: string, role: string, server: string | undefined): Promise<Page> {
  const page = await (await browser.createBrowserContext()).newPage();
  await page.evaluateOnNewDocument(installProbe);
  await page.goto(`${cluster.getUrl(server)}/#code=${await cluster.addHandset(name, `--role=${role}`)}`);
  await waitUntilReady(page);
  return page;
}

async function expectSound(page: Page) {
  await expect
    .poll(() => page.evaluate(() => window.probe.outputLevels.filter((level) => level > 0.001).length))
    .toBeGreaterThan(50);
}

test("Firefox signs in, talks, hears, gets an alarm in a background tab, and starts while its server is down", async () => {
  await cluster.runCommand("group", "create", "North", "Truck 1", "Dispatch 1");
  const [origin = "", otherServer] = cluster.listServers();
  const dispatcher = await signIn("Dispatch 1", "dispatcher", otherServer);
  const crew = await signIn("Truck 1", "crew", origin);
  await (await dispatcher.browserContext().newPage()).bringToFront();
  await expect.poll(() => dispatcher.evaluate(() => document.hidden)).toBe(true);
  await crew.hover(".emergency-button");
  await crew.mouse.down();
  await expectSound(dispatcher);
  await crew.mouse.up();
  await expect.poll(() => dispatcher.title()).toContain("EMERGENCY");
  expect(await dispatcher.evaluate(() => window.probe.notes)).toContain(TONES.emergency.frequencies[0]);
  await dispatcher.bringToFront();
  await dispatcher.locator("::-p-text(Acknowledge)").click();
  await waitForText(crew, ".notice", "Alarm acknowledged by Dispatch 1");

  await crew.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  await cluster.stopServer(origin, "SIGKILL");
  await crew.reload();
  await waitUntilReady(crew);
  await dispatcher.bringToFront();
  await dispatcher.hover(".talk-button");
  await dispatcher.mouse.down();
  await expectSound(crew);
});
