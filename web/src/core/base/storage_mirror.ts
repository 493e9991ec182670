// Browsers write localStorage to disk up to a minute late, so each of its entries has a copy in the durable storage.
// Both have the entry's revision. A copy with the higher revision is one that a crash has removed from localStorage.
import { readDurableEntries, writeDurableEntries } from "./durable_storage";
import { checkObject, isNumber, isString } from "./shapes";

/** The entry's key follows both. The first is in the durable storage, and the second in localStorage. */
const COPY_KEY_PREFIX = "ringtalk.mirror.v1.";
const REVISION_KEY_PREFIX = "ringtalk.revision.v1.";
const isCopy = checkObject({ revision: isNumber, text: isString });

interface Copy {
  revision: number;
  text: string;
}

/** They wait for the transaction in progress, so that a slow disk does not build up a queue. */
const unwrittenCopies = new Map<string, Copy>();
let lastWrite: Promise<void> = Promise.resolve();

/** Is localStorage.setItem, including its exceptions, and starts the write of the copy. */
export function setMirroredItem(key: string, text: string): void {
  if (readRevision(key) > 0 && localStorage.getItem(key) === text) return;
  // The time orders the write of a tab whose cache of localStorage is outdated.
  const copy = { revision: Math.max(readRevision(key) + 1, Date.now()), text };
  if (unwrittenCopies.size === 0) lastWrite = lastWrite.then(writeCopies);
  unwrittenCopies.set(COPY_KEY_PREFIX + key, copy);
  applyCopy(key, copy);
}

/** Resolves when the earlier calls of setMirroredItem are synced to disk, or have failed. */
export function waitForMirror(): Promise<void> {
  return lastWrite;
}

/** Restores the entries that localStorage has lost. Call it before the first read. */
export async function restoreMirroredItems(): Promise<void> {
  for (const [copyKey, copy] of await readDurableEntries(COPY_KEY_PREFIX)) {
    const key = copyKey.slice(COPY_KEY_PREFIX.length);
    try {
      if (isCopy(copy) && (copy as Copy).revision > readRevision(key)) applyCopy(key, copy as Copy);
    } catch (error) {
      console.warn(`Restoring ${key} failed:`, error);
    }
  }
}

function readRevision(key: string): number {
  return Number(localStorage.getItem(REVISION_KEY_PREFIX + key)) || 0;
}

function applyCopy(key: string, { revision, text }: Copy): void {
  localStorage.setItem(key, text);
  localStorage.setItem(REVISION_KEY_PREFIX + key, String(revision));
}

async function writeCopies(): Promise<void> {
  const entries = [...unwrittenCopies];
  unwrittenCopies.clear();
  await writeDurableEntries(entries);
}
