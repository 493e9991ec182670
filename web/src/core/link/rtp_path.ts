import type { Bytes, Offer } from "./format";

/** PCMU, which costs nearly nothing to encode. Its packet time sets how often the page can send. */
const PAYLOAD_TYPE = 0;
const SLOT_INTERVAL_MS = 10;
/** Equals rtpconn.SourceID. */
const GATEWAY_SOURCE_ID = 1;

export interface PathListener {
  /** Called when sendDatagram can be used. */
  handleOpen(): void;
  handleDatagram(datagram: Bytes): void;
}

/** Exchanges datagrams with a gateway, as the payloads of a WebRTC audio track. */
export class RtpPath {
  private readonly peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  private readonly worker = new Worker("/assets/transform.js");
  private readonly silence: ConstantSourceNode;

  /** The track has frames, and the page can thus send, only while context is running. */
  constructor(
    private readonly context: AudioContext,
    listener: PathListener,
  ) {
    const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
    this.silence = new ConstantSourceNode(context, { offset: 0 });
    this.silence.connect(destination);
    this.silence.start();
    const { sender, receiver } = this.peer.addTransceiver(destination.stream.getTracks()[0] ?? "audio");
    sender.transform = new RTCRtpScriptTransform(this.worker, "send");
    receiver.transform = new RTCRtpScriptTransform(this.worker, "receive");
    this.worker.onmessage = ({ data }: MessageEvent<Bytes>) => listener.handleDatagram(data);
    this.peer.onconnectionstatechange = () => {
      if (this.peer.connectionState === "connected") listener.handleOpen();
    };
  }

  static isSupported(): boolean {
    return "RTCPeerConnection" in window && "RTCRtpScriptTransform" in window;
  }

  /** Starts to connect, and returns the fingerprint of the page's certificate. */
  async connect(offer: Offer): Promise<string> {
    await this.peer.setLocalDescription();
    const readAttribute = (pattern: RegExp) => pattern.exec(this.peer.localDescription?.sdp ?? "")?.[1] ?? "";
    await this.peer.setRemoteDescription({
      type: "answer",
      sdp: buildAnswer(offer, readAttribute(/a=mid:(\S+)/)),
    });
    return readAttribute(/a=fingerprint:sha-256 (\S+)/);
  }

  sendDatagram(datagram: Bytes): void {
    if (this.context.state === "running") this.worker.postMessage(datagram);
  }

  close(): void {
    this.worker.onmessage = this.peer.onconnectionstatechange = null;
    this.peer.getSenders().forEach(({ track }) => track?.stop());
    this.peer.close();
    this.worker.terminate();
    this.silence.stop();
    this.silence.disconnect();
  }
}

/** The gateway is an ICE lite agent and the DTLS client. It accepts no header extension. */
function buildAnswer({ address, port, user, password, fingerprint }: Offer, mediaId: string): string {
  const lines = [
    "v=0",
    "o=- 1 1 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=ice-lite",
    `a=group:BUNDLE ${mediaId}`,
    `m=audio 9 UDP/TLS/RTP/SAVPF ${PAYLOAD_TYPE}`,
    "c=IN IP4 0.0.0.0",
    `a=mid:${mediaId}`,
    `a=ice-ufrag:${user}`,
    `a=ice-pwd:${password}`,
    `a=fingerprint:sha-256 ${fingerprint}`,
    "a=setup:active",
    "a=sendrecv",
    "a=rtcp-mux",
    `a=rtpmap:${PAYLOAD_TYPE} PCMU/8000`,
    `a=ptime:${SLOT_INTERVAL_MS}`,
    `a=ssrc:${GATEWAY_SOURCE_ID} cname:gateway`,
    `a=candidate:1 1 udp 2130706431 ${address} ${port} typ host`,
    "a=end-of-candidates",
  ];
  return lines.map((line) => `${line}\r\n`).join("");
}
