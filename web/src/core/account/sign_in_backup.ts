// A crash soon after a sign-in loses the account from localStorage, although its code is spent.
import { readDurableValue, writeDurableValue } from "../base/durable_storage";
import { readStoredValue, writeStoredValue } from "../base/storage";
import { addAccount } from "./account";
import { parseAccount, type Account } from "./account_format";
import { hasIdentity } from "./identity";

/** The durable storage has the latest Backup, and localStorage the number of the latest that it contains. */
const SIGN_IN_KEY = "ringtalk.sign_in.v1";

interface Backup {
  number: number;
  account: unknown;
}

function readSignInNumber(): number {
  return Number(readStoredValue(localStorage, SIGN_IN_KEY)) || 0;
}

function applySignIn(account: Account, number: number): void {
  addAccount(account);
  writeStoredValue(localStorage, SIGN_IN_KEY, number);
}

/** Is like addAccount, but first syncs a copy of account to disk. */
export async function saveSignIn(account: Account): Promise<void> {
  const number = readSignInNumber() + 1;
  await writeDurableValue(SIGN_IN_KEY, { number, account } satisfies Backup);
  applySignIn(account, number);
}

/** Repeats the latest sign-in if localStorage has lost it. Signing out deletes the identity, which prevents that. */
export async function restoreSignIn(): Promise<void> {
  const backup = (await readDurableValue(SIGN_IN_KEY)) as Backup | undefined;
  const account = parseAccount(backup?.account);
  if (backup && account && (await hasIdentity(account)) && backup.number > readSignInNumber())
    applySignIn(account, backup.number);
}
