// Compares the benchmark's emulated pages with real ones that listen to the same group.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./browsers";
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
  handsets: 60,
  page_fraction: 1,
  groups: { count: 1, min_size: 60 },
  talk: { requests_per_s: 0.4, burst_ms_median: 2500, cancel_after_ms: 3000 },
  faults: [{ at_s: 45, action: "pause", target: "follower", duration_s: 4 }],
};

declare global {
  interface Window {
    playedCounts: Record<string, number>;
  }
}

/** Runs in the page. It turns the benchmark's payloads into Opus packets, and counts the played frames by token. */
function installCounter(): void {
  const HEADER_SIZE = 21;
  const OPUS_SILENCE = [0xf8, 0xff, 0xfe];
  window.playedCounts = {};
  window.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      super(url);
      this.addEventListener("message", ({ data }: MessageEvent<unknown>) => {
        const message = data instanceof ArrayBuffer ? new Uint8Array(data) : undefined;
        message?.set(OPUS_SILENCE, HEADER_SIZE + (message[HEADER_SIZE - 1] ?? 0));
      });
    }
  };
  window.AudioWorkletNode = class extends AudioWorkletNode {
    constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
      super(context, name, options);
      if (name !== "playout") return;
      this.port.addEventListener("message", ({ data }: MessageEvent<{ token: bigint }[]>) => {
        for (const { token } of data)
          window.playedCounts[String(token)] = (window.playedCounts[String(token)] ?? 0) + 1;
      });
    }
  };
}

const COUNTERS = ["bytes_received", "data_segs_in", "data_segs_out"];

/** Returns the kernel's COUNTERS of each TCP socket that a program has to one of ports, by local address. */
function readSocketCounters(programPattern: string, ports: string[]): Map<string, number[]> {
  const filter = ports.map((port) => `dport = :${port}`).join(" or ");
  const lines = execFileSync("ss", ["-tinpHO", filter], { encoding: "utf8" }).split("\n");
  return new Map(
    lines
      .filter((line) => line.includes(programPattern))
      .map((line) => [
        line.split(/\s+/)[3] ?? "",
        COUNTERS.map((name) => Number(new RegExp(`${name}:(\\d+)`).exec(line)?.[1] ?? 0)),
      ]),
  );
}

/** Returns the median increase of each counter on the primary sockets, and then on the standby ones. */
function summarizeTraffic(
  before: Map<string, number[]>,
  after: Map<string, number[]>,
  pageCount: number,
): number[] {
  const sockets = [...after]
    .map(([address, counts]) => counts.map((count, index) => count - (before.get(address)?.[index] ?? 0)))
    .sort(([a = 0], [b = 0]) => b - a);
  return [sockets.slice(0, pageCount), sockets.slice(pageCount, 2 * pageCount)].flatMap((role) =>
    COUNTERS.map(
      (_, index) => role.map((counts) => counts[index] ?? 0).sort((a, b) => a - b)[pageCount / 2] ?? 0,
    ),
  );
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

test("an emulated page has the traffic of a real one", { timeout: 180_000 }, async () => {
  const cluster = new Cluster();
  onTestFinished(() => cluster.close());
  const benchmark = await cluster.startBenchmark(WORKLOAD);
  const [loadStarted, exited] = [setTimeout((WORKLOAD.idle_s + 1) * 1000), once(benchmark, "exit")];
  const browser = await launchChromium(cluster, "");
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
  const measureTraffic = async (programPattern: string, pageCount: number) => {
    const before = readSocketCounters(programPattern, ports);
    await setTimeout(40_000);
    return summarizeTraffic(before, readSocketCounters(programPattern, ports), pageCount);
  };
  const [real, emulated] = await Promise.all([
    measureTraffic("chrom", REAL_PAGE_COUNT),
    measureTraffic(`pid=${benchmark.pid},`, WORKLOAD.handsets),
  ]);
  await exited;

  const { frameCounts, playedCounts } = readHistory(path.join(cluster.directory, "history.jsonl"));
  const bursts = Object.entries(frameCounts);
  const describeMisses = (pages: Record<string, number>[]) => {
    const missed = pages.flatMap((counts) =>
      bursts.filter(([token, count]) => (counts[token] ?? 0) < 0.99 * count),
    );
    return `${missed.length} of ${pages.length * bursts.length}`;
  };
  const realCounts = await Promise.all(users.map(({ page }) => page.evaluate(() => window.playedCounts)));
  console.info({
    counters: ["primary", "standby"].flatMap((role) => COUNTERS.map((name) => `${role} ${name}`)),
    real,
    emulated,
    realMissedBursts: describeMisses(realCounts),
    emulatedMissedBursts: describeMisses(playedCounts),
  });
  expect(real[0]).toBeGreaterThan(0);
  // The phase of the pings can add one packet.
  for (const [index, count] of real.entries())
    expect(Math.abs(count - (emulated[index] ?? 0))).toBeLessThanOrEqual(1 + MAX_TRAFFIC_DIFFERENCE * count);
});
