// Worker that drives the heartbeats. Browsers throttle the timers of a background tab, but not those of a worker.
const TICK_INTERVAL_MS = 20;

setInterval(() => postMessage(null), TICK_INTERVAL_MS);
