import type { Connection } from "./connection";
import type { Mode } from "./protocol";

/** During a burst, a gateway writes at least every 100 ms, if only a keepalive. The rest is for jitter. */
const MAX_SILENCE_MS = 120;
/** How much sooner a standby may announce a burst than the primary gateway delivers it. */
const ANNOUNCEMENT_GRACE_MS = 40;
/** A standby carries audio until the primary gateway has been on time for this long. */
const LISTENING_DURATION_MS = 500;

type AudioSource = Pick<Connection, "hasCurrentVersion" | "activeGroups" | "activityAt" | "receivedAt">;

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

function isSilent({ hasCurrentVersion, activeGroups, receivedAt }: AudioSource, now: number): boolean {
  return hasCurrentVersion && activeGroups.size > 0 && now - receivedAt > MAX_SILENCE_MS;
}

function lacksBurstOf(primary: AudioSource, standby: AudioSource, now: number): boolean {
  return [...standby.activityAt].some(
    ([group, activityAt]) =>
      now - activityAt >= ANNOUNCEMENT_GRACE_MS &&
      now - activityAt < LISTENING_DURATION_MS &&
      activityAt - (primary.activityAt.get(group) ?? -Infinity) > MAX_SILENCE_MS,
  );
}
