import type { CDPSession, JSHandle, Page } from "playwright-core";
import { expect } from "vitest";
import type { Probe } from "./probe";

/** Longer than the frame lifetime, in 10 ms windows. */
const END_OF_BURST_WINDOWS = 50;

/** One signed-in page. */
export class User {
  private debugSession: CDPSession | undefined;

  constructor(readonly page: Page) {}

  readProbe(): Promise<Probe> {
    return this.page.evaluate(() => window.probe);
  }

  async resetProbe(): Promise<void> {
    await this.page.evaluate(() => window.resetProbe());
  }

  async setCoverage(hasCoverage: boolean): Promise<void> {
    await this.page.evaluate((value) => window.setCoverage(value), hasCoverage);
  }

  /** Stops the page's scripts, as a locked phone does. Its connections stay open. */
  async setFrozen(isFrozen: boolean): Promise<void> {
    this.debugSession ??= await this.page.context().newCDPSession(this.page);
    await this.debugSession.send(isFrozen ? "Debugger.enable" : "Debugger.disable");
    if (isFrozen) await this.debugSession.send("Debugger.pause");
  }

  async enterDeadZone(): Promise<void> {
    await this.waitForText(".display", "Floor is free");
    await this.setCoverage(false);
    await this.waitForText(".connection", "Offline");
  }

  async waitForText(selector: string, text: string): Promise<void> {
    await expect
      .poll(async () => (await this.page.locator(selector).allTextContents()).join())
      .toContain(text);
  }

  async clickButton(name: string): Promise<void> {
    await this.page.getByRole("button", { name, exact: true }).click();
  }

  /** Clicks the button name, and confirms its dialog. */
  async clickAndConfirm(name: string): Promise<void> {
    await this.clickButton(name);
    await this.page
      .getByRole("dialog")
      .getByRole("button", { name: /^Yes, / })
      .click();
  }

  /** Waits until the page has two gateways, and returns the name of the primary one. */
  async findPrimaryServer(): Promise<string> {
    return (await this.page.locator(".connection[data-standby]").getAttribute("data-primary")) ?? "";
  }

  async pressTalkKey(expectedText = "You are talking"): Promise<void> {
    await this.page.keyboard.down("Space");
    await this.waitForText(".display", expectedText);
  }

  async releaseTalkKey(): Promise<void> {
    await this.page.keyboard.up("Space");
  }

  /** The result gets the time of the next release of a key, however late the page handles that. */
  watchRelease(): Promise<JSHandle<{ wallTime: number }>> {
    return this.page.evaluateHandle(() => {
      const result = { wallTime: 0 };
      const recordTime = ({ timeStamp }: Event) => (result.wallTime = performance.timeOrigin + timeStamp);
      addEventListener("keyup", recordTime, { once: true });
      return result;
    });
  }

  async pressButton(name: string): Promise<void> {
    await this.page.getByRole("button", { name, exact: true }).hover();
    await this.page.mouse.down();
  }

  async holdButton(name: string): Promise<void> {
    await this.pressButton(name);
    await this.waitForText(".display", "You are talking");
  }

  async raiseAlarm(): Promise<void> {
    await this.pressButton("Emergency");
    await this.waitForText(".notice", "Alarm");
    await this.page.mouse.up();
  }

  /** Waits until the first element that matches selector is in the viewport, and neither clipped nor covered. */
  async waitUntilOnScreen(selector: string): Promise<void> {
    const isOnScreen = (element: Element) => {
      const { left, right, top, bottom } = element.getBoundingClientRect();
      return [top + 2, bottom - 2].every((y) =>
        element.contains(document.elementFromPoint((left + right) / 2, y)),
      );
    };
    const message = `${selector} at ${JSON.stringify(this.page.viewportSize())}`;
    await expect.poll(() => this.page.locator(selector).first().evaluate(isOnScreen), { message }).toBe(true);
  }

