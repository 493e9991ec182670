// The pages and the SIP gateway of test/upgrade/run.sh, which starts this file and upgrades the servers meanwhile.
import { execFile } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./browsers";
import { Cluster } from "./cluster";
import { PHONE } from "./fixture";
import { installNetworkFaults } from "./network";
import { installProbe } from "./probe";
import { SipPhone } from "./sip_phone";
import { synthesizeSpeech } from "./speech";
import { User } from "./user";

const GROUP = "clients";
const BURST_FRAMES = 75;
/** Promises P4 and P3: 200 ms during a planned change, and 1 s after a failure. */
const MAX_LOST_FRAMES = { planned: 10, failure: 50 };
/** Equals failureAftermath of the audit. */
const FAILURE_AFTERMATH_SECONDS = 2;
/** Exceeds the lifetime of a frame and the phone's jitter buffer. */
const PLAYOUT_MS = 1000;
const { UPGRADE_DIRECTORY = "", RINGTALK_URL = "", UPGRADE_SERVERS = "" } = process.env;
const getPath = (name: string) => path.join(UPGRADE_DIRECTORY, name);
const [OLD_BINARY, NEW_BINARY] = [getPath("ringtalk-old"), getPath("ringtalk-new")];

interface Burst {
  talker: string;
  token: string;
  startSeconds: number;
  endSeconds: number;
  /** The phone does not tell its own count, so that of its recording stands in. */
  sentFrameCount?: number;
  playedFrameCounts: number[];
}

async function runCommand<Output>(...commandLine: string[]): Promise<Output> {
  const options = { cwd: UPGRADE_DIRECTORY };
  const { stdout } = await promisify(execFile)(OLD_BINARY, [...commandLine, "--json"], options);
  return JSON.parse(stdout) as Output;
}

async function addHandset(name: string): Promise<string> {
  const { enrollment_code } = await runCommand<{ enrollment_code: string }>("handset", "add", name);
  await runCommand("member", "add", GROUP, name);
  return enrollment_code;
}

/** Opens url, and returns whether the script that it runs is that of this release. */
async function loadPage({ page }: User, url = RINGTALK_URL): Promise<boolean> {
  const response = page.waitForResponse("**/assets/main.js");
  await page.goto(url);
  const isNew = (await (await response).body()).equals(fs.readFileSync("dist/assets/main.js"));
  await new User(page).waitUntilReady();
  return isNew;
}

async function signIn(browser: Browser, name: string): Promise<User> {
  const context = await browser.newContext({ ...PHONE, permissions: ["microphone"] });
  await context.addInitScript(installProbe);
  await context.addInitScript(installNetworkFaults);
  const user = new User(await context.newPage());
  user.page.on("pageerror", (error) => expect.soft(error).toBeUndefined());
  expect(await loadPage(user, `${RINGTALK_URL}/#code=${await addHandset(name)}`)).toBe(false);
  await user.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  return user;
}

async function talkOnce(talker: User | SipPhone, pages: [User, User], phone: SipPhone): Promise<Burst> {
  const listeners = pages.filter((page) => page !== talker);
  const listener = listeners[0] ?? pages[0];
  await Promise.all(pages.map((page) => page.resetProbe()));
  const [startSeconds, phoneFrameCount] = [Date.now() / 1000, phone.countAudibleFrames()];
  if (talker instanceof User) {
    await talker.pressTalkKey();
    await talker.keepTalking(BURST_FRAMES);
    await talker.releaseTalkKey();
  } else {
    talker.typeKeys("*");
    await expect.poll(async () => (await listener.readProbe()).frames.length).toBeGreaterThan(BURST_FRAMES);
    talker.typeKeys("#");
  }
  await listener.page.waitForTimeout(PLAYOUT_MS);
  const probes = await Promise.all(listeners.map((page) => page.readProbe()));
  const playedFrameCounts = probes.map(({ frames }) => new Set(frames.map(({ sequence }) => sequence)).size);
  const burst = { token: probes[0]?.frames[0]?.token ?? "", startSeconds, endSeconds: Date.now() / 1000 };
  if (!(talker instanceof User)) return { ...burst, talker: "phone", playedFrameCounts };
  playedFrameCounts.push(phone.countAudibleFrames() - phoneFrameCount);
  const sentFrameCount = (await talker.readProbe()).encodedFrameCount;
  return { ...burst, talker: "page", sentFrameCount, playedFrameCounts };
}

