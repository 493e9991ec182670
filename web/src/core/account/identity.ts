// The handset's long-lived key, which never leaves the browser. Gateways get delegations of 30 minutes.
// The formats are those of internal/base/identity and internal/network/httpapi/token.go.
import { createStore, del, get, set } from "idb-keyval";
import {
  computeSha256,
  concatenateBytes,
  decodeBase64,
  encodeBase64,
  encodeBase64Url,
  encodeText,
} from "../base/bytes";
import type { Delegation, Role } from "../protocol/protocol";
import { saveAccount } from "./account";
import type { Account } from "./account_format";
import { deriveSigningKey, generateSigningKey, signMessage, type SigningKey } from "./signing_key";

const ROLES: Role[] = ["crew", "dispatcher", "operator"];
const SIGNATURE_SIZE = 64;
const DELEGATION_PREFIX = "ringtalk delegation v1\0\x02";
const DELEGATION_SIZE = 96;
const MAX_DELEGATION_MS = 24 * 3600_000;
/** Equals identity.DelegationLifetime of the servers. */
const DELEGATION_LIFETIME_MS = 30 * 60_000;
const RENEWAL_TOKEN_SECONDS = 3600;

/** The response to an enrollment or a renewal, in base64. */
export interface CertificateResponse {
  certificate: string;
  authority_keys: string[];
}

interface Identity extends CertificateResponse {
  key: SigningKey;
  /** Servers have seen a key from version 1 of the account format, so it is replaced as soon as possible. */
  isKeyExposed?: boolean;
}

export class MissingKeyError extends Error {}

/** Has one Identity for each Account.id, and the key of each enrollment in progress. */
const store = createStore("ringtalk-keys-v1", "keys");

/** The servers' wall clock minus that of this device, by the latest request for a delegation. */
let serverClockOffset = 0;
/** The lifetime of the delegation that the page's own server requested last, on the clock of this device. */
let ownServerLifetime = 0;

export function parseCertificate(certificate: string) {
  const bytes = decodeBase64(certificate);
  const header = new DataView(bytes.buffer);
  return {
    role: ROLES[header.getUint8(18)] ?? "crew",
    issuedAt: Number(header.getBigInt64(27)),
    expiresAt: Number(header.getBigInt64(35)),
    name: new TextDecoder().decode(bytes.subarray(111, -SIGNATURE_SIZE)),
  };
}

/** Calls enroll with a public key that stays the same for code, so that a lost reply does not spend the code. */
export async function createIdentity(
  accountId: string,
  code: string,
  enroll: (publicKey: string) => Promise<CertificateResponse>,
): Promise<CertificateResponse> {
  const pendingName = `enrollment ${encodeBase64(await computeSha256(encodeText(code)))}`;
  const key = (await get<SigningKey>(pendingName, store)) ?? (await generateSigningKey());
  await set(pendingName, key, store);
  const response = await enroll(encodePublicKey(key));
  await set(accountId, { ...response, key } satisfies Identity, store);
  await del(pendingName, store);
  return response;
}

/** Resolves to false if the keys are unreadable. */
export function hasIdentity(account: Account): Promise<boolean> {
  return get(account.id, store).then(Boolean, () => false);
}

export function deleteIdentity(account: Account): Promise<void> {
  return del(account.id, store);
}

/**
 * Returns whether a delegation that expires at expiresAt is one for the present. The device's date can be wrong, so
 * the page also believes its own server, which supplies its code. Other servers' agreement proves nothing, because one
 * gateway can list itself under several URLs.
 */
function isExpiryPlausible(expiresAt: number, gatewayUrl: string): boolean {
  const lifetime = expiresAt - Date.now();
  if (gatewayUrl === location.origin) ownServerLifetime = lifetime;
  return lifetime <= Math.max(0, ownServerLifetime) + MAX_DELEGATION_MS;
}

