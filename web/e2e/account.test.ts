import fs from "node:fs";
import path from "node:path";
import { expect, test } from "vitest";
import { checkLayout, Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(3, { hasFallbackGroups: false, usesTls: true });
const { cluster } = fixture;

async function submitCode(user: User, text: string) {
  await user.page.getByLabel("Enrollment code").fill(text);
  await user.clickButton("Sign in");
}

function readLocalStorage(user: User): Promise<string> {
  return user.page.evaluate(() => JSON.stringify(localStorage));
}

test("a pasted code signs in once, even if the reply is lost, and each failure names the next step", async () => {
  const code = await cluster.addHandset("Truck 1");
  const [user, other] = await Promise.all([
    fixture.openPage(cluster.getUrl()),
    fixture.openPage(cluster.getUrl()),
  ]);
  await submitCode(user, "not a code");
  await user.waitForText("[role=alert]", "five blocks of four");
  await checkLayout(user.page, "sign-in");
  await submitCode(user, "0000-0000-0000-0000-0000");
  await user.waitForText("[role=alert]", "This code is not valid. Check each character");

  await user.page.evaluate(() => {
    const fetch = window.fetch.bind(window);
    window.fetch = (...request) =>
      fetch(...request).then(() => Promise.reject(new TypeError("Failed to fetch")));
  });
  await submitCode(user, code.replaceAll("-", "–"));
  await user.waitForText("[role=alert]", "Check your signal and try again");
  await submitCode(other, code);
  await other.waitForText("[role=alert]", "This code has been used");
  await user.page.reload();
  await submitCode(user, `${cluster.getUrl()}/#code=${code}`);
  await user.waitForText("main", "Truck 1 is not a member of any group");

  await user.page.reload();
  await cluster.runCommand("group", "create", "Équipe <b>/1", "Truck 1");
  await user.waitForText(".display", "Équipe <b>/1Floor is free");
});

test("signing out applies to every tab of that handset, and to no other", async () => {
  await cluster.runCommand("group", "create", "Tabs", "Truck 2", "Truck 3");
  const first = await fixture.signIn("Truck 2");
  const second = await fixture.openTab(first, cluster.getUrl());
  await second.waitForText(".display", "TabsFloor is free");
  const other = await fixture.openTab(
    first,
    `${cluster.getUrl()}/#code=${await cluster.addHandset("Truck 3")}`,
  );
  await other.waitForText(".header", "Truck 3");
  await first.clickAndConfirm("Sign out");
  await second.waitForText("h1", "Sign in to talk");
  for (const user of [first, second, other]) await user.page.reload();
  for (const user of [first, second]) await user.waitForText("h1", "Sign in to talk");
  await other.waitForText(".header", "Truck 3");
});

test("a revoked handset is told what to do, and signs in again with a new code", async () => {
  await cluster.runCommand("group", "create", "Revocation", "Truck 4");
  const user = await fixture.signIn("Truck 4");
  await cluster.runCommand("handset", "revoke", "Truck 4");
  await user.waitForText(".notice", "has been revoked. Ask your dispatcher for a new code");
  await user.clickButton("Enter a code");
  await submitCode(
    user,
    (await cluster.runCommand<{ enrollment_code: string }>("handset", "code", "Truck 4")).enrollment_code,
  );
  await user.waitForText(".display", "RevocationFloor is free");
});

test("a browser without Ed25519 in WebCrypto signs in, and a promotion takes effect without a reload", async () => {
  await cluster.runCommand("group", "create", "Promotion", "Truck 8");
  const user = await fixture.openPage(cluster.getUrl());
  await user.page.evaluate(() => {
    crypto.subtle.importKey = () =>
      Promise.reject(new DOMException("Unrecognized name", "NotSupportedError"));
  });
  await submitCode(user, await cluster.addHandset("Truck 8"));
  await user.waitForText(".display", "PromotionFloor is free");
  await cluster.runCommand("handset", "set", "Truck 8", "--role=dispatcher", "--display-name=Ann <Lee>");
  await user.selectTab("Network");
  await user.waitForText(".ring", "3 / 3");
  await user.page.reload();
  await user.waitForText(".header", "Ann <Lee>");
});

test("an account of format version 1 stays signed in, and gets a key that no server has seen", async () => {
  await cluster.runCommand("group", "create", "Upgrade", "Truck 5");
  const credentialsPath = path.join(cluster.directory, "truck-5.credentials");
  await cluster.runCommand("enroll", await cluster.addHandset("Truck 5"), credentialsPath);
  const credentials = fs.readFileSync(credentialsPath, "utf8");
  const user = await fixture.openPage(cluster.getUrl());
  const account = JSON.stringify({ name: "Truck 5", role: "crew", credentials, servers: [] });
  await user.page.evaluate((text) => localStorage.setItem("ringtalk.account.v1", text), account);
  const sentMessages: string[] = [];
  user.page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) => sentMessages.push(String(payload))),
  );
  await user.page.reload();
  await user.waitForText(".display", "UpgradeFloor is free");

  const listCertificates = () =>
    new Set(sentMessages.flatMap((text) => /"certificate":"[^"]+"/.exec(text)?.[0] ?? []));
  await expect
    .poll(
      async () => {
        await user.page.evaluate(() => window.changeNetwork());
        return listCertificates().size;
      },
      { interval: 2000 },
    )
    .toBe(2);
  await user.page.reload();
  await user.waitForText(".display", "UpgradeFloor is free");
  const [, privateKey = ""] = /PRIVATE KEY-+\n(.+)/.exec(credentials) ?? [];
  expect(sentMessages.join() + (await readLocalStorage(user))).not.toContain(privateKey);
});

test("the page is installable, and starts and talks while the server that it came from is down", async () => {
  await cluster.runCommand("group", "create", "Outage", "Truck 6", "Truck 7");
  const [origin = "", otherServer] = cluster.listServers();
  const [talker, listener] = await Promise.all([
    fixture.signIn("Truck 6", { server: origin }),
    fixture.signIn("Truck 7", { server: otherServer }),
  ]);
  const devtools = await talker.page.context().newCDPSession(talker.page);
  const { installabilityErrors } = await devtools.send("Page.getInstallabilityErrors");
  expect(installabilityErrors.filter(({ errorId }) => errorId !== "in-incognito")).toEqual([]);
  await talker.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));

  await cluster.stopServer(origin, "SIGKILL");
  const restarted = await fixture.openTab(talker, cluster.getUrl(origin));
  await talker.page.close();
  await restarted.waitForText(".display", "OutageFloor is free");
  await restarted.pressTalkKey();
  expect(await listener.listAudibleGroups()).toEqual(["Outage"]);

  const code = await cluster.addHandset("Truck 9");
  await cluster.stopServer(cluster.listServers()[1] ?? "", "SIGKILL");
  const newcomer = await fixture.openPage(`${cluster.getUrl(otherServer)}/#code=${code}`);
  await newcomer.waitForText("[role=alert]", "Your code still works: try again in a minute");
});
