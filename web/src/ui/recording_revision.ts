import { useEffect, useState } from "preact/hooks";
import type { Session } from "../core/session";

/** A burst is stored within about this time of its end. */
const STORAGE_DELAY_MS = 1500;
/** Covers what the page is not told about: expiry, late uploads and the groups that it does not watch. */
const REFRESH_INTERVAL_MS = 15_000;

/** Returns a number that increases whenever the recordings of group may have changed. */
export function useRecordingRevision(session: Session, group: string): number {
  const [revision, setRevision] = useState(0);
  const floor = session.getFloor(group);
  const lastEndedToken = floor && BigInt(floor.token) - (floor.holder ? 1n : 0n);
  const [listedToken, setListedToken] = useState(lastEndedToken);
  const hasNewBurst = lastEndedToken !== listedToken;
  useEffect(() => {
    if (document.hidden) return;
    const increaseRevision = () => {
      setListedToken(lastEndedToken);
      setRevision(revision + 1);
    };
    const timer = setTimeout(increaseRevision, hasNewBurst ? STORAGE_DELAY_MS : REFRESH_INTERVAL_MS);
    return () => clearTimeout(timer);
  }, [revision, hasNewBurst, document.hidden]);
  return revision;
}
