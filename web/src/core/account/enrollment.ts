import { waitForMirror } from "../base/storage_mirror";
import { addAccount, loadKnownServers } from "./account";
import type { Account } from "./account_format";
import { createIdentity, parseCertificate, type CertificateResponse } from "./identity";

const CODE_PATTERN = /(?<![0-9A-Z])(?:[0-9A-Z]{4}[\p{Pd}\u2212\s]*){4}[0-9A-Z]{4}(?![0-9A-Z])/u;
const DASHED_CODE_PATTERN = /(?<![0-9A-Z])(?:[0-9A-Z]{4}\s*[\p{Pd}\u2212]\s*){4}[0-9A-Z]{4}(?![0-9A-Z])/u;
const REQUEST_TIMEOUT_MS = 20_000;
const PROBE_TIMEOUT_MS = 8000;
/** No further server is tried after this long. */
const FAILOVER_TIMEOUT_MS = 25_000;

const MALFORMED_TEXT = "That is not an enrollment code. A code has five blocks of four letters and digits.";
const UNAVAILABLE_TEXT =
  "The servers cannot sign you in right now. Your code still works: try again in a minute.";
const NO_NETWORK_TEXT = "No server answered. Check your signal and try again with the same code.";
const WRONG_SERVER_TEXT = "This server does not sign in handsets. Ask your dispatcher for a sign-in link.";
const INVALID_TEXT = "This code is not valid. Check each character, or ask your dispatcher for a new one.";

const TEXTS_BY_STATUS: Record<number, string> = {
  400: INVALID_TEXT,
  403: INVALID_TEXT,
  501: WRONG_SERVER_TEXT,
};
const TEXTS_BY_REASON: Record<string, string> = {
  code_used: "This code has been used. Ask your dispatcher for a new one.",
  code_expired: "This code has expired. Ask your dispatcher for a new one.",
  access_expired: "This handset's access has ended. Ask your dispatcher to extend it.",
  revoked: "This handset's access has been revoked. Ask your dispatcher for a new code.",
};

/** Finds the code in text that a user typed or pasted: with any dashes or none, as a link, or in a sentence. */
export function extractCode(text: string): string | undefined {
  const linkCode = new URLSearchParams(/#(\S+)/.exec(text)?.[1]).get("code");
  // NFKC converts full-width characters. Mail and chat programs insert invisible format characters (Cf).
  const normalized = (linkCode ?? text)
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .toUpperCase();
  const match = DASHED_CODE_PATTERN.exec(normalized) ?? CODE_PATTERN.exec(normalized);
  return match?.[0].replace(/[^0-9A-Z]/g, "");
}

/** Returns whether text has the code with which account was enrolled. */
export function isOwnCode(account: Account | undefined, text: string): boolean {
  return account?.enrollmentCode !== undefined && account.enrollmentCode === extractCode(text);
}

/** Says why enrollAccount has failed with error for a sign-in link. */
export function describeLinkFailure(error: unknown): string {
  const cause = error instanceof Error ? error.cause : undefined;
  if (cause === undefined) return "No server could check that sign-in link.";
  return cause === "code_used" ? "That sign-in link has been used." : "That sign-in link is not valid.";
}

/** Exchanges a single-use enrollment code for an account, and stores it. Errors are texts for the user. */
export async function enrollAccount(text: string): Promise<Account> {
  const code = extractCode(text);
  if (!code) throw new Error(MALFORMED_TEXT, { cause: "malformed" });
  const id = crypto.randomUUID();
  const { certificate } = await createIdentity(id, code, (publicKey) => postEnrollment(code, publicKey));
  const { name, role } = parseCertificate(certificate);
  const account = { id, name, role, enrollmentCode: code, servers: loadKnownServers() };
  addAccount(account);
  await waitForMirror();
  return account;
}

/** Tries the page's own server and the known ones, one at a time, until one accepts or refuses the code. */
async function postEnrollment(code: string, publicKey: string): Promise<CertificateResponse> {
  const body = JSON.stringify({ code, public_key: publicKey });
  const urls = new Set([location.origin, ...loadKnownServers().map(({ url }) => url)]);
  let failureText = NO_NETWORK_TEXT;
  const deadline = Date.now() + FAILOVER_TIMEOUT_MS;
  while (Date.now() < deadline) {
    const url = await findReachableServer([...urls]);
    if (!url) break;
    urls.delete(url);
    const request = { method: "POST", body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    const response = await fetch(`${url}/v1/enrollment`, request).catch(() => undefined);
    const content: unknown = await response?.json().catch(() => undefined);
    if (!response || !content) continue;
    if (response.ok) return content as CertificateResponse;
    const { reason = "" } = content as { reason?: string };
    const refusalText = TEXTS_BY_REASON[reason] ?? TEXTS_BY_STATUS[response.status];
    if (refusalText) throw new Error(refusalText, { cause: reason });
    const issuesCertificates = response.status !== 501 || failureText === UNAVAILABLE_TEXT;
    failureText = issuesCertificates ? UNAVAILABLE_TEXT : WRONG_SERVER_TEXT;
  }
  throw new Error(failureText);
}

/** Returns the one of urls that answers first. A code never leaves an HTTPS page unencrypted. */
async function findReachableServer(urls: string[]): Promise<string | undefined> {
  const candidates = urls.filter((url) => url.startsWith("https:") || location.protocol === "http:");
  if (candidates.length <= 1) return candidates[0];
  const request = { mode: "no-cors", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) } as const;
  const probes = candidates.map((url) => fetch(`${url}/healthz`, request).then(() => url));
  return Promise.any(probes).catch(() => undefined);
}
