import type { Rejection } from "./protocol";

export const REJECTION_TEXTS: Record<Rejection, string> = {
  revoked: "This handset's access has ended or has been revoked. Ask your dispatcher for a new code.",
  expired: "This handset's access has expired. Ask your dispatcher for a new code.",
  missing_key: "The browser has erased this handset's key. Ask your dispatcher for a new code.",
  clock: "This device's date is wrong. Correct it in the device's settings.",
  version: "The servers have been updated. Reload this page.",
  other: "The servers do not accept this handset. Ask your dispatcher for a new code.",
};

/** The failure of a call for which no server accepts the page, so that a repetition cannot succeed. */
export class RejectionError extends Error {
  constructor(rejection: Rejection) {
    super(REJECTION_TEXTS[rejection]);
  }
}
