// Times a conversation of two Chromium pages on the links of the benchmark's conversation workload.
// It needs root, and a network namespace that has only the loopback interface.
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { buildImpairedChromium, launchChromium } from "./browsers";
import { Cluster } from "./cluster";
import { installProbe } from "./probe";
import { synthesizeSpeech, trimSilence, WINDOW_MS } from "./speech";
import { User } from "./user";

const NETWORK = {
  handset_delay_ms: 28,
  handset_jitter_ms: 14,
  handset_loss_percent: 0.4,
  handset_loss_burst: 2,
};
const ROUND_COUNT = 15;
const BURST_MS = 1600;

declare global {
  interface Window {
    /** The Date.now() of the latest event of each type, and of each report of played frames with their running count. */
    times: { keydown: number; keyup: number; reports: [time: number, playedCount: number][] };
  }
}

/** Runs in the page. */
function installTimes(): void {
  window.times = { keydown: 0, keyup: 0, reports: [] };
  for (const type of ["keydown", "keyup"] as const)
    addEventListener(type, () => (window.times[type] = Date.now()), true);
  window.AudioWorkletNode = class extends AudioWorkletNode {
    constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
      super(context, name, options);
      this.port.addEventListener("message", ({ data }) => {
        const { reports } = window.times;
        if (Array.isArray(data)) reports.push([Date.now(), (reports.at(-1)?.[1] ?? 0) + data.length]);
      });
    }
  };
}

function readState({ page }: User) {
  return page.evaluate(() => ({ ...window.probe, ...window.times }));
}

/** first presses on a free floor, and second queues behind it. Returns the samples of each figure, in milliseconds. */
async function runRound(first: User, second: User) {
  for (const { page } of [first, second])
    await page.evaluate(() => (window.resetProbe(), (window.times.reports = [])));
  await first.page.keyboard.down("Space");
  await sleep(BURST_MS / 2);
  await second.page.keyboard.down("Space");
  await sleep(BURST_MS / 2);
  await first.releaseTalkKey();
  await sleep(BURST_MS);
  await second.releaseTalkKey();
  await first.waitForSilence();
  const [talker, listener] = [await readState(first), await readState(second)];
  const pauses = [talker, listener].flatMap(({ outputLevels }) =>
    [...trimSilence(outputLevels).map(Math.sign).join("").matchAll(/0+/g)].map(
      ([run]) => run.length * WINDOW_MS,
    ),
  );
  return {
    pressToCapture: [Number(talker.firstCaptureAt) - talker.keydown],
    pressToEar: [Number(listener.firstOutputAt) - talker.keydown],
    // At a report, the next frame has played for half of its duration on average.
    captureToPlayout: listener.reports.flatMap(([time, count]) =>
      talker.captureTimes.slice(count, count + 1).map((capturedAt) => time - capturedAt - 10),
    ),
    releaseToCapture: [Number(listener.firstCaptureAt) - talker.keyup],
    pauses,
  };
}

test("the waits of a conversation", { timeout: 300_000 }, async () => {
  const cluster = new Cluster();
  onTestFinished(() => cluster.close());
  await cluster.start(3, {});
  const speechPath = path.join(cluster.directory, "speech.wav");
  synthesizeSpeech(speechPath);
  const browser = await launchChromium(
    cluster,
    speechPath,
    buildImpairedChromium(cluster.directory, NETWORK),
  );
  onTestFinished(() => browser.close());
  await cluster.runCommand("group", "create", "North", "Truck 0", "Truck 1");
  const signIn = async (index: number) => {
    const user = new User(await browser.newPage());
    for (const script of [installProbe, installTimes]) await user.page.addInitScript(script);
    const code = encodeURIComponent(await cluster.addHandset(`Truck ${index}`));
    await user.page.goto(`${cluster.getUrl(cluster.listServers()[index])}/#code=${code}`);
    await user.waitUntilReady();
    return user;
  };
  const users = [await signIn(0), await signIn(1)] as const;
  await cluster.waitForDatagramLinks(4);
  const samples: Record<string, number[]> = {};
  for (let round = 0; round < ROUND_COUNT; round++) {
    const result = await (round % 2 === 0 ? runRound(users[0], users[1]) : runRound(users[1], users[0]));
    for (const [name, values] of Object.entries(result)) (samples[name] ??= []).push(...values);
  }
  for (const [name, values] of Object.entries(samples)) {
    expect(values.filter(Number.isNaN), name).toEqual([]);
    values.sort((a, b) => a - b);
    console.info(name, { count: values.length, median: values[values.length >> 1], max: values.at(-1) });
  }
});
