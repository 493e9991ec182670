// The datagrams of a link. internal/network/pagelink/format.go describes them.

const MAX_DATAGRAM_SIZE = 1170;
const FIXED_HEADER_SIZE = 6;
/** The room for encoded messages. Each varint of the header takes at most 8 bytes. */
export const MAX_MESSAGE_BYTES = MAX_DATAGRAM_SIZE - FIXED_HEADER_SIZE - 2 * 8;
const VARINT_BASE = 128;

export const Flag = { needsAck: 1, hasEcho: 2, isUrgent: 4, isOverdue: 8 } as const;

export type Bytes = Uint8Array<ArrayBuffer>;
/** One WebSocket message. The binary ones are audio. */
export type Message = string | Bytes;

export interface Header {
  flags: number;
  /** The low 16 bits of the sender's clock, and the peer's sentAt plus the time since its arrival. */
  sentAt: number;
  echo: number;
  /** The milliseconds within which further messages follow, or zero if that is unknown. */
  nextDelay: number;
  /** Acknowledges the peer's messages below this index. */
  receivedCount: number;
  firstIndex: number;
}

function encodeVarint(value: number): number[] {
  if (value < VARINT_BASE) return [value];
  return [(value % VARINT_BASE) + VARINT_BASE, ...encodeVarint(Math.floor(value / VARINT_BASE))];
}

function joinParts(parts: ArrayLike<number>[]): Bytes {
  const joined = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  parts.reduce((offset, part) => (joined.set(part, offset), offset + part.length), 0);
  return joined;
}

export function encodeMessage(message: Message): Bytes {
  const content = typeof message === "string" ? new TextEncoder().encode(message) : message;
  return joinParts([encodeVarint(2 * content.length + Number(content === message)), content]);
}

export function encodeDatagram(header: Header, encodedMessages: Bytes[]): Bytes {
  const { flags, sentAt, echo, nextDelay, receivedCount, firstIndex } = header;
  const fixedFields = [flags, sentAt >> 8, sentAt, echo >> 8, echo, nextDelay];
  return joinParts([fixedFields, encodeVarint(receivedCount), encodeVarint(firstIndex), ...encodedMessages]);
}

/** Returns undefined if datagram is malformed. Each binary message has a buffer of its own. */
export function parseDatagram(datagram: Bytes): (Header & { messages: Message[] }) | undefined {
  let offset = FIXED_HEADER_SIZE;
  const readVarint = (): number => {
    const byte = datagram[offset++] ?? NaN;
    return byte >= VARINT_BASE ? byte - VARINT_BASE + VARINT_BASE * readVarint() : byte;
  };
  const [receivedCount, firstIndex] = [readVarint(), readVarint()];
  const messages: Message[] = [];
  while (offset < datagram.length) {
    const prefix = readVarint();
    const content = datagram.slice(offset, (offset += Math.floor(prefix / 2)));
    messages.push(prefix % 2 === 1 ? content : new TextDecoder().decode(content));
  }
  if (offset !== datagram.length || ![receivedCount, firstIndex].every(Number.isSafeInteger))
    return undefined;
  const view = new DataView(datagram.buffer, datagram.byteOffset);
  const [flags, sentAt, echo] = [view.getUint8(0), view.getUint16(1), view.getUint16(3)];
  return { flags, sentAt, echo, nextDelay: view.getUint8(5), receivedCount, firstIndex, messages };
}

/** What a browser needs to connect to a gateway's UDP port. */
export interface Offer {
  address: string;
  port: number;
  user: string;
  password: string;
  fingerprint: string;
}

/** A message of the link itself, which uses only the WebSocket. index is that of the next message on it. */
export interface Control {
  offer?: Offer;
  fingerprint?: string;
  index?: number;
}

export function encodeControl(control: Control): string {
  return JSON.stringify({ type: "link", ...control });
}

export function parseControl(message: Message): Control | undefined {
  const isControl = typeof message === "string" && message.startsWith('{"type":"link",');
  return isControl ? (JSON.parse(message) as Control) : undefined;
}
