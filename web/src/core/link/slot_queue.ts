import { Flag, type Bytes } from "./format";

const MAX_QUEUED_DATAGRAMS = 16;

/** Holds the page's datagrams until their slot. It is the twin of internal/network/pagelink/slot_queue.go. */
export class SlotQueue {
  private readonly datagrams: Bytes[] = [];
  private isProbeNext = false;

  /** datagram replaces a waiting one without messages, whose acknowledgement it repeats. */
  add(datagram: Bytes): void {
    if (!hasFlag(this.datagrams.at(-1), Flag.hasMessages)) this.datagrams.pop();
    if (this.datagrams.push(datagram) > MAX_QUEUED_DATAGRAMS) this.datagrams.shift();
  }

  /** Returns the payload of the next slot. A free slot after an urgent datagram gets a probe of one byte. */
  take(): Bytes | undefined {
    const payload = this.datagrams.shift() ?? (this.isProbeNext ? new Uint8Array(1) : undefined);
    this.isProbeNext = hasFlag(payload, Flag.isUrgent);
    return payload;
  }
}

function hasFlag(datagram: Bytes | undefined, flag: number): boolean {
  return ((datagram?.[0] ?? 0) & flag) !== 0;
}
