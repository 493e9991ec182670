import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

/** An answer that follows from a handset's joins is given 15 s after the burst. */
const REPORT_POLLING = { timeout: 40_000, interval: 500 };
const MAX_BURST_COUNT = 10;

async function waitForAnswer(group: string, token: number, handset: string, expected: RegExp): Promise<void> {
  const fetchAnswer = async () =>
    JSON.stringify(await cluster.runCommand("recording", "heard", group, String(token), handset));
  await expect.poll(fetchAnswer, REPORT_POLLING).toMatch(expected);
}

/** Returns the token of a burst of which listener has sent a full count. On a loaded machine a page loses frames. */
async function talkUntilPlayedWhole(group: string, talker: User, listener: User): Promise<number> {
  const playedCounts = await listener.page.evaluateHandle(() => {
    const countsByToken: Record<string, number> = {};
    window.loseMessages((text) => {
      const message = JSON.parse(text) as { type: string; token: string; frameCount: number };
      if (message.type === "played") countsByToken[message.token] = message.frameCount;
      return false;
    });
    return countsByToken;
  });
  for (let token = 1; token <= MAX_BURST_COUNT; token++) {
    await talker.talkAndStore(25);
    const readPlayedCount = async () => (await playedCounts.jsonValue())[token];
    await expect.poll(readPlayedCount).toBeDefined();
    const { recordings } = await cluster.runCommand<{ recordings: { frame_count: number }[] }>(
      "recording",
      "list",
      `--group=${group}`,
    );
    if ((await readPlayedCount()) === recordings[0]?.frame_count) return token;
  }
  throw new Error(`listener played none of ${MAX_BURST_COUNT} bursts whole`);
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
    fixture.signIn("Closed", { lacksWebRtc: true }),
    fixture.signIn("Crashed"),
  ]);
  const playedToken = await talkUntilPlayedWhole("North", talker, closed);
  await crashed.waitForSilence();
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
  const missedToken = playedToken + 1;
  await waitForAnswer("North", missedToken, "Spare", /"outcome":"offline".*had not enrolled/);
  await waitForAnswer("North", missedToken, "Muted", /"outcome":"sound_off"/);
  await waitForAnswer("North", missedToken, "Frozen", /"outcome":"suspended"/);
  await waitForAnswer("North", missedToken, "Closed", /"outcome":"offline".*had disconnected/);
  await waitForAnswer("North", missedToken, "Crashed", /"outcome":"offline".*not running/);
  await waitForAnswer("North", playedToken, "Closed", /"outcome":"live"/);
});
