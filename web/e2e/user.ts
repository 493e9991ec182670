import type { Page } from "playwright-core";
import { expect } from "vitest";
import type { Probe } from "./probe";

/** Longer than the frame lifetime, in 10 ms windows. */
const END_OF_BURST_WINDOWS = 50;

/** One signed-in page. */
export class User {
  constructor(readonly page: Page) {}

  readProbe(): Promise<Probe> {
    return this.page.evaluate(() => window.probe);
  }

  async resetProbe(): Promise<void> {
    await this.page.evaluate(() => window.resetProbe());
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
