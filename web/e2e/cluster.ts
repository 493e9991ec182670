import { execFile, spawn, type ChildProcess } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { promisify } from "node:util";
import { expect, vi } from "vitest";
import { reservePort, type Reservation } from "./ports";

const runProgram = promisify(execFile);
/** One way, between the servers of different sites. */
const SITE_DELAY = "15ms";
const READY_TIMEOUT_MS = 60_000;

export interface ClusterOptions {
  usesTls?: boolean;
  rangeCount?: number;
  /** True by default, as for `init`. Without them, a page whose server is alone shows that its own groups have no majority. */
  hasFallbackGroups?: boolean;
}

export interface GroupStatus {
  token: number;
  controller: string;
  holder: { handset: string } | null;
  range: { voters: string[] };
}

/** Server processes on loopback, administered with the ringtalk command as an operator would. */
export class Cluster {
  readonly directory = fs.mkdtempSync(path.join(os.tmpdir(), "ringtalk-browser-"));
  binary = process.env.RINGTALK_BINARY ?? "";
  /** The CA of the servers' HTTPS certificates, or undefined if they serve plain HTTP. */
  tlsAuthorityPath: string | undefined;
  private readonly urls = new Map<string, string>();
  private readonly processes = new Map<string, ChildProcess>();
  private reservations: Reservation[] = [];

  async start(serverCount: number, options: ClusterOptions): Promise<void> {
    const { usesTls = false, rangeCount = 32, hasFallbackGroups = true } = options;
    if (usesTls) this.tlsAuthorityPath = path.join(this.directory, "overlay", "tls-ca.pem");
    this.reservations = await Promise.all(Array.from({ length: serverCount }, reservePort));
    const specs = this.reservations.map(({ port }, index) => {
      const site = ["north", "south", "west"][index % 3] ?? "";
      const name = `${site}-${Math.floor(index / 3) + 1}`;
      this.urls.set(name, `${usesTls ? "https" : "http"}://127.0.0.1:${port}`);
      return `${name},${site},127.0.0.1:${port},${this.getUrl(name)}`;
    });
    await runProgram(
      this.binary,
      [
        "init",
        `--ranges=${rangeCount}`,
        "--hold-down=1h",
        `--fault-injection=${SITE_DELAY}`,
        `--no-fallback-groups=${!hasFallbackGroups}`,
        ...specs,
      ],
      {
        cwd: this.directory,
      },
    );
    await this.startServers(...this.urls.keys());
  }

  /** Runs `ringtalk bench`, and administers its servers. It resolves once the workload's handsets have connected. */
  async startBenchmark(workload: object, reportPath: string): Promise<ChildProcess> {
    const workloadPath = `${this.directory}.json`;
    fs.writeFileSync(workloadPath, JSON.stringify(workload));
    const benchmark = spawn(this.binary, [
      "bench",
      "--workload",
      workloadPath,
      `--report=${reportPath}`,
      "--work-directory",
      this.directory,
    ]);
    let progress = "";
    for (const output of [benchmark.stdout, benchmark.stderr])
      output.on("data", (text) => (progress += String(text)));
    await vi.waitUntil(() => progress.includes("measuring idle cost"), { timeout: READY_TIMEOUT_MS });
    fs.rmSync(workloadPath);
    const overlayDirectory = path.join(this.directory, "overlay");
    const config = fs.readFileSync(path.join(overlayDirectory, "servers", "server-1", "server.yaml"), "utf8");
    this.tlsAuthorityPath = path.join(overlayDirectory, "tls-ca.pem");
    this.urls.set("server-1", /https:\S+/.exec(config)?.[0] ?? "");
    this.processes.set("server-1", benchmark);
    return benchmark;
  }

  private getLogPath(name: string): string {
    return path.join(this.directory, `${name}.log`);
  }

  spawnServers(names: string[]): void {
    for (const name of names) {
      const log = fs.openSync(this.getLogPath(name), "a");
      const cwd = path.join(this.directory, "overlay", "servers", name);
      this.processes.set(
        name,
        spawn(this.binary, ["server", "--exit-on-stdin-close"], { cwd, stdio: ["pipe", log, log] }),
      );
      fs.closeSync(log);
    }
  }

