import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { expect, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;
/** A renewal is repeated after 30 s if its server did not have the new files yet. */
const RENEWAL_POLLING = { timeout: 90_000 };

/** Runs in the page. Returns the trusted CA keys, and the prefix of the one that signed the certificate. */
function readAuthorityKeys(): Promise<string> {
  return new Promise((resolve) => {
    const opening = indexedDB.open("ringtalk-keys-v1");
    opening.onsuccess = () => {
      const reading = opening.result.transaction("keys").objectStore("keys").getAll();
      reading.onsuccess = () => {
        const [identity] = reading.result as [{ certificate: string; authority_keys: string[] }];
        resolve([...identity.authority_keys, btoa(atob(identity.certificate).slice(107, 111))].join());
      };
    };
  });
}

function countKeyReloads(server: string): number {
  const log = fs.readFileSync(path.join(cluster.directory, `${server}.log`), "utf8");
  return log.split("credentials updated").length - 1;
}

test(
  "a page with a slow clock follows the three steps of a rotation of the CA key",
  { timeout: 300_000 },
  async () => {
    await cluster.runCommand("group", "create", "North", "Truck 1");
    const user = await fixture.signIn("Truck 1");
    await user.page.context().addInitScript(() => {
      const readTime = Date.now;
      Date.now = () => readTime() - 2 * 3_600_000;
    });
    await user.page.reload();
    for (const step of [1, 2, 3]) {
      const previousKeys = await user.page.evaluate(readAuthorityKeys);
      execFileSync(cluster.binary, ["authority", "rotate"], { cwd: cluster.directory });
      await expect.poll(() => cluster.listServers().map(countKeyReloads)).toEqual([step, step, step]);
      await expect.poll(() => user.page.evaluate(readAuthorityKeys), RENEWAL_POLLING).not.toBe(previousKeys);
    }
    await user.page.reload();
    await user.waitUntilReady();
    await user.raiseAlarm();
    await expect.poll(() => cluster.runCommand("alarm", "list")).toHaveLength(1);
  },
);
