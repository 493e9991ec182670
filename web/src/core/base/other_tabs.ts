/** Detects the other running tabs of one handset. Each holds a shared lock. */
export class OtherTabs {
  /** True until the first query has shown otherwise. */
  mayExist = true;
  private readonly lockName: string;

  constructor(handset: string, signal: AbortSignal) {
    this.lockName = `ringtalk.tab.${handset}`;
    const aborted = new Promise((resolve) => signal.addEventListener("abort", resolve));
    navigator.locks
      .request(this.lockName, { mode: "shared" }, () => aborted)
      .catch((error: unknown) => console.warn("Requesting the tab's lock failed:", error));
  }

  /** Updates mayExist, and calls onChange if it has changed. */
  async queryLocks(onChange: () => void): Promise<void> {
    const snapshot = await navigator.locks.query().catch(() => undefined);
    const mayExist = snapshot?.held?.filter(({ name }) => name === this.lockName).length !== 1;
    if (mayExist === this.mayExist) return;
    this.mayExist = mayExist;
    onChange();
  }
}