  /** Starts the named servers, and waits until all running servers are ready. */
  async startServers(...names: string[]): Promise<void> {
    this.spawnServers(names);
    for (const name of this.listServers()) {
      const checkReadiness = () =>
        runProgram("curl", ["--fail-with-body", "--silent", `${this.getUrl(name)}/readyz`], {
          env: { ...process.env, CURL_CA_BUNDLE: this.tlsAuthorityPath },
        });
      await vi
        .waitFor(checkReadiness, { timeout: READY_TIMEOUT_MS, interval: 200 })
        .catch((cause: unknown) => {
          const logs = this.listServers().map((server) => fs.readFileSync(this.getLogPath(server), "utf8"));
          throw new Error(`${name} is not ready. The servers' logs:\n${logs.join("\n")}`, { cause });
        });
    }
  }

  listServers(): string[] {
    return [...this.processes.keys()];
  }

  getUrl(name = this.listServers()[0]): string {
    return this.urls.get(name ?? "") ?? "";
  }

  signalServer(name: string, signal: NodeJS.Signals): void {
    this.processes.get(name)?.kill(signal);
  }

  async stopServer(name: string, signal: "SIGKILL" | "SIGTERM"): Promise<void> {
    const server = this.processes.get(name);
    this.processes.delete(name);
    if (server?.kill(signal)) await once(server, "exit");
  }

  /** Cuts a server off from all others, or ends that. Pages still reach it. */
  setIsolation(name: string, isIsolated: boolean): Promise<void> {
    return this.callApi("PUT", "/v1/isolation", { is_isolated: isIsolated }, name);
  }

  /** Sends a request to the admin API of server as the operator. */
  async callApi(method: string, apiPath: string, body: unknown, server?: string): Promise<void> {
    const headers = { Authorization: `Bearer ${(await this.runAsOperator("token")).trim()}` };
    const response = await fetch(this.getUrl(server) + apiPath, {
      method,
      headers,
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(await response.text());
  }

  /** Waits until the running servers have expectedCount links that use datagrams. */
  async waitForDatagramLinks(expectedCount: number): Promise<void> {
    await expect.poll(() => this.sumMetric("page_datagram_links")).toBe(expectedCount);
  }

  /** Returns the sum of a metric without labels over the running servers. */
  async sumMetric(metric: string): Promise<number> {
    const headers = { Authorization: `Bearer ${(await this.runAsOperator("token")).trim()}` };
    const readCount = async (name: string) => {
      const metrics = await (await fetch(`${this.getUrl(name)}/metrics`, { headers })).text();
      return Number(new RegExp(`^ringtalk_${metric} (\\d+)$`, "m").exec(metrics)?.[1]);
    };
    return (await Promise.all(this.listServers().map(readCount))).reduce((a, b) => a + b);
  }

  /** Runs a ringtalk command as the operator, and returns its JSON output. */
  async runCommand<Output>(...commandLine: string[]): Promise<Output> {
    return JSON.parse(await this.runAsOperator(...commandLine, "--json")) as Output;
  }

  private async runAsOperator(...commandLine: string[]): Promise<string> {
    const env = {
      RINGTALK_URL: this.listServers()
        .map((name) => this.getUrl(name))
        .join(),
      RINGTALK_TLS_CA: this.tlsAuthorityPath,
      RINGTALK_CREDENTIALS: path.join(this.directory, "overlay", "operator.credentials"),
    };
    return (await runProgram(this.binary, commandLine, { env, maxBuffer: Infinity })).stdout;
  }

  /** Returns the enrollment code of a new handset. */
  async addHandset(name: string, ...flags: string[]): Promise<string> {
    return (await this.runCommand<{ enrollment_code: string }>("handset", "add", name, ...flags))
      .enrollment_code;
  }

  showGroup(group: string): Promise<GroupStatus> {
    return this.runCommand("group", "show", group);
  }

  /** Returns the servers that store the record of handset, by way of a new group in the same range. */
  async listHandsetVoters(handset: string): Promise<string[]> {
    // Names with the same first 12 bits are in the same range, for any power of two up to 4,096 ranges.
    const hashName = (kind: string, name: string) =>
      createHash("sha256").update(`${kind}\0${name}`).digest("hex").slice(0, 3);
    let index = 0;
    while (hashName("group", `Probe ${index}`) !== hashName("handset", handset)) index++;
    await this.runCommand("group", "create", `Probe ${index}`);
    return (await this.showGroup(`Probe ${index}`)).range.voters;
  }

  async close(): Promise<void> {
    await Promise.all(this.listServers().map((name) => this.stopServer(name, "SIGKILL")));
    for (const { lock } of this.reservations) lock.close();
    fs.rmSync(this.directory, { recursive: true });
  }
}
