import { expect, test, vi } from "vitest";
import { encodeBase64, encodeText } from "../base/bytes";
import type { Account } from "./account_format";
import { MissingKeyError, signDelegation } from "./identity";

vi.mock("idb-keyval");

const DAY_MS = 24 * 3600_000;

/** The device has no key, so a request that passes the check of its expiry fails with MissingKeyError. */
async function isAccepted(gatewayUrl: string, lifetimeDays: number, hasAlarm: boolean): Promise<boolean> {
  const prefix = encodeText("ringtalk delegation v1\0\x02");
  const request = new Uint8Array(96);
  request.set(prefix);
  new DataView(request.buffer).setBigInt64(prefix.length, BigInt(Date.now() + lifetimeDays * DAY_MS));
  const signing = signDelegation({ id: "1" } as Account, encodeBase64(request), gatewayUrl, hasAlarm);
  return (await signing.catch((error: unknown) => error)) instanceof MissingKeyError;
}

test("a late expiry needs the page's own server or an alarm", async () => {
  vi.stubGlobal("location", { origin: "https://own" });
  expect(await isAccepted("https://a", 0.5, false)).toBe(true);
  for (let count = 0; count < 2; count++) expect(await isAccepted("https://a", 3, false)).toBe(false);
  expect(await isAccepted("https://b", 3, false)).toBe(false);
  expect(await isAccepted("https://a", 30, false)).toBe(false);
  expect(await isAccepted("https://a", 30, true)).toBe(true);
  expect(await isAccepted("https://b", 30, false)).toBe(false);
  expect(await isAccepted("https://own", 300, false)).toBe(true);
  expect(await isAccepted("https://b", 300, false)).toBe(true);
  expect(await isAccepted("https://b", 302, false)).toBe(false);
});
