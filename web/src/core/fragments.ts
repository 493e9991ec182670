// A large message crosses the link in fragments, one at a time. As a whole it would delay pings, alarms and audio
// on a slow link until the connection counts as failed.

/** In characters of the message's JSON text. */
export const INITIAL_FRAGMENT_SIZE = 4096;
const MIN_FRAGMENT_SIZE = 512;
const MAX_FRAGMENT_SIZE = 256 * 1024;
/** How long a fragment should occupy a link whose round trip is shorter than this. */
const TARGET_TRANSFER_TIME_MS = 100;
const MAX_GROWTH_FACTOR = 4;

/** Returns the size that follows a fragment of size, whose exchange took elapsedTime on a link with minRoundTrip. */
export function computeFragmentSize(size: number, elapsedTime: number, minRoundTrip: number): number {
  const factor = Math.max(TARGET_TRANSFER_TIME_MS, minRoundTrip) / Math.max(elapsedTime - minRoundTrip, 1);
  const nextSize = Math.floor(size * Math.min(factor, MAX_GROWTH_FACTOR));
  return Math.min(Math.max(nextSize, MIN_FRAGMENT_SIZE), MAX_FRAGMENT_SIZE);
}

/** Returns the first size characters of text, without the first half of a surrogate pair. */
export function sliceFragment(text: string, size: number): string {
  return text.slice(0, (text.codePointAt(size - 1) ?? 0) > 0xffff ? size - 1 : size);
}
