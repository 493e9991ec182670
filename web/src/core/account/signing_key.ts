import { getPublicKeyAsync, signAsync } from "@noble/ed25519";
import { concatenateBytes, decodeBase64 } from "../base/bytes";

const ALGORITHM = "Ed25519";
const SEED_SIZE = 32;
/** The PKCS #8 encoding of an Ed25519 key, up to its seed (RFC 8410). */
const PKCS8_PREFIX = decodeBase64("MC4CAQAwBQYDK2VwBCIEIA==");

export interface SigningKey {
  publicKey: Uint8Array;
  /** Not extractable. A browser without Ed25519 in WebCrypto (Chrome before 137, Safari before 17) keeps the seed. */
  privateKey: CryptoKey | Uint8Array;
}

export function generateSigningKey(): Promise<SigningKey> {
  return deriveSigningKey(crypto.getRandomValues(new Uint8Array(SEED_SIZE)));
}

export async function deriveSigningKey(seed: Uint8Array): Promise<SigningKey> {
  const privateKey = await crypto.subtle
    .importKey("pkcs8", concatenateBytes(PKCS8_PREFIX, seed), ALGORITHM, false, ["sign"])
    .catch(() => seed);
  return { publicKey: await getPublicKeyAsync(seed), privateKey };
}

export async function signMessage(
  { privateKey }: SigningKey,
  message: Uint8Array<ArrayBuffer>,
): Promise<Uint8Array> {
  if (privateKey instanceof Uint8Array) return signAsync(message, privateKey);
  return new Uint8Array(await crypto.subtle.sign(ALGORITHM, privateKey, message));
}
