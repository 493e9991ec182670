// The previous release has no mirror of localStorage, and keeps a copy of only its latest sign-in.
import { readDurableValue } from "../base/durable_storage";
import { readStoredValue, writeStoredValue } from "../base/storage";
import { addAccount } from "./account";
import { parseAccount } from "./account_format";
import { hasIdentity } from "./identity";

/** The durable storage has the latest Backup, and localStorage the number of the latest that it contains. */
const SIGN_IN_KEY = "ringtalk.sign_in.v1";

interface Backup {
  number: number;
  account: unknown;
}

/** Repeats that sign-in if localStorage has lost it. Signing out deletes the identity, which prevents that. */
export async function restoreSignIn(): Promise<void> {
  const backup = (await readDurableValue(SIGN_IN_KEY)) as Backup | undefined;
  const account = parseAccount(backup?.account);
  if (!backup || !account || !(await hasIdentity(account))) return;
  if (backup.number <= (Number(readStoredValue(localStorage, SIGN_IN_KEY)) || 0)) return;
  addAccount(account);
  writeStoredValue(localStorage, SIGN_IN_KEY, backup.number);
}
