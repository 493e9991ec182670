import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { chromium, type Browser, type LaunchOptions } from "playwright-core";
import type { Cluster } from "./cluster";

const DISABLED_FEATURES = [
  // Each window, and so each context, would load these two pages, at 1.5 s of CPU time just as its test begins.
  "WebUIOmniboxPopup",
  "WebUIOmniboxAimPopup",
  // Chromium reads only the last list, so this one repeats Playwright's.
  "AimEnabled",
  "AvoidCorsURLLoaderRestartOnRedirect",
  "AvoidUnnecessaryBeforeUnloadCheckSync",
  "DestroyProfileOnBrowserClose",
  "HttpsFirstBalancedModeAutoEnable",
  "HttpsUpgrades",
  "LensOverlay",
  "MediaRouter",
  "NetworkTimeServiceQuerying",
  "OptimizationHints",
  "PaintHolding",
  "PreconnectToSearch",
  "SuppressFullscreenFromUnfocusedView",
  "ThirdPartyStoragePartitioning",
];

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
      `--disable-features=${DISABLED_FEATURES.join()}`,
      "--disable-gpu",
      "--disable-quic",
    ],
  };
}

type HandsetNetwork = Record<`handset_${"delay_ms" | "jitter_ms" | "loss_percent" | "loss_burst"}`, number>;

/** Returns a program that runs Chromium behind internal/testing/lossylink, with the impairments of a workload's network. */
export function buildImpairedChromium(directory: string, network: HandsetNetwork): string {
  const [programPath, scriptPath] = [path.join(directory, "lossylink"), path.join(directory, "chromium")];
  execFileSync("go", ["build", "-buildvcs=false", "-o", programPath, "../internal/testing/lossylink"]);
  const { handset_delay_ms, handset_jitter_ms, handset_loss_percent, handset_loss_burst } = network;
  const commandLine = [
    programPath,
    `-delay=${handset_delay_ms}ms -jitter=${handset_jitter_ms}ms`,
    `-loss-percent=${handset_loss_percent} -loss-burst=${handset_loss_burst}`,
    findProgram("CHROMIUM_PATH", "chromium"),
  ];
  fs.writeFileSync(scriptPath, `#!/bin/sh\nexec ${commandLine.join(" ")} "$@"\n`, { mode: 0o700 });
  return scriptPath;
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
