import os from "node:os";
import { defineConfig } from "vitest/config";

/** Each file runs a cluster and a browser in real time. */
const CORES_PER_FILE = 3;
/** With more, the longest file would set the suite's duration. */
const MAX_WORKERS = 10;

export default defineConfig(({ mode }) => ({
  test: {
    dir: "e2e",
    include: [mode === "timing" ? "*.timing.ts" : "*.test.ts"],
    globalSetup: "e2e/build_binary.ts",
    maxWorkers: Math.min(MAX_WORKERS, Math.ceil(os.availableParallelism() / CORES_PER_FILE)),
    reporters: "verbose",
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
}));
