import type { BurstOutcome } from "../account/account_format";
import { encodeBase64 } from "../base/bytes";
import { convertToDate, readClock, readUptime } from "../base/clock";
import type { HandsetEvent } from "../protocol/protocol";
import type { BurstChunk, BurstStore } from "./burst_store";
import type { Press, PressConnection } from "./press";

/** A gateway that received all frames confirms a burst within about a second of its end. */
const UPLOAD_DELAY_MS = 3000;
/** After this long without a confirmation, the user is told that there is none. The page keeps trying. */
const CONFIRMATION_TIMEOUT_MS = 10_000;
/** The mean interval between the repetitions of failed uploads, over all pending bursts. */
const RETRY_INTERVAL_MS = 10_000;
/** At either limit, the page refuses further presses. The frames are six hours of speech, or 64 MB. */
export const MAX_KEPT_BURSTS = 2000;
const MAX_KEPT_FRAMES = 1_080_000;
/** Three minutes, which keeps the message within the gateway's limit. A longer burst goes in parts, the last first. */
const MAX_UPLOADED_FRAMES = 9000;
/** Each interrupted upload halves the next part down to this, so that short periods of coverage make progress. */
const MIN_UPLOADED_FRAMES = 250;
/** A crash of the page loses at most this many frames that no gateway has. */
export const FRAMES_PER_CHUNK = 10;
/** The outcomes that the page's own copy can improve. */
export const PENDING_STATES = ["storing", "unknown", "incomplete", "offline", "storage_failed", "disk_full"];

export interface OwnBurst extends BurstChunk, BurstOutcome {
  /** Undefined for a burst of an earlier page load. */
  press?: Press;
  lastCapturedAt: number;
  /** The frames whose write has succeeded. Each chunk starts there, so a failed one leaves no gap. */
  savedFrameCount: number;
  /** The latest upload. retryAt is Infinity until it has failed. */
  upload?: { connection: PressConnection; firstSequence: number; retryAt: number };
  /** The end of the next upload, if the servers have stored the frames from there on. */
  uploadEnd?: number;
  maxPartFrameCount?: number;
}

/** Keeps the page's bursts until they are stored, and uploads those whose frames did not all reach a gateway. */
export class OwnBursts {
  /** The latest burst of this page load. */
  latest: OwnBurst | undefined;
  /** Called at each change of any burst. */
  onOutcome: ((outcome: BurstOutcome) => void) | undefined;
  /** The bursts that are not stored, oldest first. Only storage or discardBurst removes one. */
  kept: OwnBurst[] = [];
  private store: BurstStore | undefined;

  get isFull(): boolean {
    const frameCount = this.kept.reduce((sum, { payloads }) => sum + payloads.length, 0);
    return this.kept.length >= MAX_KEPT_BURSTS || frameCount >= MAX_KEPT_FRAMES;
  }

  private get pending(): OwnBurst[] {
    return this.kept.filter(({ refusal }) => refusal === undefined);
  }

  findBurst({ group, token }: Pick<BurstChunk, "group" | "token">): OwnBurst | undefined {
    return this.kept.find((candidate) => candidate.group === group && candidate.token === token);
  }

  discardBurst(burst: OwnBurst): void {
    this.kept = this.kept.filter((other) => other !== burst);
    this.store?.deleteBurst(burst);
  }

  /** Makes the bursts survive a reload, and continues with those of earlier page loads. */
  attachStore(store: BurstStore): void {
    this.store = store;
    store.restoreBursts((restored) => this.trackBurst(restored));
  }

  /** Adds a finished burst of which no gateway has a frame. */
  addBurst(chunk: BurstChunk): void {
    this.trackBurst(chunk).lastCapturedAt -= UPLOAD_DELAY_MS;
  }

  /** Adds the frame that press has just accepted. */
  addFrame(press: Press, payload: Uint8Array): void {
    if (this.latest?.press !== press) {
      const { group, token, ticket } = press;
      const startedAt = convertToDate(press.frames[0]?.capturedAt ?? readClock()).toISOString();
      const name = { group, token: String(token), ticket, startedAt };
      this.latest = this.trackBurst({ ...name, wasDelayed: false, isTruncated: false, payloads: [] }, press);
    }
    const burst = this.latest;
    burst.lastCapturedAt = readUptime();
    if (burst.payloads.push(payload) % FRAMES_PER_CHUNK === 0) this.saveBurst(burst);
  }

  /** Records that some of the speech of press is not confirmed in time. */
  markDelayed(press: Press): void {
    if (this.latest?.press === press && !this.latest.wasDelayed)
      this.changeBurst(this.latest, { wasDelayed: true });
  }

  /** Records that capture has stopped for press while the user is still talking. */
  pauseCapture(press: Press): void {
    if (this.latest?.press === press) this.changeBurst(this.latest, { isTruncated: true });
  }

  /** Records that capture starts for press. If it has frames already, the speech since then is missing. */
  resumeCapture(press: Press): void {
    if (this.latest?.press === press) this.changeBurst(this.latest, { hasGap: true, isTruncated: false });
  }

