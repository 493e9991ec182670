const PROBE_TIMEOUT_MS = 5000;

/**
 * After failed WebSockets a browser delays further ones, Firefox by up to a minute.
 * A failed probe has no such effect. A probe that times out leaves its TCP handshake in the browser's pool, and
 * later probes wait for its backoff, whereas each WebSocket has a socket of its own.
 */
export function sendProbe(url: string): Promise<"answered" | "refused" | "timed_out"> {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  return fetch(url, { method: "HEAD", mode: "no-cors", cache: "no-store", signal }).then(
    () => "answered",
    () => (signal.aborted ? "timed_out" : "refused"),
  );
}
