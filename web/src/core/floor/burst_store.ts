import { createStore, delMany, getMany, keys, promisifyRequest, type UseStore } from "idb-keyval";
import type { Priority } from "../protocol/protocol";

/** Consecutive frames of one of the page's own bursts, with what was known of the burst when they were saved. */
export interface BurstChunk {
  group: string;
  token: string;
  /** The grant's proof of the burst, in base64. A burst that an earlier release saved may have none. */
  ticket?: string;
  /** In RFC 3339. */
  startedAt: string;
  wasDelayed: boolean;
  /** Whether the end of the speech is missing if no later chunk exists. */
  isTruncated: boolean;
  /** Whether capture was paused within the burst. */
  hasGap?: boolean;
  payloads: Uint8Array[];
  /** Why it will never be stored. It is then kept only for its user to play. */
  refusal?: string;
  /** Only in MESSAGE_DATABASE, where the outer token is the message's ID. */
  voiceMessage?: MessageAudience & {
    priority: Priority;
    sequence: number;
    token?: string;
    /** The group of token, if that is not the outer group. */
    tokenGroup?: string;
    requestId?: string;
  };
}

/** Equals recordingclient.Audience. */
export interface MessageAudience {
  /** The user's own group if the message is for a fallback group, to which nobody listens after the cut. */
  replacedGroup?: string;
  /** In RFC 3339. Tells replacedGroup, or else the message's group, from a later incident of the same name. */
  incidentOpenedAt?: string;
}

type BurstName = Pick<BurstChunk, "group" | "token">;
type ChunkKey = [burstKey: string, firstSequence: number];

const SCAN_INTERVAL_MS = 5000;

const BURST_DATABASE = "ringtalk.bursts.v1";
/** A page of the previous release would take a voice message for the burst of a hold. */
export const MESSAGE_DATABASE = "ringtalk.messages.v1";

const openStore = (database: string) => createStore(database, "chunks");

/** Resolves to whether IndexedDB has a burst or a voice message of ownerId. */
export async function hasSavedBursts(ownerId: string): Promise<boolean> {
  const listKeys = (database: string) => keys<ChunkKey>(openStore(database));
  const chunkKeys = await Promise.all([BURST_DATABASE, MESSAGE_DATABASE].map(listKeys));
  return chunkKeys.flat().some(([burstKey]) => burstKey.startsWith(ownerId));
}

/**
 * Keeps a handset's unstored bursts in IndexedDB. A tab holds a lock for each burst that it is responsible for,
 * so that another tab restores it only after that one has closed.
 */
export class BurstStore {
  private readonly store: UseStore;
  private readonly releaseLocks = new Map<string, () => void>();

  constructor(
    private readonly ownerId: string,
    private readonly signal: AbortSignal,
    database = BURST_DATABASE,
  ) {
    this.store = openStore(database);
    signal.addEventListener("abort", () => this.releaseLocks.forEach((releaseLock) => releaseLock()));
  }

  /** Chunks may overlap. Resolves when the write has ended. onSaved is not called after a failure. */
  saveChunk(chunk: BurstChunk, firstSequence: number, onSaved: () => void): Promise<void> {
    const burstKey = this.getBurstKey(chunk);
    if (!this.releaseLocks.has(burstKey)) this.holdLock(burstKey, () => Promise.resolve());
    return this.store("readwrite", (chunks) => {
      chunks.put(chunk, [burstKey, firstSequence] satisfies ChunkKey);
      // An automatic commit needs a later task, which a page that unloads does not run.
      chunks.transaction.commit();
      return promisifyRequest(chunks.transaction);
    }).then(onSaved, logFailure);
  }

  /** Resolves to the last chunk of each saved burst, whichever tab is responsible for it, or to none after a failure. */
  async listLastChunks(): Promise<BurstChunk[]> {
    try {
      const ownKeys = (await keys<ChunkKey>(this.store)).filter(([burstKey]) =>
        burstKey.startsWith(this.ownerId),
      );
      const chunks = await getMany<BurstChunk | undefined>([...new Map(ownKeys)], this.store);
      return chunks.filter((chunk) => chunk !== undefined);
    } catch (error) {
      logFailure(error);
      return [];
    }
  }

  deleteBurst(burst: BurstName): void {
    const burstKey = this.getBurstKey(burst);
    this.listChunkKeys(burstKey)
      .then((chunkKeys) => delMany(chunkKeys, this.store))
      .finally(() => this.releaseLock(burstKey))
      .catch(logFailure);
  }

  /** Passes each burst that an earlier page load has left, or that a closed tab leaves later, to onBurst as one chunk. */
  restoreBursts(onBurst: (burst: BurstChunk) => void): void {
    const timer = setInterval(() => this.scanBursts(onBurst), SCAN_INTERVAL_MS);
    this.signal.addEventListener("abort", () => clearInterval(timer));
    this.scanBursts(onBurst);
  }

  private scanBursts(onBurst: (burst: BurstChunk) => void): void {
    const restoreBurst = async (burstKey: string) => {
      const chunkKeys = await this.listChunkKeys(burstKey);
      const chunks = await getMany<BurstChunk>(chunkKeys, this.store);
      const burst = joinChunks(
        chunks,
        chunkKeys.map(([, firstSequence]) => firstSequence),
      );
      if (burst && !this.signal.aborted) onBurst(burst);
      else this.releaseLock(burstKey);
    };
    keys<ChunkKey>(this.store)
      .then((chunkKeys) => {
        for (const [burstKey] of chunkKeys) {
          if (burstKey.startsWith(this.ownerId) && !this.releaseLocks.has(burstKey))
            this.holdLock(burstKey, () => restoreBurst(burstKey));
        }
      })
      .catch(logFailure);
  }

  private getBurstKey({ group, token }: BurstName): string {
    return `${this.ownerId} ${token} ${group}`;
  }

  private async listChunkKeys(burstKey: string): Promise<ChunkKey[]> {
    const range = IDBKeyRange.bound([burstKey, 0], [burstKey, Infinity]);
    return (await this.store("readonly", (chunks) =>
      promisifyRequest(chunks.getAllKeys(range)),
    )) as ChunkKey[];
  }

  private releaseLock(burstKey: string): void {
    this.releaseLocks.get(burstKey)?.();
    this.releaseLocks.delete(burstKey);
  }

  private holdLock(burstKey: string, onAcquired: () => Promise<void>): void {
    const released = new Promise<void>((resolve) => this.releaseLocks.set(burstKey, resolve));
    navigator.locks
      .request(`ringtalk.burst.${burstKey}`, () => onAcquired().then(() => released))
      .catch(logFailure);
  }
}

/** Ends the burst at the first missing frame, because the later ones would be stored under wrong sequences. */
function joinChunks(chunks: (BurstChunk | undefined)[], firstSequences: number[]): BurstChunk | undefined {
  const payloads: Uint8Array[] = [];
  let burst: BurstChunk | undefined;
  for (const [index, firstSequence] of firstSequences.entries()) {
    const chunk = chunks[index];
    if (!chunk || firstSequence > payloads.length) return burst && { ...burst, isTruncated: true };
    chunk.payloads.forEach((payload, offset) => (payloads[firstSequence + offset] = payload));
    burst = { ...chunk, payloads };
  }
  return burst;
}

/** A full or blocked storage must not stop a call, so the burst is then kept in memory only. */
function logFailure(error: unknown): void {
  console.warn("Keeping an unstored burst in IndexedDB failed:", error);
}
