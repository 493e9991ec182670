import { readStoredValue, watchStoredValue, writeStoredValue } from "../base/storage";
import type { Server } from "../protocol/protocol";
import { parseAccount, parseSelection, parseServers, type Account } from "./account_format";
import { mergeChanges } from "./account_merge";

/** localStorage has one account for each handset name, or null after signing out. v2 is the format's version. */
const ACCOUNT_KEY_PREFIX = "ringtalk.account.v2.";
/** The handset name of this tab in sessionStorage, and that of a new tab in localStorage. */
const NAME_KEY = "ringtalk.name.v2";
/** The servers that any account knew last. They outlast a sign-out, so that one of them can take the next code. */
const SERVERS_KEY = "ringtalk.servers.v1";
/** The handset's name follows. The value is the result of getBurstOwnerId, and outlasts the account. */
const BURST_OWNER_KEY_PREFIX = "ringtalk.burst_owner.v1.";
/** Account.id follows. sessionStorage has the selection of this tab, which another tab does not change. */
const SELECTION_KEY_PREFIX = "ringtalk.selection.v1.";
/** Version 1 kept a copy of the account in each of the two storages. */
const VERSION_1_KEY = "ringtalk.account.v1";

/** The fields that together say what the page has heard and missed. */
export const CATCH_UP_FIELDS = [
  "lastTokens",
  "openRanges",
  "pendingJoins",
  "playedCounts",
  "missedBursts",
  "unreportedPlayouts",
] as const;

/** A copy of each account as this tab last loaded or saved it. */
const savedCopies = new WeakMap<Account, Account>();

/** Stores a newly enrolled account, and makes it that of this tab and of new tabs. */
export function addAccount(account: Account): void {
  saveBurstOwnerId(readAccount(account.name) ?? account);
  writeStoredValue(localStorage, ACCOUNT_KEY_PREFIX + account.name, account);
  savedCopies.set(account, structuredClone(account));
  for (const storage of [sessionStorage, localStorage]) writeStoredValue(storage, NAME_KEY, account.name);
}

/** Prefers the tab's own account, so that tabs can be different handsets. A new tab gets the latest one. */
export function loadAccount(): Account | undefined {
  for (const storage of [sessionStorage, localStorage]) migrateVersion1(storage);
  const name = readStoredValue(sessionStorage, NAME_KEY) ?? readStoredValue(localStorage, NAME_KEY);
  if (typeof name !== "string") return undefined;
  writeStoredValue(sessionStorage, NAME_KEY, name);
  const account = readAccount(name);
  if (!account) return undefined;
  account.selection =
    parseSelection(readStoredValue(sessionStorage, SELECTION_KEY_PREFIX + account.id)) ?? account.selection;
  savedCopies.set(account, structuredClone(account));
  return account;
}

/** Stores what this tab has changed. Has no effect once any tab has signed account out, or replaced it. */
export function saveAccount(account: Account): void {
  const stored = readAccount(account.name);
  if (stored?.id !== account.id) return;
  const merged = mergeChanges(stored, savedCopies.get(account) ?? stored, account);
  if (writeStoredValue(localStorage, ACCOUNT_KEY_PREFIX + account.name, merged))
    savedCopies.set(account, structuredClone(account));
  writeStoredValue(sessionStorage, SELECTION_KEY_PREFIX + account.id, account.selection ?? null);
  if (account.servers.length > 0) writeStoredValue(localStorage, SERVERS_KEY, account.servers);
}

/** Removes the last tokens of groups from this tab's copy of account. They stay stored for other tabs. */
export function ignoreLastTokens(account: Account, groups: string[]): void {
  for (const copy of [account, savedCopies.get(account) ?? account])
    copy.lastTokens &&= copy.lastTokens.filter(([group]) => !groups.includes(group));
}

export function loadKnownServers(): Server[] {
  const servers = parseServers(readStoredValue(localStorage, SERVERS_KEY));
  return servers.length > 0 ? servers : (loadAccount()?.servers ?? []);
}

/** Returns the ID under which unstored bursts are kept. A later enrollment of the same name inherits it. */
export function getBurstOwnerId({ id, name }: Account): string {
  const storedId = readStoredValue(localStorage, BURST_OWNER_KEY_PREFIX + name);
  return typeof storedId === "string" ? storedId : id;
}

function saveBurstOwnerId(account: Account): void {
  writeStoredValue(localStorage, BURST_OWNER_KEY_PREFIX + account.name, getBurstOwnerId(account));
}

export function deleteAccount(account: Account): void {
  saveBurstOwnerId(account);
  writeStoredValue(localStorage, ACCOUNT_KEY_PREFIX + account.name, null);
}

/** Calls onReplaced when another tab signs account out or enrolls its name again, until signal aborts. */
export function watchAccount(account: Account, onReplaced: () => void, signal: AbortSignal): void {
  const checkAccount = () => {
    if (!isCurrent(account)) onReplaced();
  };
  watchStoredValue(ACCOUNT_KEY_PREFIX + account.name, checkAccount, signal);
}

function isCurrent(account: Account): boolean {
  return readAccount(account.name)?.id === account.id;
}

function readAccount(name: string): Account | undefined {
  return parseAccount(readStoredValue(localStorage, ACCOUNT_KEY_PREFIX + name));
}

function migrateVersion1(storage: Storage): void {
  const account = readStoredValue(storage, VERSION_1_KEY) as Omit<Account, "id"> | undefined;
  if (!account) return;
  if (readStoredValue(localStorage, ACCOUNT_KEY_PREFIX + account.name) === undefined) {
    writeStoredValue(localStorage, ACCOUNT_KEY_PREFIX + account.name, {
      ...account,
      id: crypto.randomUUID(),
    });
  }
  writeStoredValue(storage, NAME_KEY, account.name);
  storage.removeItem(VERSION_1_KEY);
}
