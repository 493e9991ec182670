import os from "node:os";
import { defineConfig } from "vitest/config";
import { BaseSequencer, type TestSpecification } from "vitest/node";

/** Each file runs a cluster and a browser in real time. */
const CORES_PER_FILE = 3;
const MAX_WORKERS = 8;
/** These compare played audio with its source. A page that lacks processor time loses audio, so they run before the others. */
const AUDIO_FILES = [
  "datagrams",
  "devices",
  "failover",
  "handset",
  "hidden_tab",
  "known_issues",
  "mumble",
  "recordings",
];
const MAX_AUDIO_WORKERS = 4;
/** These take 70 to 120 s each, mostly in waits for the product's timeouts. */
const LONG_FILES =
  /\/(slow_links|catch_up|reconnection|recordings|console|failover|interruptions|group_limit)\.test/;

class LongFilesFirst extends BaseSequencer {
  override async sort(files: TestSpecification[]): Promise<TestSpecification[]> {
    const getRank = ({ moduleId }: TestSpecification) => (LONG_FILES.test(moduleId) ? 0 : 1);
    return (await super.sort(files)).sort((a, b) => getRank(a) - getRank(b));
  }
}

export default defineConfig(({ mode }) => {
  const audioPatterns = AUDIO_FILES.map((name) => `${name}.${mode}.ts`);
  const defineGroup = (groupOrder: number, maxWorkers: number, include: string[], exclude: string[]) => ({
    test: {
      name: groupOrder === 0 ? "audio" : "other",
      dir: "e2e",
      include,
      exclude,
      maxWorkers: Math.min(maxWorkers, Math.ceil(os.availableParallelism() / CORES_PER_FILE)),
      sequence: { groupOrder },
      testTimeout: 120_000,
      hookTimeout: 600_000,
      expect: { poll: { timeout: 20_000, interval: 100 } },
    },
  });
  return {
    test: {
      globalSetup: "e2e/build_binary.ts",
      sequence: { sequencer: LongFilesFirst },
      reporters: "verbose",
      projects: [
        defineGroup(0, MAX_AUDIO_WORKERS, audioPatterns, []),
        defineGroup(1, MAX_WORKERS, [`*.${mode}.ts`], audioPatterns),
      ],
    },
  };
});