/** Signs a gateway's request, in base64, if it is a delegation that expires soon. hasAlarm permits any expiry. */
export async function signDelegation(
  account: Account,
  request: string,
  gatewayUrl: string,
  hasAlarm: boolean,
): Promise<Delegation> {
  const message = decodeBase64(request);
  const isDelegation = message.length === DELEGATION_SIZE && atob(request).startsWith(DELEGATION_PREFIX);
  if (!isDelegation) throw new Error("the gateway's request is not a delegation");
  const expiresAt = Number(new DataView(message.buffer).getBigInt64(DELEGATION_PREFIX.length));
  if (!isExpiryPlausible(expiresAt, gatewayUrl) && !hasAlarm)
    throw new RangeError(`the delegation expires too late, at ${expiresAt}`);
  serverClockOffset = expiresAt - DELEGATION_LIFETIME_MS - Date.now();
  const { key, certificate, authority_keys } = await loadIdentity(account);
  return {
    certificate,
    authorityKeys: authority_keys,
    signature: encodeBase64(await signMessage(key, message)),
  };
}

/**
 * Replaces key and certificate after half of their lifetime, if their issue time is in outdatedIssueTimes, or if the
 * account's role has changed, which it returns.
 */
export async function renewIdentityIfDue(
  account: Account,
  outdatedIssueTimes: number[],
  renew: (token: string, body: string) => Promise<CertificateResponse>,
): Promise<{ hasRoleChanged: boolean }> {
  const identity = await loadIdentity(account);
  const { role, issuedAt, expiresAt } = parseCertificate(identity.certificate);
  const serverTime = Date.now() + serverClockOffset;
  const isCurrent =
    serverTime < (issuedAt + expiresAt) / 2 && role === account.role && !identity.isKeyExposed;
  if (isCurrent && !outdatedIssueTimes.includes(issuedAt)) return { hasRoleChanged: false };
  const key = await generateSigningKey();
  const body = JSON.stringify({ public_key: encodePublicKey(key) });
  const claims = {
    certificate: identity.certificate,
    expires_at: Math.floor(serverTime / 1000) + RENEWAL_TOKEN_SECONDS,
    request_digest: encodeBase64(await computeSha256(encodeText(`POST /v1/renewal\n${body}`))),
  };
  const payload = encodeBase64Url(encodeText(JSON.stringify(claims)));
  const signature = await signMessage(identity.key, encodeText(`ringtalk bearer token v1\0${payload}`));
  const response = await renew(`${payload}.${encodeBase64Url(signature)}`, body);
  await set(account.id, { ...response, key } satisfies Identity, store);
  return { hasRoleChanged: parseCertificate(response.certificate).role !== role };
}

async function loadIdentity(account: Account): Promise<Identity> {
  let identity = await get<Identity>(account.id, store);
  if (account.credentials !== undefined) {
    identity ??= await importCredentials(account.credentials);
    await set(account.id, identity, store);
    account.credentials = undefined;
    saveAccount(account);
  }
  if (!identity) throw new MissingKeyError(`the browser has no key for ${account.name}`);
  return identity;
}

/** Converts the PEM text that version 1 of the account format stored. */
async function importCredentials(text: string): Promise<Identity> {
  const findBlocks = (type: string) =>
    [...text.matchAll(new RegExp(`BEGIN [A-Z0-9 ]*${type}-+([^-]+)`, "g"))].map(([, body = ""]) =>
      body.replace(/\s/g, ""),
    );
  const handshakeKey = decodeBase64(findBlocks("PRIVATE KEY")[0] ?? "");
  const seed = await computeSha256(concatenateBytes(encodeText("ringtalk signing key\0"), handshakeKey));
  return {
    key: await deriveSigningKey(seed),
    certificate: findBlocks("CERTIFICATE")[0] ?? "",
    authority_keys: findBlocks("PUBLIC KEY"),
    isKeyExposed: true,
  };
}

/** The first half of a public key is for handshakes, which only the gateways make. */
function encodePublicKey({ publicKey }: SigningKey): string {
  return encodeBase64(concatenateBytes(new Uint8Array(publicKey.length), publicKey));
}
