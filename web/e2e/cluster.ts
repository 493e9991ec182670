import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { promisify } from "node:util";
import { expect, vi } from "vitest";

const runProgram = promisify(execFile);
/** One way, between the servers of different sites. */
const SITE_DELAY = "15ms";
const READY_TIMEOUT_MS = 60_000;

export interface GroupStatus {
  controller: string;
  holder: { handset: string } | null;
  range: { voters: string[] };
}

/** Server processes on loopback, administered with the ringtalk command as an operator would. */
export class Cluster {
  readonly directory = fs.mkdtempSync(path.join(os.tmpdir(), "ringtalk-browser-"));
  private readonly binary = process.env.RINGTALK_BINARY ?? path.join(this.directory, "ringtalk");
  private readonly urls = new Map<string, string>();
  private readonly processes = new Map<string, ChildProcess>();

  async start(serverCount: number): Promise<void> {
    if (!process.env.RINGTALK_BINARY) await runProgram("go", ["build", "-o", this.binary, "../cmd/ringtalk"]);
    const specs = (await findFreePorts(serverCount)).map((port, index) => {
      const site = ["north", "south", "west"][index % 3] ?? "";
      const name = `${site}-${Math.floor(index / 3) + 1}`;
      this.urls.set(name, `http://127.0.0.1:${port}`);
      return `${name},${site},127.0.0.1:${port}`;
    });
    await runProgram(
      this.binary,
      ["init", "--ranges=32", "--hold-down=1h", `--fault-injection=${SITE_DELAY}`, ...specs],
      {
        cwd: this.directory,
      },
    );
    await this.startServers(...this.urls.keys());
  }

  /** Starts the named servers, and waits until all running servers are ready. */
  async startServers(...names: string[]): Promise<void> {
    for (const name of names) {
      const log = fs.openSync(path.join(this.directory, `${name}.log`), "a");
      const cwd = path.join(this.directory, "overlay", "servers", name);
      this.processes.set(
        name,
        spawn(this.binary, ["server", "--exit-on-stdin-close"], { cwd, stdio: ["pipe", log, log] }),
      );
      fs.closeSync(log);
    }
    for (const name of this.listServers()) {
      const checkReadiness = async () =>
        expect((await fetch(`${this.getUrl(name)}/readyz`)).status).toBe(200);
      await vi.waitFor(checkReadiness, READY_TIMEOUT_MS);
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

  /** Runs a ringtalk command as the operator, and returns its JSON output. */
  async runCommand<Output>(...commandLine: string[]): Promise<Output> {
    const env = {
      RINGTALK_URL: this.listServers()
        .map((name) => this.getUrl(name))
        .join(),
      RINGTALK_CREDENTIALS: path.join(this.directory, "overlay", "operator.credentials"),
    };
    return JSON.parse((await runProgram(this.binary, [...commandLine, "--json"], { env })).stdout) as Output;
  }

  /** Returns the enrollment code of a new handset. */
  async addHandset(name: string, ...flags: string[]): Promise<string> {
    return (await this.runCommand<{ enrollment_code: string }>("handset", "add", name, ...flags))
      .enrollment_code;
  }

  showGroup(group: string): Promise<GroupStatus> {
    return this.runCommand("group", "show", group);
  }

  async close(): Promise<void> {
    await Promise.all(this.listServers().map((name) => this.stopServer(name, "SIGKILL")));
    fs.rmSync(this.directory, { recursive: true });
  }
}

async function findFreePorts(count: number): Promise<number[]> {
  const listeners = Array.from({ length: count }, () => net.createServer().listen(0, "127.0.0.1"));
  await Promise.all(listeners.map((listener) => once(listener, "listening")));
  const ports = listeners.map((listener) => (listener.address() as net.AddressInfo).port);
  await Promise.all(listeners.map((listener) => once(listener.close(), "close")));
  return ports;
}
