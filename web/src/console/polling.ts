import { useEffect, useState } from "preact/hooks";

/** A result is no longer shown when the next call has been unanswered for this long. */
const STALE_TIMEOUT_MS = 4000;
const RETRY_INTERVAL_MS = 500;

/**
 * Calls poll now, and again intervalMs after each result. Returns the latest one, or undefined while the state
 * is unknown. The first poll function is used throughout.
 */
export function usePolling<Value>(poll: () => Promise<Value>, intervalMs: number): Value | undefined {
  const [value, setValue] = useState<Value>();
  useEffect(() => {
    let timer: number | undefined;
    let isStopped = false;
    const pollOnce = async () => {
      timer = window.setTimeout(() => setValue(undefined), STALE_TIMEOUT_MS);
      const result = await poll().catch(() => undefined);
      if (isStopped) return;
      clearTimeout(timer);
      setValue(result);
      timer = window.setTimeout(() => void pollOnce(), result ? intervalMs : RETRY_INTERVAL_MS);
    };
    void pollOnce();
    return () => {
      isStopped = true;
      clearTimeout(timer);
    };
  }, [intervalMs]);
  return value;
}
