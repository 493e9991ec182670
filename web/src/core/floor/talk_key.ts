import { readStoredValue, writeStoredValue } from "../base/storage";

/** The binding belongs to the device, not to an account. v1 is the format's version. */
const STORAGE_KEY = "ringtalk.talk-key.v1";

/** Returns the name of event's physical key, if the browser has one. The side keys of rugged phones may have only a number. */
export function identifyKey(event: KeyboardEvent): string {
  const name = [event.code, event.key].find((candidate) => candidate !== "" && candidate !== "Unidentified");
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- Nothing else distinguishes unidentified keys.
  return name ?? `Key ${event.keyCode}`;
}

/** Returns the key that acts as the talk button besides the space bar, if any. */
export function loadTalkKey(): string | undefined {
  const key = readStoredValue(localStorage, STORAGE_KEY);
  return typeof key === "string" ? key : undefined;
}

export function saveTalkKey(key: string | undefined): void {
  writeStoredValue(localStorage, STORAGE_KEY, key ?? null);
}
