import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { expect, onTestFinished, test } from "vitest";
import { Fixture } from "./fixture";
import { reservePort } from "./ports";
import { computeSimilarity, MIN_SIMILARITY, trimSilence } from "./speech";

const fixture = new Fixture(3);
const { cluster } = fixture;

const [VOICE, AUTHENTICATE, HEADER_SIZE, FRAME_MS] = [1, 2, 6, 20];
const TERMINATOR_FLAG = 0x2000;

function runInDirectory(program: string, ...commandLine: string[]): string {
  return execFileSync(program, commandLine, { cwd: cluster.directory, encoding: "utf8", stdio: "pipe" });
}

/** Starts a gateway with one account. */
async function startGateway(name: string): Promise<{ port: number; password: string }> {
  const [{ port, lock }, credentials] = [await reservePort(), "accounts/app.credentials"];
  fs.mkdirSync(path.join(cluster.directory, "accounts"));
  const code = await cluster.addHandset(name);
  runInDirectory(cluster.binary, "enroll", "--url", cluster.getUrl(), code, credentials);
  const password = runInDirectory(cluster.binary, "mumble", "password", credentials).trim().split(" ").at(-1);
  const request = "req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=localhost";
  runInDirectory("openssl", ...request.split(" "));
  const servers = [new URL(cluster.getUrl()).host];
  const config = { listen: `127.0.0.1:${port}`, servers, certificate_file: "tls.pem", key_file: "tls.key" };
  fs.writeFileSync(path.join(cluster.directory, "mumble.yaml"), JSON.stringify(config));
  const env = { STATE_DIRECTORY: cluster.directory };
  const gateway = spawn(cluster.binary, ["mumble"], { cwd: cluster.directory, env });
  onTestFinished(async () => {
    gateway.kill("SIGKILL");
    await once(gateway, "exit");
    lock.close();
  });
  let log = "";
  gateway.stderr.on("data", (chunk: Buffer) => (log += chunk.toString()));
  await expect.poll(() => log).toContain("Mumble gateway started");
  return { port, password: password ?? "" };
}

/** Stands in for a Mumble app, and keeps the Opus packets of one transmission. */
class MumbleApp {
  readonly packets: Buffer[] = [];
  hasEnded = false;
  private readonly socket: tls.TLSSocket;
  private unread = Buffer.alloc(0);

  constructor(port: number, name: string, password: string) {
    const ca = fs.readFileSync(path.join(cluster.directory, "tls.pem"));
    this.socket = tls.connect({ host: "127.0.0.1", servername: "localhost", port, ca }).setNoDelay();
    this.socket.on("data", (chunk: Buffer) => {
      this.readMessages(chunk);
    });
    onTestFinished(() => void this.socket.destroy());
    const encodeText = (field: number, text: string) => [(field << 3) | 2, text.length, ...Buffer.from(text)];
    const supportsOpus = [5 << 3, 1];
    this.sendMessage(AUTHENTICATE, [...encodeText(1, name), ...encodeText(2, password), ...supportsOpus]);
  }

  async transmit(packets: Buffer[]): Promise<void> {
    const start = Date.now();
    for (const [index, packet] of packets.entries()) {
      await sleep(Math.max(0, start + index * FRAME_MS - Date.now()));
      const length = 0x8000 | packet.length | (index === packets.length - 1 ? TERMINATOR_FLAG : 0);
      this.sendMessage(VOICE, [0x80, 0, length >> 8, length & 0xff, ...packet]);
    }
  }

  private sendMessage(type: number, payload: number[]): void {
    this.socket.write(Buffer.from([0, type, 0, 0, payload.length >> 8, payload.length & 0xff, ...payload]));
  }

  private readMessages(chunk: Buffer): void {
    this.unread = Buffer.concat([this.unread, chunk]);
    while (this.unread.length >= HEADER_SIZE) {
      const end = HEADER_SIZE + this.unread.readUInt32BE(2);
      if (this.unread.length < end) return;
      if (this.unread.readUInt16BE() === VOICE) this.readVoice(this.unread.subarray(HEADER_SIZE, end));
      this.unread = this.unread.subarray(end);
    }
  }

  /** The user, the sequence number and the length each have one or two bytes in a short burst. */
  private readVoice(datagram: Buffer): void {
    let [offset, value] = [1, 0];
    for (let field = 0; field < 3; field++) {
      const size = datagram.readUInt8(offset) < 0x80 ? 1 : 2;
      value = datagram.readUIntBE(offset, size) & 0x3fff;
      offset += size;
    }
    if (value & TERMINATOR_FLAG) this.hasEnded = true;
    else if (!this.hasEnded) this.packets.push(datagram.subarray(offset));
  }
}

test("a page's speech reaches a Mumble app, and the page hears the app repeat it", async () => {
  await cluster.runCommand("group", "create", "Pockets", "Truck 2", "Phone 1");
  const { port, password } = await startGateway("Phone 1");
  const page = await fixture.signIn("Truck 2");
  const app = new MumbleApp(port, "Phone 1", password);
  await expect
    .poll(async () => JSON.stringify(await cluster.showGroup("Pockets")))
    .toMatch(/"Phone 1"[^}]*"listening"/);

  await page.pressTalkKey();
  await page.keepTalking(200);
  await page.releaseTalkKey();
  await expect.poll(() => app.hasEnded).toBe(true);
  const sentCount = (await page.readProbe()).encodedFrameCount;
  await app.transmit(app.packets);
  const heard = await page.waitForSilence();
  console.info({ sentCount, appCount: app.packets.length, heardCount: heard.frames.length });
  const similarity = computeSimilarity(trimSilence(heard.outputLevels), fixture.speechLevels);
  expect(similarity).toBeGreaterThan(MIN_SIMILARITY);
});
