import { Worker } from "node:worker_threads";
import { afterAll, beforeAll, beforeEach } from "vitest";

/** A page's jitter buffer bridges shorter stalls. */
const MIN_STALL_MS = 100;
const SLEEP_MS = 10;

/** It only sleeps, so neither the product nor the test's own thread can make it late. */
const WORKER_SOURCE = `
  const totals = require("node:worker_threads").workerData;
  const neverNotified = new Int32Array(new SharedArrayBuffer(4));
  for (let previous = performance.now(); ; ) {
    Atomics.wait(neverNotified, 0, 0, ${SLEEP_MS});
    const now = performance.now();
    const stallMs = now - previous - ${SLEEP_MS};
    if (stallMs >= ${MIN_STALL_MS}) [stallMs, 1].forEach((value, index) => Atomics.add(totals, index, value));
    previous = now;
  }`;

/** Measures the time for which the whole host has stopped. No page can capture or play audio in that time. */
export class HostStallMeter {
  /** Has stallMs and stallCount. */
  private readonly totals = new Int32Array(new SharedArrayBuffer(8));

  constructor() {
    let worker: Worker | undefined;
    beforeAll(() => void (worker = new Worker(WORKER_SOURCE, { eval: true, workerData: this.totals })));
    beforeEach(() => this.reset());
    afterAll(() => worker?.terminate());
  }

  /** The sum of the stalls since the start of the test, or since reset. It is zero on a quiet host. */
  get stallMs(): number {
    return Atomics.load(this.totals, 0);
  }

  get stallCount(): number {
    return Atomics.load(this.totals, 1);
  }

  reset(): void {
    this.totals.fill(0);
  }
}
