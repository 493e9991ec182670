import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** An answer that follows from a handset's joins is given 15 s after the burst. */
const REPORT_POLLING = { timeout: 40_000, interval: 500 };

async function waitForAnswer(group: string, token: number, handset: string, expected: RegExp): Promise<void> {
  const fetchAnswer = async () =>
    JSON.stringify(await cluster.runCommand("recording", "heard", group, String(token), handset));
  await expect.poll(fetchAnswer, REPORT_POLLING).toMatch(expected);
}

test("heard says why a muted, frozen, closed or crashed page, or a member without a device, played nothing", async () => {
  await cluster.runCommand(
    "group",
    "create",
    "North",
    "Talker",
    "Muted",
    "Frozen",
    "Closed",
    "Crashed",
    "Spare",
  );
  await cluster.addHandset("Spare");
  const [talker, muted, frozen, closed, crashed] = await Promise.all([
    fixture.signIn("Talker"),
    fixture.signIn("Muted"),
    fixture.signIn("Frozen"),
    fixture.signIn("Closed"),
    fixture.signIn("Crashed"),
  ]);
  await talker.talkAndStore(25);
  await Promise.all([closed.waitForSilence(), crashed.waitForSilence()]);
  await frozen.setFrozen(true);
  await muted.page.evaluate(() => window.audioContext?.suspend());
  await closed.page.close({ runBeforeUnload: true });
  const debuggerSession = await crashed.page.context().newCDPSession(crashed.page);
  const crash = crashed.page.waitForEvent("crash");
  debuggerSession.send("Page.crash").catch(() => undefined); // A crashed page does not reply.
  await crash;
  const showGroup = async () => JSON.stringify(await cluster.runCommand("group", "show", "North"));
  await expect.poll(showGroup, REPORT_POLLING).toMatch(/"(state|presence)":"suspended"/);

  await talker.talkAndStore(25);
  await waitForAnswer("North", 2, "Spare", /"outcome":"offline".*had not enrolled/);
  await waitForAnswer("North", 2, "Muted", /"outcome":"sound_off"/);
  await waitForAnswer("North", 2, "Frozen", /"outcome":"suspended"/);
  await waitForAnswer("North", 2, "Closed", /"outcome":"offline".*had disconnected/);
  await waitForAnswer("North", 2, "Crashed", /"outcome":"offline".*not running/);
  // Five pages on a loaded machine can lose a frame.
  await waitForAnswer("North", 1, "Closed", /"outcome":"(live|frames_lost)".*"played_frame_count":[1-9]/);
});
