const PROBE_TIMEOUT_MS = 5000;

/**
 * Resolves to whether url answers. After failed WebSockets a browser delays further ones, Firefox by up to a minute.
 * A failed probe has no such effect.
 */
export function isServerReachable(url: string): Promise<boolean> {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  return fetch(url, { method: "HEAD", mode: "no-cors", cache: "no-store", signal }).then(
    () => true,
    () => false,
  );
}
