import { expect, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3);
const { cluster } = fixture;

async function talkUntilTimeLimit(user: User): Promise<void> {
  await user.page.keyboard.down("Space");
  await user.waitForText(".notice", "say it again");
  await user.releaseTalkKey();
}

test("a tab keeps its notice, scan list and talk group when another tab closes", async () => {
  for (const group of ["North", "South"])
    await cluster.runCommand("group", "create", group, "Truck 1", "--max-burst=2s");
  const user = await fixture.signIn("Truck 1");
  const otherTab = await fixture.openTab(user, cluster.getUrl());
  await otherTab.waitUntilReady();
  await user.page.locator(".card", { hasText: "South" }).getByRole("button", { name: "Scan" }).click();
  await talkUntilTimeLimit(user);
  await otherTab.page.locator(".card-select", { hasText: "South" }).click();
  await talkUntilTimeLimit(otherTab);
  await otherTab.waitForText(".notice", "is stored");
  await user.waitForText(".notice", "is stored");
  await otherTab.page.goto(`${cluster.getUrl()}/healthz`);
  await user.page.reload();
  await user.waitForText(".display", "NorthFloor is free");
  await user.waitForText(".notice", "and 1 earlier burst");
  await user.page.getByRole("button", { name: "Scan", pressed: true }).waitFor();
});

test("a stored burst stays stored although another tab has written an outdated copy", async () => {
  await cluster.runCommand("group", "create", "Ridge", "Truck 9", "--max-burst=2s");
  const user = await fixture.signIn("Truck 9");
  await talkUntilTimeLimit(user);
  await user.waitForText(".notice", "is stored");
  await user.page.evaluate(() => {
    const key = "ringtalk.account.v2.Truck 9";
    localStorage.setItem(key, (localStorage.getItem(key) ?? "").replace('"stored"', '"storing"'));
  });
  await user.page.reload();
  await user.waitForText(".notice", "is stored");
});

test("stored values of another shape do not stop the page", async () => {
  await cluster.runCommand("group", "create", "East", "Truck 2");
  const user = await fixture.signIn("Truck 2");
  await user.page.goto(`${cluster.getUrl()}/healthz`);
  await user.page.evaluate(() => {
    const key = "ringtalk.account.v2.Truck 2";
    const account = JSON.parse(localStorage.getItem(key) ?? "") as object;
    const fields = {
      servers: {},
      selection: { scanned: 1 },
      knownGroups: 7,
      lastTokens: [["East", "x"]],
      missedBursts: [null],
      burstOutcomes: {},
    };
    localStorage.setItem(key, JSON.stringify({ ...account, ...fields }));
    localStorage.setItem("ringtalk.alarms.v1.Truck 2", "{}");
  });
  await user.page.goto(cluster.getUrl());
  await user.waitForText(".display", "EastFloor is free");
  await user.raiseAlarm();
  await user.waitForText(".notice", "Alarm sent");
});

test("one failed write to IndexedDB loses none of the speech that a reload restores", async () => {
  await cluster.runCommand("group", "create", "West", "Truck 3");
  const talker = await fixture.signIn("Truck 3");
  await talker.page.evaluate(() => {
    const put = Reflect.get(IDBObjectStore.prototype, "put");
    let writeCount = 0;
    IDBObjectStore.prototype.put = function (this: IDBObjectStore, ...values: Parameters<typeof put>) {
      if (this.name === "chunks" && ++writeCount === 2) throw new DOMException("full", "QuotaExceededError");
      return put.apply(this, values);
    };
  });
  await talker.pressTalkKey();
  await talker.setCoverage(false);
  await talker.keepTalking(50);
  const { encodedFrameCount } = await talker.readProbe();
  await talker.releaseTalkKey();
  await talker.waitForText(".connection", "Offline");
  await talker.page.reload();
  const fetchFrameCount = async () =>
    Number(
      /"frame_count":(\d+)/.exec(
        JSON.stringify(await cluster.runCommand("recording", "list", "--group=West")),
      )?.[1],
    );
  await expect.poll(fetchFrameCount).toBeGreaterThanOrEqual(encodedFrameCount);
});

test("the requests of a revoked console name the revocation", async () => {
  await cluster.runCommand("group", "create", "Hill", "Dispatch 4");
  const dispatcher = await fixture.signIn("Dispatch 4", { role: "dispatcher" });
  await cluster.runCommand("handset", "revoke", "Dispatch 4");
  await dispatcher.waitForText(".connection", "Revoked");
  await dispatcher.page.locator(".controls").getByRole("button", { name: "Replay" }).click();
  await dispatcher.waitForText(".toast", "has been revoked");
  await dispatcher.selectTab("Recordings");
  await dispatcher.waitForText("[aria-label=Recordings] .error", "has been revoked");
});