/** Checks that each of bursts is stored whole, and that its listeners lost no more than the faults permit. */
async function checkBursts(bursts: Burst[]): Promise<void> {
  type Recording = { token: number; frame_count: number; is_complete: boolean };
  const commandLine = ["recording", "list", "--group", GROUP, "--limit=1000"];
  const { recordings } = await runCommand<{ recordings: Recording[] }>(...commandLine);
  const failures = fs
    .readFileSync(getPath("faults.txt"), "utf8")
    .split("\n")
    .filter((line) => line.includes(" failure "))
    .map((line) => line.split(" ").map(Number));
  const maxLostFrames = { planned: 0, failure: 0 };
  for (const burst of bursts) {
    const recording = recordings.find(({ token }) => String(token) === burst.token);
    const message = JSON.stringify({ burst, recording });
    const frameCount = burst.sentFrameCount ?? recording?.frame_count ?? 0;
    expect.soft(recording, message).toMatchObject({ is_complete: true });
    // The last frames that the microphone delivers can be from after the release.
    expect.soft(recording?.frame_count, message).toBeGreaterThanOrEqual(frameCount - 2);
    const isDuringFailure = failures.some(
      ([start = 0, end = 0]) =>
        burst.endSeconds > start && burst.startSeconds < end + FAILURE_AFTERMATH_SECONDS,
    );
    const severity = isDuringFailure ? "failure" : "planned";
    const lostFrameCount = (recording?.frame_count ?? 0) - Math.min(...burst.playedFrameCounts);
    expect.soft(lostFrameCount, message).toBeLessThanOrEqual(MAX_LOST_FRAMES[severity]);
    maxLostFrames[severity] = Math.max(maxLostFrames[severity], lostFrameCount);
  }
  console.log({ burstCount: bursts.length, maxLostFrames });
}

/** Leaves an alarm and a burst in the storage of an old page, from where the new page must send them. */
async function replacePageInDeadZone(user: User): Promise<void> {
  await user.pressTalkKey();
  await user.keepTalking(10);
  await user.setCoverage(false);
  await user.keepTalking(25);
  await user.releaseTalkKey();
  await user.raiseAlarm();
  await user.waitForText(".notices", "NOT SENT");
  await user.waitForDurableWrites();
  const readCachedScript = async () => (await (await fetch("/assets/main.js")).text()).length;
  await user.page.evaluate(() =>
    navigator.serviceWorker.ready.then((worker) => worker.update()).then(() => undefined),
  );
  await expect
    .poll(() => user.page.evaluate(readCachedScript))
    .toBe(fs.readFileSync("dist/assets/main.js", "utf8").length);
  expect(await loadPage(user)).toBe(true);
  // The dispatchers of the audit may have acknowledged it.
  await expect
    .poll(async () => JSON.stringify(await runCommand("alarm", "list", "--all")))
    .toContain('"cached"');
  const listNewest = () => runCommand("recording", "list", "--group", GROUP, "--limit=1");
  await expect.poll(listNewest).toMatchObject({ recordings: [{ talker: "cached", is_complete: true }] });
}

test("pages and a SIP gateway of the previous release talk throughout the upgrade", async () => {
  const cluster = Object.assign(new Cluster(), { tlsAuthorityPath: getPath("overlay/tls-ca.pem") });
  synthesizeSpeech(getPath("speech.wav"));
  const browser = await launchChromium(cluster, getPath("speech.wav"));
  onTestFinished(() => browser.close().then(() => cluster.close()));
  await runCommand("group", "create", GROUP);
  const pages: [User, User] = [await signIn(browser, "first"), await signIn(browser, "second")];
  const cachedPage = await signIn(browser, "cached");
  await cachedPage.page.goto(`${RINGTALK_URL}/healthz`);
  await promisify(execFile)(OLD_BINARY, ["enroll", await addHandset("phone"), "phone.credentials"], {
    cwd: UPGRADE_DIRECTORY,
  });
  const dialGroup = (binary: string) =>
    SipPhone.dialGroup(GROUP, binary, getPath("phone.credentials"), UPGRADE_SERVERS.split(","));
  let phone = await dialGroup(OLD_BINARY);
  onTestFinished(() => phone.close());
  const bursts: Burst[] = [];
  const talkInTurn = async (talkers: [User, User]) => {
    for (const talker of [...talkers, phone]) bursts.push(await talkOnce(talker, talkers, phone));
  };
  await talkInTurn(pages);
  fs.writeFileSync(getPath("clients-are-ready"), "");
  while (!fs.existsSync(getPath("upgrade-is-done"))) await talkInTurn(pages);

  expect(await loadPage(cachedPage), "the cache serves the previous release").toBe(false);
  await talkInTurn([cachedPage, pages[0]]);
  await replacePageInDeadZone(cachedPage);
  await talkInTurn([cachedPage, pages[0]]);
  await phone.close();
  phone = await dialGroup(NEW_BINARY);
  await talkInTurn([cachedPage, pages[0]]);
  await checkBursts(bursts);
}, 600_000);