  async talkAndStore(frameCount: number): Promise<void> {
    await this.pressTalkKey();
    await this.keepTalking(frameCount);
    await this.releaseTalkKey();
    // A stall of the test host can delay some frames.
    await expect
      .poll(async () => (await this.page.locator(".display").allTextContents()).join())
      .toMatch(/Your burst( may not all have gone out live\. It)? is stored/);
  }

  /** Raises one alarm in each of groups at once, as a page does that returns from a dead zone. */
  async raiseStoredAlarms(handset: string, groups: string[]): Promise<void> {
    const press = {
      handset,
      sequence: 1,
      pressCount: 1,
      raisedAt: new Date().toISOString(),
      state: "not_sent",
    };
    const alarms = groups.map((group) => ({ ...press, group, id: crypto.randomUUID().replaceAll("-", "") }));
    const entry = [`ringtalk.alarms.v1.${handset}`, JSON.stringify(alarms)] as const;
    await this.page.goto(new URL("/healthz", this.page.url()).href); // The running page could overwrite the entry.
    await this.page.evaluate(([key, text]) => localStorage.setItem(key, text), entry);
    await this.page.goto(new URL("/", this.page.url()).href);
  }

  /** A transaction completes only after the page's earlier ones. */
  waitForDurableWrites(): Promise<void> {
    return this.page.evaluate(
      () =>
        new Promise<void>((resolve) => {
          const request = indexedDB.open("ringtalk.durable.v1");
          request.onsuccess = () => {
            request.result.transaction("values").objectStore("values").count().onsuccess = () => resolve();
          };
        }),
    );
  }

  async selectTab(name: string): Promise<void> {
    await this.page.getByRole("tab", { name }).last().click();
  }

  /** Waits until the page has its groups and two gateways, and can play sound. */
  async waitUntilReady(): Promise<void> {
    await this.page
      .locator(".display:not([data-state=unknown]), .display:has-text('not a member')")
      .waitFor();
    await this.findPrimaryServer();
    // The first interaction lifts the browser's autoplay restriction.
    await this.page.locator(".display").click();
    await this.page.locator(".sound-button").waitFor({ state: "detached" });
  }

  /** Waits until the microphone has captured frameCount more frames. */
  async keepTalking(frameCount: number): Promise<void> {
    const countFrames = () => this.page.evaluate(() => window.probe.encodedFrameCount);
    await expect.poll(countFrames).toBeGreaterThanOrEqual((await countFrames()) + frameCount);
  }

  /** Waits until a burst has been played to its end. */
  async waitForSilence(): Promise<Probe> {
    const hasEnded = (windowCount: number) =>
      window.probe.outputLevels.some(Boolean) && !window.probe.outputLevels.slice(-windowCount).some(Boolean);
    await expect.poll(() => this.page.evaluate(hasEnded, END_OF_BURST_WINDOWS)).toBe(true);
    return this.readProbe();
  }

  /** Waits until every frame that has been captured so far is played or has expired, and counts those of one burst. */
  async countPlayedFrames(group: string, token: number): Promise<number> {
    const countWindows = () => this.page.evaluate(() => window.probe.outputLevels.length);
    await expect.poll(countWindows).toBeGreaterThan((await countWindows()) + 2 * END_OF_BURST_WINDOWS);
    const { playedFrames } = await this.readProbe();
    return playedFrames.filter((frame) => frame.group === group && frame.token === String(token)).length;
  }

  /** Returns the groups of the next frameCount frames that the page plays. */
  async listAudibleGroups(frameCount = 25): Promise<string[]> {
    await this.resetProbe();
    await expect.poll(() => this.page.evaluate(() => window.probe.frames.length)).toBeGreaterThan(frameCount);
    return [...new Set((await this.readProbe()).frames.map((frame) => frame.group))].sort();
  }

  isMicrophoneOpen(): Promise<boolean> {
    return this.page.evaluate(() => window.microphoneTrack?.enabled ?? false);
  }
}