  /** Records that press captures no more. isCutOff says that the user's further speech is lost. */
  endCapture(press: Press, isCutOff: boolean): void {
    if (this.latest?.press === press)
      this.changeBurst(this.latest, { isTruncated: this.latest.isTruncated || isCutOff });
  }

  handleEvent(
    connection: PressConnection,
    { type, group, token, frameCount = 0, reason = "unknown" }: HandsetEvent,
  ): void {
    const burst = this.findBurst({ group, token });
    if (!burst) return;
    const isStored = type === "burst_stored" && frameCount >= burst.payloads.length;
    if (isStored) {
      this.changeBurst(burst, { storage: "stored" });
      // The group's stores work again.
      for (const { upload } of this.kept.filter((other) => other.group === group))
        if (upload && upload.retryAt < Infinity) upload.retryAt = 0;
    }
    if (isStored || burst.refusal !== undefined) return;
    if (type === "burst_stored") this.changeBurst(burst, { storage: "incomplete" });
    // The report for a short burst arrives after its end, when the press no longer follows it.
    if (type === "live_lost" && !burst.press?.isOpen) this.changeBurst(burst, { wasDelayed: true });
    if (type !== "burst_not_stored") return;
    this.changeBurst(burst, { storage: reason });
    // Any other outcome is that of the live frames or of an earlier upload. Taking it for that of this part would
    // skip the part, and the servers would end the recording before it.
    const isUnsent = connection.unsentUpload?.group === group && connection.unsentUpload.token === token;
    if (burst.upload?.connection !== connection || isUnsent) return;
    const hasEarlierPart = reason === "incomplete" && burst.upload.firstSequence > 0;
    burst.uploadEnd = hasEarlierPart ? burst.upload.firstSequence : undefined;
    burst.upload.retryAt = readUptime() + (hasEarlierPart ? 0 : RETRY_INTERVAL_MS * this.pending.length);
  }

  /** Uploads at most one burst. connection is undefined while there is none, or while the uplink is in use. */
  uploadNextBurst(connection: PressConnection | undefined): void {
    const computeAge = ({ lastCapturedAt }: OwnBurst) => readUptime() - lastCapturedAt;
    for (const burst of this.pending) {
      if (burst.storage === "storing" && computeAge(burst) > CONFIRMATION_TIMEOUT_MS)
        this.changeBurst(burst, { storage: "unknown" });
    }
    const isDue = ({ upload }: OwnBurst) => !upload?.connection.isUsable || readUptime() >= upload.retryAt;
    const burst = this.pending.find(
      (candidate) => isDue(candidate) && computeAge(candidate) > UPLOAD_DELAY_MS,
    );
    if (!burst || !connection) return;
    const { group, token, ticket, payloads, uploadEnd = payloads.length } = burst;
    if (burst.upload?.retryAt === Infinity)
      burst.maxPartFrameCount = Math.max(MIN_UPLOADED_FRAMES, (uploadEnd - burst.upload.firstSequence) >> 1);
    const nextSequence = Math.max(0, uploadEnd - (burst.maxPartFrameCount ?? MAX_UPLOADED_FRAMES));
    burst.upload = { connection, firstSequence: nextSequence, retryAt: Infinity };
    const frames = payloads.slice(nextSequence, uploadEnd).map(encodeBase64);
    connection.send({ type: "upload", group, token, ticket, nextSequence, frames });
  }

  private trackBurst(chunk: BurstChunk, press?: Press): OwnBurst {
    const savedFrameCount = chunk.payloads.length;
    const storage = chunk.refusal ?? "storing";
    const burst = { ...chunk, press, savedFrameCount, storage, lastCapturedAt: readUptime() };
    this.kept.push(burst);
    this.reportOutcome(burst);
    return burst;
  }

  private changeBurst(burst: OwnBurst, change: Partial<BurstOutcome>): void {
    const { storage, wasDelayed } = Object.assign(burst, change);
    burst.refusal = storage === "stored" || PENDING_STATES.includes(storage) ? undefined : storage;
    // A group that is not recorded has had all of a burst that went out live.
    if (storage === "stored" || (storage === "recording_off" && !wasDelayed)) this.discardBurst(burst);
    else if (this.kept.includes(burst)) this.saveBurst(burst);
    this.reportOutcome(burst);
  }

  private reportOutcome({
    group,
    token,
    startedAt,
    storage,
    wasDelayed,
    isTruncated,
    hasGap,
  }: OwnBurst): void {
    this.onOutcome?.({ group, token, startedAt, storage, wasDelayed, isTruncated, hasGap });
  }

  private saveBurst(burst: OwnBurst): void {
    const { group, token, ticket, startedAt, wasDelayed, hasGap, refusal, savedFrameCount } = burst;
    const isTruncated = burst.isTruncated || (burst.press?.isOpen ?? false);
    const payloads = burst.payloads.slice(savedFrameCount);
    void this.store?.saveChunk(
      { group, token, ticket, startedAt, wasDelayed, isTruncated, hasGap, refusal, payloads },
      savedFrameCount,
      () => (burst.savedFrameCount = savedFrameCount + payloads.length),
    );
  }
}
