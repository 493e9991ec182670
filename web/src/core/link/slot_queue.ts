import { Flag, parseDatagram, type Bytes } from "./format";

const MAX_QUEUED_DATAGRAMS = 16;
const MAX_WINDOW_SHIFT = 2;

/** Holds the page's datagrams until their slot. It is the twin of internal/network/pagelink/slot_queue.go. */
export class SlotQueue {
  private datagrams: { content: Bytes; firstIndex: number; endIndex: number }[] = [];
  /** Follows the latest message that has had a slot. */
  private takenIndex = 0;
  private isProbeNext = false;
  /** Copies and repairs take turns with new messages. */
  private isCopyNext = false;

  /** content replaces the datagrams without messages, and those whose new messages it repeats. */
  add(content: Bytes): void {
    const { firstIndex = 0, messages = [] } = parseDatagram(content) ?? {};
    const endIndex = firstIndex + messages.length;
    this.datagrams = this.datagrams.filter((old) => {
      const isCovered =
        endIndex > old.endIndex && firstIndex <= Math.min(this.takenIndex, old.firstIndex + MAX_WINDOW_SHIFT);
      return !isCovered && old.firstIndex < old.endIndex;
    });
    if (this.datagrams.push({ content, firstIndex, endIndex }) > MAX_QUEUED_DATAGRAMS) this.datagrams.shift();
  }

  /** Returns the payload of the next slot. A free slot after an urgent datagram gets a probe of one byte. */
  take(): Bytes | undefined {
    const position = this.isCopyNext
      ? 0
      : this.datagrams.findIndex(({ endIndex }) => endIndex > this.takenIndex);
    const [taken] = this.datagrams.splice(Math.max(position, 0), 1);
    if (taken) this.isCopyNext = taken.endIndex > this.takenIndex;
    const payload = taken?.content ?? (this.isProbeNext ? new Uint8Array(1) : undefined);
    this.takenIndex = Math.max(this.takenIndex, taken?.endIndex ?? 0);
    this.isProbeNext = ((payload?.[0] ?? 0) & Flag.isUrgent) !== 0;
    return payload;
  }
}
