import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    dir: "e2e",
    fileParallelism: false,
    reporters: "verbose",
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
});
