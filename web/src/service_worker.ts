// Serves the page from a cache, so that it starts while the server that it came from is down.

/** scripts/build.js defines both. A new version makes browsers install the worker, and the files, again. */
declare const BUNDLE_VERSION: string;
declare const BUNDLE_PATHS: string[];

// TypeScript's DOM library does not declare ServiceWorkerGlobalScope.
interface WorkerEvent {
  request: Request;
  notification: Notification;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}
declare const self: {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  skipWaiting(): Promise<void>;
  clients: { claim(): Promise<void>; matchAll(): Promise<{ focus(): Promise<unknown> }[]> };
};

const CACHE_NAME = `ringtalk-${BUNDLE_VERSION}`;

async function installBundle(): Promise<void> {
  await (await caches.open(CACHE_NAME)).addAll(BUNDLE_PATHS);
  await self.skipWaiting();
}

async function activateBundle(): Promise<void> {
  const otherNames = (await caches.keys()).filter(
    (name) => name.startsWith("ringtalk-") && name !== CACHE_NAME,
  );
  await Promise.all(otherNames.map((name) => caches.delete(name)));
  await self.clients.claim();
}

async function readBundle(request: Request): Promise<Response> {
  return (await caches.match(request, { cacheName: CACHE_NAME, ignoreSearch: true })) ?? fetch(request);
}

self.addEventListener("install", (event) => event.waitUntil(installBundle()));
self.addEventListener("activate", (event) => event.waitUntil(activateBundle()));
self.addEventListener("fetch", (event) => {
  if (BUNDLE_PATHS.includes(new URL(event.request.url).pathname))
    event.respondWith(readBundle(event.request));
});
self.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(self.clients.matchAll().then(([page]) => page?.focus()));
});

export {};
