// Compares the benchmark's emulated pages with real ones that listen to the same group, on links that lose packets.
// It needs root, and a network namespace that has only the loopback interface.
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { buildImpairedChromium, launchChromium } from "./browsers";
import { Cluster } from "./cluster";
import { User } from "./user";

const REAL_PAGE_COUNT = 4;
const MAX_TRAFFIC_DIFFERENCE = 0.1;
const WORKLOAD = {
  name: "emulation",
  idle_s: 15,
  duration_s: 60,
  servers: 3,
  sites: 3,
  handsets: 120,
  page_fraction: 1,
  groups: { count: 1, min_size: 120 },
  talk: { requests_per_s: 0.4, burst_ms_median: 2500, cancel_after_ms: 3000 },
  network: { handset_delay_ms: 33, handset_jitter_ms: 20, handset_loss_percent: 2, handset_loss_burst: 2 },
  faults: [{ at_s: 45, action: "pause", target: "follower", duration_s: 4 }],
};

declare global {
  interface Window {
    playedCounts: Record<string, number>;
  }
}

/** Runs in the page. It counts the played frames by token. */
function installCounter(): void {
  window.playedCounts = {};
  window.AudioWorkletNode = class extends AudioWorkletNode {
    constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
      super(context, name, options);
      if (name !== "playout") return;
      this.port.addEventListener("message", ({ data }: MessageEvent<{ token: bigint }[] | object>) => {
        for (const { token } of Array.isArray(data) ? (data as { token: bigint }[]) : [])
          window.playedCounts[String(token)] = (window.playedCounts[String(token)] ?? 0) + 1;
      });
    }
  };
}

/** Returns the packets that have crossed Chromium's link, in both directions. */
function countLinkPackets(): number {
  const counters =
    /lossylink:(.*)/.exec(fs.readFileSync("/proc/net/dev", "utf8"))?.[1]?.trim().split(/ +/) ?? [];
  return Number(counters[1]) + Number(counters[9]);
}

interface HistoryRecord {
  type: string;
  handset: string;
  request: string;
  token: number;
  frame_count?: number;
  first_seq?: number;
  last_seq?: number;
}

/** Returns the frame count of each burst, and the frames that each emulated page played of it, by token. */
function readHistory(historyPath: string) {
  const lines = fs.readFileSync(historyPath, "utf8").trim().split("\n");
  const records = lines.map((line) => JSON.parse(line) as HistoryRecord);
  const frameCounts: Record<string, number> = {};
  const playedCounts: Record<string, Record<string, number>> = {};
  for (const { type, handset, request, token, first_seq = 0, last_seq = 0 } of records) {
    if (type === "granted") {
      const end = records.find((record) => record.type === "floor_end" && record.request === request);
      // A talker does not miss its own burst.
      (playedCounts[request.split("/")[0] ?? ""] ??= {})[token] = frameCounts[token] = end?.frame_count ?? 0;
    } else if (type === "play") {
      const counts = (playedCounts[handset] ??= {});
      counts[token] = (counts[token] ?? 0) + last_seq - first_seq + 1;
    }
  }
  return { frameCounts, playedCounts: Object.values(playedCounts) };
}

test("an emulated page has the traffic of a real one", { timeout: 300_000 }, async () => {
  const toolDirectory = fs.mkdtempSync(path.join(os.tmpdir(), "ringtalk-lossylink-"));
  onTestFinished(() => fs.rmSync(toolDirectory, { recursive: true }));
  const chromiumPath = buildImpairedChromium(toolDirectory, WORKLOAD.network);
  const reportPath = path.join(toolDirectory, "report.json");
  const cluster = new Cluster();
  onTestFinished(() => cluster.close());
  const benchmark = await cluster.startBenchmark(WORKLOAD, reportPath);
  const [loadStarted, exited] = [setTimeout((WORKLOAD.idle_s + 1) * 1000), once(benchmark, "exit")];
  const browser = await launchChromium(cluster, "", chromiumPath);
  onTestFinished(() => browser.close());
  const signIn = async (_: unknown, index: number) => {
    const code = await cluster.addHandset(`real-${index}`);
    await cluster.runCommand("member", "add", "group-1", `real-${index}`);
    const user = new User(await browser.newPage());
    await user.page.addInitScript(installCounter);
    await user.page.goto(
      `https://127.0.0.1:${ports[index % ports.length]}/#code=${encodeURIComponent(code)}`,
    );
    await user.waitUntilReady();
    return user;
  };
  const status = JSON.stringify(await cluster.runCommand("status"));
  const ports = [...new Set([...status.matchAll(/127\.0\.0\.1:(\d+)/g)].map(([, port = ""]) => port))];
  const users = await Promise.all(Array.from({ length: REAL_PAGE_COUNT }, signIn));

  await loadStarted;
  const packetCountAtStart = countLinkPackets();
  await setTimeout(WORKLOAD.duration_s * 1000);
  const realPacketCount = countLinkPackets() - packetCountAtStart;
  const readCounts = () => Promise.all(users.map(({ page }) => page.evaluate(() => window.playedCounts)));
  const realFrameCount = (await readCounts())
    .flatMap((counts) => Object.values(counts))
    .reduce((a, b) => a + b);
  await exited;

  const { frameCounts, playedCounts } = readHistory(path.join(cluster.directory, "history.jsonl"));
  const bursts = Object.entries(frameCounts);
  const describeMisses = (pages: Record<string, number>[]) => {
    const missed = pages.flatMap((counts) =>
      bursts.filter(([token, count]) => (counts[token] ?? 0) < 0.99 * count),
    );
    return `${missed.length} of ${pages.length * bursts.length}`;
  };
  const report = JSON.parse(fs.readFileSync(reportPath, "utf8")) as {
    handset_packets_per_listener_frame: number;
  };
  const [realPackets, emulatedPackets] = [
    realPacketCount / realFrameCount,
    report.handset_packets_per_listener_frame,
  ];
  console.info({
    realPacketsPerFrame: realPackets,
    emulatedPacketsPerFrame: emulatedPackets,
    realMissedBursts: describeMisses(await readCounts()),
    emulatedMissedBursts: describeMisses(playedCounts),
  });
  expect(Math.abs(realPackets - emulatedPackets)).toBeLessThanOrEqual(MAX_TRAFFIC_DIFFERENCE * realPackets);
});
