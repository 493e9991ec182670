import type { Mode } from "../protocol/protocol";
import type { Connection } from "./connection";

/** Batches are at most 80 ms apart. Once one is overdue, a gateway writes every 40 ms. The rest is for jitter. */
const MAX_BATCH_INTERVAL_MS = 115;
const MAX_KEEPALIVE_INTERVAL_MS = 60;
/** A gateway that has no frames for this long may be cut off from the talker. */
const MAX_BURST_SILENCE_MS = 400;
/** How much sooner a standby may announce a burst than the primary gateway delivers it. */
const ANNOUNCEMENT_GRACE_MS = 40;
/** A standby carries audio until the primary gateway has been on time for this long. */
const LISTENING_DURATION_MS = 500;

type AudioSource = Pick<Connection, "isCongested" | "latestFrameAt" | "activityAt" | "receivedAt">;

/** Decides when the standby connections must carry audio too. Times are readClock() values. */
export class StandbyPolicy {
  isPrimaryLate = false;
  private primary: AudioSource | undefined;
  private listeningUntil = -Infinity;

  /** Returns the mode for all of sources but primary. They also listen after a change of primary, as it starts up. */
  selectStandbyMode(primary: AudioSource | undefined, sources: AudioSource[], now: number): Mode {
    this.isPrimaryLate =
      primary !== undefined &&
      (isSilent(primary, now) || sources.some((standby) => lacksBurstOf(primary, standby, now)));
    if (this.isPrimaryLate || (this.primary && this.primary !== primary))
      this.listeningUntil = now + LISTENING_DURATION_MS;
    this.primary = primary;
    return now < this.listeningUntil ? "listening" : "standby";
  }
}

/** A burst that the scan has muted stays silent, so a silence counts only for a limited time. */
function isSilent({ isCongested, latestFrameAt, receivedAt }: AudioSource, now: number): boolean {
  const lacksKeepalive = !isCongested && now - receivedAt > MAX_KEEPALIVE_INTERVAL_MS;
  const limit = lacksKeepalive ? MAX_BATCH_INTERVAL_MS : MAX_BURST_SILENCE_MS;
  const isOverdue = (frameAt: number) => now - frameAt > limit && now - frameAt < LISTENING_DURATION_MS;
  return [...latestFrameAt.values()].some(isOverdue);
}

function lacksBurstOf(primary: AudioSource, standby: AudioSource, now: number): boolean {
  return [...standby.activityAt].some(
    ([group, activityAt]) =>
      now - activityAt >= ANNOUNCEMENT_GRACE_MS &&
      now - activityAt < LISTENING_DURATION_MS &&
      activityAt - (primary.activityAt.get(group) ?? -Infinity) > MAX_BATCH_INTERVAL_MS,
  );
}
