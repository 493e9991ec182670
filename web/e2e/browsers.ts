import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { chromium, type Browser, type LaunchOptions } from "playwright-core";
import type { Cluster } from "./cluster";

export function findProgram(variable: string, name: string): string {
  return process.env[variable] ?? execFileSync("which", [name], { encoding: "utf8" }).trim();
}

/** speechPath is the sound of the microphone. */
export function launchChromium(
  cluster: Cluster,
  speechPath: string,
  executablePath?: string,
): Promise<Browser> {
  if (cluster.tlsAuthorityPath) trustAuthority(cluster.directory, cluster.tlsAuthorityPath);
  return chromium.launch({
    ...getChromiumOptions(cluster, speechPath),
    ...(executablePath && { executablePath }),
  });
}

export function getChromiumOptions(cluster: Cluster, speechPath: string): LaunchOptions {
  return {
    executablePath: findProgram("CHROMIUM_PATH", "chromium"),
    env: { ...process.env, HOME: cluster.directory },
    args: [
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-audio-capture=${speechPath}`,
      // Otherwise Chromium animates the tab's microphone icon at 60 Hz, without a GPU and at a raised priority.
      "--use-fake-ui-for-media-stream",
      // The test host may have no other network.
      "--allow-loopback-in-peer-connection",
      "--disable-gpu",
      "--disable-quic",
    ],
  };
}

/** Installs a CA for the Chromium whose home is homeDirectory, as an administrator would. */
function trustAuthority(homeDirectory: string, certificatePath: string): void {
  const database = path.join(homeDirectory, ".pki", "nssdb");
  fs.mkdirSync(database, { recursive: true });
  execFileSync("certutil", ["-d", `sql:${database}`, "-N", "--empty-password"]);
  execFileSync("certutil", [
    "-d",
    `sql:${database}`,
    "-A",
    "-t",
    "C,,",
    "-n",
    "ringtalk",
    "-i",
    certificatePath,
  ]);
}
