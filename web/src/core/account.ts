import type { Role, Selection, Server } from "./protocol";

/** The suffix is the version of the stored format. */
const STORAGE_KEY = "ringtalk.account.v1";

/** Everything that a page needs in order to attach to any gateway. Gateways store nothing. */
export interface Account {
  name: string;
  role: Role;
  credentials: string;
  servers: Server[];
  /** Undefined until the first profile has arrived. */
  selection?: Selection;
  /** The groups of the latest profile. */
  knownGroups?: string[];
}

/** Exchanges a single-use enrollment code for an account, and stores it. */
export async function enrollAccount(code: string): Promise<Account> {
  const response = await fetch("/browser/enroll", {
    method: "POST",
    body: JSON.stringify({ code: code.trim() }),
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  const account = (await response.json()) as Account;
  saveAccount(account);
  return account;
}

/** Prefers the tab's own account, so that tabs can be different handsets. A new tab gets the latest one. */
export function loadAccount(): Account | undefined {
  return readAccount(sessionStorage) ?? readAccount(localStorage);
}

export function saveAccount(account: Account): void {
  for (const storage of [sessionStorage, localStorage]) storage.setItem(STORAGE_KEY, JSON.stringify(account));
}

export function deleteAccount(account: Account): void {
  for (const storage of [sessionStorage, localStorage]) {
    if (readAccount(storage)?.name === account.name) storage.removeItem(STORAGE_KEY);
  }
}

function readAccount(storage: Storage): Account | undefined {
  try {
    return JSON.parse(storage.getItem(STORAGE_KEY) ?? "") as Account;
  } catch {
    return undefined;
  }
}
