import { setMirroredItem } from "./storage_mirror";

/** Returns the JSON value that storage has under key, or undefined if it is absent or malformed. */
export function readStoredValue(storage: Storage, key: string): unknown {
  try {
    return JSON.parse(storage.getItem(key) ?? "");
  } catch {
    return undefined;
  }
}

/**
 * A value in localStorage survives a crash of the browser. A full storage must not stop a call or an alarm, so the
 * value is then kept in memory only, and this returns false.
 */
export function writeStoredValue(storage: Storage, key: string, value: unknown): boolean {
  try {
    if (storage === localStorage) setMirroredItem(key, JSON.stringify(value));
    else storage.setItem(key, JSON.stringify(value));
    return true;
  } catch (error) {
    console.warn(`Storing ${key} failed:`, error);
    return false;
  }
}

/** Calls onChange when another tab changes key in localStorage, until signal aborts. */
export function watchStoredValue(key: string, onChange: () => void, signal: AbortSignal): void {
  const handleEvent = (event: StorageEvent) => {
    if (event.key === key || event.key === null) onChange();
  };
  addEventListener("storage", handleEvent, { signal });
}

/** Asks the browser not to evict the key, the alarms and unstored speech. Resolves to whether it agreed. */
export async function requestPersistentStorage(): Promise<boolean> {
  return "storage" in navigator && (await navigator.storage.persist().catch(() => false));
}
