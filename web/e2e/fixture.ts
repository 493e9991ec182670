import { execFileSync } from "node:child_process";
import path from "node:path";
import { chromium, type Browser, type BrowserContextOptions, type Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect } from "vitest";
import { Cluster } from "./cluster";
import { installDownlinkStall, installProbe } from "./probe";
import { synthesizeSpeech } from "./speech";
import { User } from "./user";

export const PHONE = {
  viewport: { width: 390, height: 844 },
  deviceScaleFactor: 2,
  hasTouch: true,
  isMobile: true,
};
export const DESKTOP = { viewport: { width: 1440, height: 860 } };

/** A cluster and a Chromium whose microphone plays speech, shared by the tests of one file. */
export class Fixture {
  readonly cluster = new Cluster();
  /** The levels of the speech that enters every microphone. */
  speechLevels: number[] = [];
  private browser: Browser | undefined;
  private readonly pageErrors: Error[] = [];

  constructor(serverCount: number) {
    beforeAll(() => Promise.all([this.cluster.start(serverCount), this.launchBrowser()]));
    afterEach(async () => {
      await Promise.all(this.browser?.contexts().map((context) => context.close()) ?? []);
      expect(this.pageErrors.splice(0)).toEqual([]);
    });
    afterAll(async () => {
      await this.browser?.close();
      await this.cluster.close();
    });
  }

  async openPage(url: string, device: BrowserContextOptions = PHONE): Promise<User> {
    if (!this.browser) throw new Error("the browser has not been launched");
    const page = await this.browser.newPage({ ...device, permissions: ["microphone"] });
    page.on("pageerror", (error) => this.pageErrors.push(error));
    page.on("dialog", (dialog) => void dialog.accept());
    await page.addInitScript(installProbe);
    await page.addInitScript(installDownlinkStall);
    await page.goto(url);
    return new User(page);
  }

  /** Adds a handset that is already a member of a group, and opens its sign-in link. */
  async signIn(
    name: string,
    options: { server?: string; role?: "dispatcher"; tag?: string } = {},
  ): Promise<User> {
    const code = await this.cluster.addHandset(
      name,
      `--role=${options.role ?? "crew"}`,
      `--tag=${options.tag ?? ""}`,
    );
    const link = `${this.cluster.getUrl(options.server)}/#code=${encodeURIComponent(code)}`;
    const user = await this.openPage(link, options.role ? DESKTOP : PHONE);
    await user.page.locator(".display:not([data-state=unavailable])").waitFor();
    await user.findPrimaryServer();
    // The first interaction lifts the browser's autoplay restriction.
    await user.page.locator(".brand").click();
    await user.page.locator(".toast.sound").waitFor({ state: "detached" });
    return user;
  }

  private async launchBrowser(): Promise<void> {
    const speechPath = path.join(this.cluster.directory, "speech.wav");
    this.speechLevels = synthesizeSpeech(speechPath);
    this.browser = await chromium.launch({
      executablePath:
        process.env.CHROMIUM_PATH ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
      args: [
        "--use-fake-device-for-media-stream",
        `--use-file-for-fake-audio-capture=${speechPath}`,
        "--disable-gpu",
        "--disable-quic",
      ],
    });
  }
}

/** Saves a screenshot if SCREENSHOT_DIRECTORY is set, and checks that the page fits the width of the viewport. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: path.join(directory, `${name}.png`), animations: "disabled" });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(page.viewportSize()?.width);
}
