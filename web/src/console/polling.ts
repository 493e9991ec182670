import { useEffect, useState } from "preact/hooks";
import type { AdminApi, GroupStatus } from "./admin_api";

const GROUP_POLL_INTERVAL_MS = 1000;

/** Calls poll now, and again intervalMs after each call has settled. Returns the function that stops it. */
function startPolling<Value>(
  poll: () => Promise<Value>,
  intervalMs: number,
  onResult: (value?: Value) => void,
) {
  let timer: number | undefined;
  let isStopped = false;
  const pollOnce = async () => {
    const value = await poll().catch(() => undefined);
    if (isStopped) return;
    onResult(value);
    timer = window.setTimeout(() => void pollOnce(), intervalMs);
  };
  void pollOnce();
  return () => {
    isStopped = true;
    clearTimeout(timer);
  };
}

/** Returns the latest result of poll, or undefined if it failed. The first poll function is used throughout. */
export function usePolling<Value>(poll: () => Promise<Value>, intervalMs: number): Value | undefined {
  const [value, setValue] = useState<Value>();
  useEffect(() => startPolling(poll, intervalMs, setValue), [intervalMs]);
  return value;
}

/** Polls each group separately, so that one without a majority does not delay the others. */
export function useGroupStatuses(api: AdminApi, groups: string[]): Map<string, GroupStatus> {
  const [statuses, setStatuses] = useState(new Map<string, GroupStatus>());
  useEffect(() => {
    const stopFunctions = groups.map((group) =>
      startPolling(
        () => api.fetchGroup(group),
        GROUP_POLL_INTERVAL_MS,
        (status) =>
          setStatuses((previous) => {
            const merged = mergeStatus(previous.get(group), status);
            return merged ? new Map(previous).set(group, merged) : previous;
          }),
      ),
    );
    return () => stopFunctions.forEach((stopPolling) => stopPolling());
  }, [api, groups.join()]);
  return new Map([...statuses].filter(([group]) => groups.includes(group)));
}

/** Keeps an emergency until the controller reports that it is acknowledged, but never shows a stale holder. */
function mergeStatus(previous?: GroupStatus, current?: GroupStatus): GroupStatus | undefined {
  if (!previous || current?.has_majority) return current;
  return { ...previous, has_majority: !current && previous.has_majority, holder: null, queue: null };
}
