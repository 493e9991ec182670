let hasUpdate = false;

/** Whether the service worker has cached a newer page than the running one. */
export function isUpdateInstalled(): boolean {
  return hasUpdate;
}

/** Without a service worker, as with an untrusted certificate, the page works but needs its own server to start. */
export function installServiceWorker(): void {
  if (!("serviceWorker" in navigator)) return;
  const { serviceWorker } = navigator;
  let wasInstalled = serviceWorker.controller !== null;
  serviceWorker.addEventListener("controllerchange", () => {
    hasUpdate = wasInstalled;
    wasInstalled = true;
  });
  serviceWorker
    .register("/service_worker.js")
    .catch((error: unknown) => console.warn("Installation failed:", error));
}
