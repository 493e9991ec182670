// Messages between a page and a gateway. The Go side is internal/gateway/browser/protocol.go.
// Times are in milliseconds. Tokens are decimal strings in JSON because they exceed 2^53.

export const PROTOCOL_VERSION = 1;
export const FRAME_DURATION_MS = 20;

export const Priority = { normal: 1, high: 2, emergency: 3 } as const;
export type Priority = (typeof Priority)[keyof typeof Priority];

/** The state of client.Scanner, which the page stores and gives to each gateway. */
export interface Selection {
  selected?: string;
  /** In descending priority. */
  scanned?: string[];
  mixesAudio?: boolean;
  ignoresIncidents?: boolean;
  incidents?: { group: string; previous?: string }[];
}

export type Role = "crew" | "dispatcher" | "operator";

export interface Server {
  name: string;
  site: string;
  url: string;
}

export interface HandsetEvent {
  type:
    | "connected"
    | "disconnected"
    | "joined"
    | "left"
    | "interrupted"
    | "join_refused"
    | "queued"
    | "granted"
    | "lease_renewed"
    | "refused"
    | "floor_ended"
    | "burst_started"
    | "burst_ended";
  group: string;
  token: string;
  request?: number;
  position?: number;
  reason?: string;
  talker?: string;
  priority?: Priority;
  /** On the gateway's clock. */
  leaseExpiry?: number;
  error?: string;
}

export interface Profile {
  /** Empty if the directory has no record of the handset. */
  role: Role | "";
  /** Incidents first. */
  groups: string[];
  receiveOnly: string[];
  selection: Selection;
  /** The revision of the page's latest selection that the gateway has applied. */
  revision: number;
}

export type GatewayMessage =
  | { type: "pong"; sentAt: number; now: number }
  | { type: "servers"; servers: Server[] }
  | { type: "event"; event: HandsetEvent }
  | ({ type: "profile" } & Profile)
  | { type: "credentials"; credentials: string }
  | { type: "reply"; id: number; body?: unknown; error?: string }
  | { type: "draining" }
  | { type: "rejected"; error: string };

export type PageMessage =
  | {
      type: "hello";
      version: number;
      sentAt: number;
      credentials: string;
      instance: string;
      selection: Selection;
    }
  | { type: "ping"; sentAt: number }
  | { type: "selection"; selection: Selection; revision: number }
  | { type: "press"; group: string; request: number; priority: Priority; nextSequence: number }
  | { type: "release" | "abandon"; group: string }
  | { type: "call"; id: number; method: string; path: string; body?: unknown };

// JSON source text access, which TypeScript's library does not declare yet.
declare global {
  interface JSON {
    rawJSON(text: string): unknown;
  }
}

/** Parses a control message. A token in a reply from the admin API is a number, and becomes a string. */
export function parseMessage(text: string): GatewayMessage {
  return JSON.parse(text, (key, value: unknown, context?: { source: string }) =>
    key === "token" && typeof value === "number" ? context?.source : value,
  ) as GatewayMessage;
}

/** One Opus packet. */
export interface Frame {
  group: string;
  token: bigint;
  sequence: number;
  /** On the gateway's clock: the capture time of a sent frame, the expiry of a received one. */
  time: number;
  payload: Uint8Array;
}

const FRAME_HEADER_SIZE = 21;

export function encodeFrame(frame: Frame): Uint8Array<ArrayBuffer> {
  const group = new TextEncoder().encode(frame.group);
  const message = new Uint8Array(FRAME_HEADER_SIZE + group.length + frame.payload.length);
  const header = new DataView(message.buffer);
  header.setBigUint64(0, frame.token);
  header.setUint32(8, frame.sequence);
  header.setBigInt64(12, BigInt(Math.floor(frame.time)));
  header.setUint8(20, group.length);
  message.set(group, FRAME_HEADER_SIZE);
  message.set(frame.payload, FRAME_HEADER_SIZE + group.length);
  return message;
}

/** Throws RangeError if message is truncated. */
export function decodeFrame(message: ArrayBuffer): Frame {
  const header = new DataView(message);
  const groupLength = header.getUint8(20);
  return {
    token: header.getBigUint64(0),
    sequence: header.getUint32(8),
    time: Number(header.getBigInt64(12)),
    group: new TextDecoder().decode(new Uint8Array(message, FRAME_HEADER_SIZE, groupLength)),
    payload: new Uint8Array(message, FRAME_HEADER_SIZE + groupLength),
  };
}
