import path from "node:path";
import type { Browser, BrowserContext, BrowserContextOptions, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect } from "vitest";
import { launchChromium } from "./browsers";
import { Cluster, type ClusterOptions } from "./cluster";
import { installNetworkFaults } from "./network";
import { installProbe } from "./probe";
import { synthesizeSpeech } from "./speech";
import { User } from "./user";

export const PHONE = {
  viewport: { width: 390, height: 844 },
  deviceScaleFactor: 2,
  hasTouch: true,
  isMobile: true,
};
export const DESKTOP = { viewport: { width: 1440, height: 860 } };

/** A cluster and a browser whose microphone plays speech, shared by the tests of one file. */
export class Fixture {
  readonly cluster = new Cluster();
  /** The levels of the speech that enters every microphone. */
  speechLevels: number[] = [];
  private browser: Browser | undefined;
  private readonly pageErrors: Error[] = [];

  constructor(serverCount: number, options: ClusterOptions = {}) {
    beforeAll(async () => {
      const speechPath = path.join(this.cluster.directory, "speech.wav");
      this.speechLevels = synthesizeSpeech(speechPath);
      await this.cluster.start(serverCount, options);
      this.browser = await launchChromium(this.cluster, speechPath);
    });
    afterEach(async () => {
      await Promise.all(this.browser?.contexts().map((context) => context.close()) ?? []);
      expect(this.pageErrors.splice(0)).toEqual([]);
    });
    afterAll(async () => {
      await this.browser?.close();
      await this.cluster.close();
    });
  }

  async openPage(url: string, device: BrowserContextOptions = PHONE, lacksWebRtc = false): Promise<User> {
    if (!this.browser) throw new Error("the browser has not been launched");
    const permissions = ["microphone", "geolocation", "notifications"];
    const context = await this.browser.newContext({ ...device, permissions });
    await context.addInitScript(installProbe);
    await context.addInitScript(installNetworkFaults);
    if (lacksWebRtc) await context.addInitScript(() => Reflect.deleteProperty(window, "RTCPeerConnection"));
    return this.loadPage(context, url);
  }

  /** Opens another tab in the browser profile of user. */
  openTab(user: User, url: string): Promise<User> {
    return this.loadPage(user.page.context(), url);
  }

  /** Adds a handset and opens its sign-in link. */
  async signIn(
    name: string,
    options: { server?: string; role?: "dispatcher"; tag?: string; lacksWebRtc?: boolean } = {},
  ): Promise<User> {
    const code = await this.cluster.addHandset(
      name,
      `--role=${options.role ?? "crew"}`,
      `--tag=${options.tag ?? ""}`,
    );
    const link = `${this.cluster.getUrl(options.server)}/#code=${encodeURIComponent(code)}`;
    const user = await this.openPage(link, options.role ? DESKTOP : PHONE, options.lacksWebRtc);
    await user.waitUntilReady();
    return user;
  }

  async signInPair(
    group: string,
    first: string,
    second: string,
    options = { lacksWebRtc: false },
  ): Promise<[User, User]> {
    await this.cluster.runCommand("group", "create", group, first, second);
    return Promise.all([this.signIn(first, options), this.signIn(second, options)]);
  }

  /** Returns whether listener has played all of the latest stored burst of group. A stall of the host prevents that. */
  async hasPlayedWhole(listener: User, group: string): Promise<boolean> {
    type Listing = { recordings: { token: number; frame_count: number }[] };
    const { recordings } = await this.cluster.runCommand<Listing>("recording", "list", "--group", group);
    const [latest] = recordings;
    if (!latest) throw new Error(`${group} has no recording`);
    return (await listener.countPlayedFrames(group, latest.token)) === latest.frame_count;
  }

  /** Ends with a stored burst in group that listener has heard, by a replay if its speaker has lost a frame. */
  async talkAndHear(talker: User, listener: User, group: string, frameCount: number): Promise<void> {
    await talker.talkAndStore(frameCount);
    if (await this.hasPlayedWhole(listener, group)) return;
    await listener.clickButton("Play oldest");
    await listener.page.locator(".notice", { hasText: "You missed" }).waitFor({ state: "detached" });
  }

  private async loadPage(context: BrowserContext, url: string): Promise<User> {
    const page = await context.newPage();
    page.on("pageerror", (error) => this.pageErrors.push(error));
    page.on("dialog", (dialog) => {
      this.pageErrors.push(new Error(`a native dialog blocked the page: ${dialog.message()}`));
      void dialog.accept();
    });
    await page.goto(url);
    return new User(page);
  }
}

/** Checks on screens of each shape that Talk and Emergency are wholly visible, and that a gloved finger can hit every button. */
export async function checkControls(page: Page, name: string): Promise<void> {
  const originalSize = page.viewportSize() ?? DESKTOP.viewport;
  for (const [width, height] of [
    [844, 340],
    [568, 320],
    [375, 553],
    [1024, 768],
  ] as const) {
    await page.setViewportSize({ width, height });
    await expect
      .poll(() => page.evaluate(listUnusableControls), { message: `at ${width}x${height}` })
      .toEqual([]);
    await checkLayout(page, `${name}-${width}x${height}`);
  }
  await page.setViewportSize(originalSize);
}

/** Runs in the page. */
function listUnusableControls(): string[] {
  const isSmall = (button: Element) => {
    const { width, height } = (
      button.matches(".card-select") ? (button.parentElement ?? button) : button
    ).getBoundingClientRect();
    return Math.min(width, height) < 48;
  };
  const isHidden = (button: Element) => {
    const { left, right, top, bottom } = button.getBoundingClientRect();
    return [top + 2, bottom - 2].some((y) =>
      [left + 24, right - 24].some((x) => !button.contains(document.elementFromPoint(x, y))),
    );
  };
  return [
    ...[...document.querySelectorAll("button")].filter(isSmall),
    ...[...document.querySelectorAll(".talk-button, .emergency-button")].filter(isHidden),
  ].map((button) => button.outerHTML.slice(0, 100));
}

/** Saves a screenshot if SCREENSHOT_DIRECTORY is set, and checks that the page fits the width of the viewport. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: path.join(directory, `${name}.png`), animations: "disabled" });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(page.viewportSize()?.width);
}
