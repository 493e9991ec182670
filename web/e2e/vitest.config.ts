import os from "node:os";
import { defineConfig } from "vitest/config";
import { BaseSequencer, type TestSpecification } from "vitest/node";

/** Each file runs a cluster and a browser in real time. */
const CORES_PER_FILE = 3;
const MAX_WORKERS = 8;
/** These take 70 to 120 s each, mostly in waits for the product's timeouts. */
const LONG_FILES =
  /\/(slow_links|catch_up|reconnection|recordings|console|failover|interruptions|group_limit)\.test/;

class LongFilesFirst extends BaseSequencer {
  override async sort(files: TestSpecification[]): Promise<TestSpecification[]> {
    const getRank = ({ moduleId }: TestSpecification) => (LONG_FILES.test(moduleId) ? 0 : 1);
    return (await super.sort(files)).sort((a, b) => getRank(a) - getRank(b));
  }
}

export default defineConfig(({ mode }) => ({
  test: {
    dir: "e2e",
    include: [`*.${mode}.ts`],
    globalSetup: "e2e/build_binary.ts",
    maxWorkers: Math.min(MAX_WORKERS, Math.ceil(os.availableParallelism() / CORES_PER_FILE)),
    sequence: { sequencer: LongFilesFirst },
    reporters: "verbose",
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
}));
