import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { expect } from "vitest";
import { reservePort } from "./ports";

const PASSWORD = "a-password-for-tests";
const WAV_HEADER_SIZE = 44;
/** 20 ms of decoded G.711. */
const FRAME_BYTES = 320;
const BARESIP_CONFIG = `sip_listen 127.0.0.1:0
net_interface 127.0.0.1
module_path /usr/lib/baresip/modules
audio_source ausine,600
audio_player aubridge,output
audio_alert aubridge,alert
ausrc_srate 48000
ausrc_channels 2
snd_path .
${["stdio", "g711", "ausine", "aubridge", "sndfile"].map((name) => `module ${name}.so`).join("\n")}
module_tmp account.so
module_app menu.so
`;

/** baresip in a call through its own SIP gateway. Its microphone is a constant tone. */
export class SipPhone {
  private constructor(
    private readonly directory: string,
    readonly typeKeys: (keys: string) => void,
    /** Ends the gateway, and with it the call, and then the phone. */
    readonly close: () => Promise<void>,
  ) {}

  /** binary runs the gateway, for the handset whose credentials are in credentialsPath, named NAME.credentials. */
  static async dialGroup(group: string, binary: string, credentialsPath: string, servers: string[]) {
    const directory = fs.mkdtempSync(`${credentialsPath}.`);
    const { port, lock } = await reservePort();
    const listen = `127.0.0.1:${port}`;
    const account = { credentials_file: credentialsPath, password: PASSWORD };
    for (const [name, content] of Object.entries({
      "sip.yaml": JSON.stringify({ listen, servers, accounts: [account] }),
      config: BARESIP_CONFIG,
      accounts: `<sip:${path.parse(credentialsPath).name}@${listen}>;auth_pass=${PASSWORD};regint=0\n`,
    }))
      fs.writeFileSync(path.join(directory, name), content, { mode: 0o600 });
    const log = fs.openSync(path.join(directory, "gateway.log"), "w");
    const gateway = spawn(binary, ["sip", "--config", "sip.yaml"], {
      cwd: directory,
      stdio: ["ignore", log, log],
    });
    const phone = spawn("baresip", ["-4", "-f", directory], { cwd: directory });
    const exits = [gateway, phone].map((child) => once(child, "exit"));
    let output = "";
    phone.stdout.on("data", (text) => (output += String(text)));
    phone.stderr.resume(); // baresip blocks once the pipe is full of its status lines.
    const close = async () => {
      gateway.kill();
      await exits[0];
      phone.kill("SIGKILL");
      lock.close();
    };
    try {
      await expect.poll(() => output).toContain("baresip is ready");
      phone.stdin.write(`/dial ${group}\n`);
      await expect.poll(() => output).toContain("Call established");
    } catch (error) {
      await close();
      throw error;
    }
    return new SipPhone(directory, (keys) => phone.stdin.write(keys), close);
  }

  /** Returns how many of the frames that the phone has played were not silent. */
  countAudibleFrames(): number {
    const name = fs.readdirSync(this.directory).find((file) => file.endsWith("-dec.wav"));
    const content = name ? fs.readFileSync(path.join(this.directory, name)) : Buffer.alloc(0);
    let count = 0;
    for (let offset = WAV_HEADER_SIZE; offset < content.length; offset += FRAME_BYTES) {
      // G.711 decodes silence to a constant that need not be zero.
      const frame = content.subarray(offset, offset + FRAME_BYTES);
      if (frame.some((byte, index) => byte !== frame[index % 2])) count++;
    }
    return count;
  }
}
