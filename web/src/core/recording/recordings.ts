import type { ReplayRefusal } from "../account/account_format";
import { CallError } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import type { RecordingInfo } from "../protocol/protocol";
import { RejectionError } from "../protocol/rejection";

export const UNAVAILABLE_TEXT = "The recordings cannot be reached right now. Try again shortly.";
const REFUSALS_BY_STATUS: Record<number, ReplayRefusal> = { 403: "forbidden", 404: "not_found", 410: "lost" };

export const REFUSAL_TEXTS: Record<ReplayRefusal, string> = {
  forbidden: "Only those who were members then, and still are, may hear this.",
  not_found: "This recording has expired, or was not stored.",
  lost: "This recording was lost together with the servers that stored it.",
  undecodable: "This recording has no audio that the page can play.",
};

/** refusal is undefined if a later attempt may succeed. */
export class RecordingError extends Error {
  constructor(
    readonly refusal: ReplayRefusal | undefined,
    cause: unknown,
  ) {
    const outageText = cause instanceof RejectionError ? cause.message : UNAVAILABLE_TEXT;
    super(refusal ? REFUSAL_TEXTS[refusal] : outageText, { cause });
  }
}

/** In base64. A missing frame is null. */
export interface RecordedFrames {
  frames: (string | null)[] | null;
}

export interface RecordingPage {
  /** The gateway's wall clock. */
  listedAt: string;
  recordings: RecordingInfo[];
  /** "0" on the last page. */
  nextToken: string;
  /** Whether some server with recordings of the group did not answer. */
  isPartial: boolean;
  /** Whether recordings of this page may have been lost together with their servers. */
  mayOmitLost?: boolean;
}

/** Returns the recordings of group before token that this handset may hear, newest first. "0" is the newest. */
export function listRecordings(pool: ConnectionPool, group: string, token: string): Promise<RecordingPage> {
  return pool
    .sendCall<RecordingPage>({ type: "list_recordings", group, token }, true)
    .catch(throwRecordingError);
}

export function throwRecordingError(cause: unknown): never {
  throw new RecordingError(
    cause instanceof CallError ? REFUSALS_BY_STATUS[cause.status ?? 0] : undefined,
    cause,
  );
}
