import { readUptime } from "../base/clock";
import { encodeControl, type Message, type Offer } from "./format";
import { RtpPath } from "./rtp_path";
import { Stream } from "./stream";

const MAX_SEND_BUFFER_BYTES = 2 * 1024 * 1024;

export interface LinkListener {
  handleMessage(message: string | ArrayBuffer): void;
  handleClose(): void;
}

/** A WebSocket to a gateway, whose messages travel as datagrams wherever the browser and the network allow that. */
export class Link {
  private readonly socket: WebSocket;
  private readonly stream: Stream;
  private readonly lifetime = new AbortController();
  private readonly unreadMessages: Message[] = [];
  private path: RtpPath | undefined;

  /** Without audioContext, which paces the datagrams, the link uses only the WebSocket. */
  constructor(
    url: string,
    private readonly audioContext: AudioContext | undefined,
    private readonly listener: LinkListener,
  ) {
    this.stream = new Stream({
      writeSocket: (message) => this.socket.send(message),
      sendDatagram: (datagram) => this.path?.sendDatagram(datagram),
      deliver: (message) => this.unreadMessages.push(message),
    });
    this.socket = new WebSocket(url);
    this.socket.binaryType = "arraybuffer";
    this.socket.onclose = () => listener.handleClose();
    this.socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      const offer = this.stream.receiveSocketMessage(
        typeof data === "string" ? data : new Uint8Array(data),
      )?.offer;
      if (offer)
        this.openPath(offer).catch((error: unknown) => console.warn("Opening WebRTC failed:", error));
      this.dispatchMessages();
    };
    // A browser still sends the WebSocket's data after these events, but no datagram.
    const [fallBack, options] = [() => this.fallBack(), { signal: this.lifetime.signal }];
    addEventListener("pagehide", fallBack, options);
    document.addEventListener("freeze", fallBack, options);
    audioContext?.addEventListener("statechange", fallBack, options);
  }

  get usesDatagrams(): boolean {
    return this.stream.usesDatagrams;
  }

  /** The messages of one task share a datagram. Binary messages are always urgent. */
  send(message: Message, isUrgent: boolean): void {
    this.stream.queue(message);
    if (isUrgent) this.stream.expedite();
    queueMicrotask(() => this.advance());
    if (this.socket.bufferedAmount > MAX_SEND_BUFFER_BYTES) this.listener.handleClose();
  }

  /** Sends what is due. Call it at least every 20 ms. */
  advance(): void {
    if (this.lifetime.signal.aborted) return;
    const now = readMillis();
    this.stream.flush(now);
    this.stream.advance(now);
  }

  close(): void {
    if (this.lifetime.signal.aborted) return;
    this.fallBack();
    this.lifetime.abort();
    this.unreadMessages.length = 0;
    this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    this.path?.close();
  }

  private fallBack(): void {
    this.stream.flush(readMillis());
    this.stream.fallBack(readMillis());
  }

  private async openPath(offer: Offer): Promise<void> {
    if (!this.audioContext || this.path || !RtpPath.isSupported()) return;
    this.path = new RtpPath(this.audioContext, {
      handleOpen: () => this.stream.openPath(readMillis()),
      handleDatagram: (datagram) => {
        this.stream.receiveDatagram(readMillis(), datagram);
        this.dispatchMessages();
      },
    });
    const fingerprint = await this.path.connect(offer);
    if (!this.lifetime.signal.aborted) this.socket.send(encodeControl({ fingerprint }));
  }

  private dispatchMessages(): void {
    queueMicrotask(() => this.advance());
    for (let message; (message = this.unreadMessages.shift()) !== undefined;)
      this.listener.handleMessage(typeof message === "string" ? message : message.buffer);
  }
}

function readMillis(): number {
  return Math.floor(readUptime());
}
