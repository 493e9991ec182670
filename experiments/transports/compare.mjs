// Usage: node compare.mjs SERVER_BINARY TRANSPORT..., while internal/testing/reflectlink runs.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { chromium } from "../../web/node_modules/playwright-core/index.mjs";

async function measureTransport(transport) {
  const [LINK_COUNT, BATCH_COUNT, BATCHES_PER_BURST, BATCH_SIZE, MAX_DELAY_MS] = [25, 400, 50, 300, 230];
  const hash = new Uint8Array(await (await fetch("/hash")).json());
  const retained = [];
  const openSocket = (host, link, receive) =>
    new Promise((resolve) => {
      const socket = new WebSocket(`wss://${host}:22703/socket?link=${link}`);
      Object.assign(socket, { binaryType: "arraybuffer", onopen: resolve, onmessage: ({ data }) => receive(data) });
    });
  const openWebTransport = async (host, link, receive) => {
    const options = { serverCertificateHashes: [{ algorithm: "sha-256", value: hash }] };
    const session = new WebTransport(`https://${host}:22701/?link=${link}`, options);
    retained.push(session);
    await session.ready;
    void session.datagrams.readable.pipeTo(new WritableStream({ write: (data) => receive(data.slice().buffer) }));
  };
  const script = `onrtctransform = ({ transformer: { readable, options } }) =>
    readable.pipeTo(new WritableStream({ write: ({ data }) => options.postMessage(data) }));`;
  const worker = new Worker(URL.createObjectURL(new Blob([script])));
  const openPeer = async (host, link, receive) => {
    const peer = new RTCPeerConnection();
    retained.push(peer);
    if (transport === "rtp") {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => receive(data);
      peer.addTransceiver("audio").receiver.transform = new RTCRtpScriptTransform(worker, port2, [port2]);
    } else {
      peer.createDataChannel("", { ordered: false, maxRetransmits: 0 }).onmessage = ({ data }) => receive(data);
    }
    await peer.setLocalDescription();
    const request = { method: "POST", body: peer.localDescription.sdp };
    const answer = await (await fetch(`/offer?link=${link}&transport=${transport}`, request)).text();
    await peer.setRemoteDescription({ type: "answer", sdp: answer.replaceAll("192.0.2.1", host) });
    while (peer.connectionState !== "connected") await new Promise((resolve) => setTimeout(resolve, 20));
  };
  const open = {
    websocket: openSocket,
    websockets: (...link) => Promise.all([1, 2, 3, 4].map(() => openSocket(...link))),
    webtransport: openWebTransport,
    datachannel: openPeer,
    rtp: openPeer,
  }[transport];
  const delays = Array.from({ length: LINK_COUNT }, () => Array(BATCH_COUNT).fill(Infinity));
  const openLink = (linkDelays, link) =>
    open(`192.0.2.${link + 2}`, link, (data) => {
      for (let offset = 0; offset < data.byteLength; offset += BATCH_SIZE) {
        const batch = new DataView(data, offset);
        const index = batch.getUint32(0);
        linkDelays[index] = Math.min(linkDelays[index], Date.now() - Number(batch.getBigUint64(4)));
      }
    });
  for (const [link, linkDelays] of delays.entries()) await openLink(linkDelays, link);
  await new Promise((resolve) => setTimeout(resolve, 3000));
  const body = JSON.stringify({ batchCount: BATCH_COUNT + 3, copyCount: transport === "websocket" ? 1 : 3 });
  const cpuMicrosPerBatch = await (await fetch("/run", { method: "POST", body })).json();
  const outcomes = delays.map((all) => all.slice(0, BATCH_COUNT).map((delay) => (delay > MAX_DELAY_MS ? "x" : ".")).join(""));
  const bursts = outcomes.flatMap((text) => text.match(new RegExp(`.{${BATCHES_PER_BURST}}`, "g")));
  return {
    transport,
    cpuMicrosPerBatch,
    missedBursts: `${bursts.filter((text) => text.includes("x")).length} of ${bursts.length}`,
    gapsOver200Ms: outcomes.join(".").match(/x{3,}/g)?.length ?? 0,
    medianDelay: delays.flat().sort((a, b) => a - b)[(LINK_COUNT * BATCH_COUNT) / 2],
  };
}

const [binary, ...transports] = process.argv.slice(2);
for (const transport of transports) {
  const server = spawn(binary, { stdio: "inherit" });
  await setTimeout(500);
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", args: ["--ignore-certificate-errors"] });
  const page = await browser.newPage();
  await page.goto("http://127.0.0.1:22700/");
  const timeout = setTimeout(150_000, `${transport}: timeout`, { ref: false });
  console.log(JSON.stringify(await Promise.race([page.evaluate(measureTransport, transport).catch(String), timeout])));
  await browser.close();
  server.kill();
  await once(server, "exit");
}
