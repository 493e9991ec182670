// Messages between a page and a gateway. The Go side is internal/gateway/browser/protocol.go.
// Times are in milliseconds. Tokens are decimal strings in JSON because they exceed 2^53.
import { inflateSync } from "fflate";
import { decodeBase64 } from "../base/bytes";

export const PROTOCOL_VERSION = 3;
export const FRAME_DURATION_MS = 20;
/** Equals floor.MaxFrameLifetime. */
export const MAX_FRAME_LIFETIME_MS = 1000;
/** Matches wire.siteFallbackPrefix and wire.serverFallbackPrefix. */
export const FALLBACK_PREFIX = /^_fallback[-@]/;

export const Priority = { normal: 1, high: 2, emergency: 3 } as const;
export type Priority = (typeof Priority)[keyof typeof Priority];

/** Equals client.Fallback. */
export interface FallbackState {
  group?: string;
  isActive?: boolean;
  availableGroups?: string[];
  /** A gateway of the previous release omits the field. */
  unavailableGroups?: string[] | null;
}

/** The state of client.Scanner, which the page stores and gives to each gateway. */
export interface Selection {
  selected?: string;
  /** In descending priority. */
  scanned?: string[];
  mixesAudio?: boolean;
  ignoresIncidents?: boolean;
  ignoresAssignment?: boolean;
  assigned?: Assignment;
  incidents?: { group: string; previous?: string; openedAtMs?: number }[];
}

/** client.Assignment: the handset's profile and its broadcast groups. Only a gateway changes it. */
export interface Assignment {
  homeGroup?: string;
  scanGroups?: string[];
  emergencyGroup?: string;
  isLocked?: boolean;
  broadcastGroups?: string[];
  dispatcher?: string;
}

/** A group of the handset and peer. The gateway has joined it while it is active. */
export interface PrivateCall {
  group: string;
  peer: string;
  /** In Unix milliseconds. It rises with each use of the call. */
  openedAt: number;
  isActive: boolean;
}

/**
 * A "standby" gateway only announces the start of each burst. A "listening" one sends the frames, and the
 * "primary" one also finds the bursts that the page has missed.
 */
export type Mode = "standby" | "listening" | "primary";

export type Role = "crew" | "dispatcher" | "operator";

export interface Server {
  name: string;
  site: string;
  url: string;
}

/** The servers that carry the page's group. site is that of the origin. */
export interface StoredPlacement {
  site: string;
  servers: Server[];
}

/** Why the servers refuse a page: its certificate, key, date or protocol version, or anything else. */
export type Rejection = "revoked" | "expired" | "missing_key" | "clock" | "version" | "other";

export interface FloorRequest {
  handset: string;
  priority: Priority;
}

export interface Floor {
  group: string;
  /** False if the group's controller does not answer. The other fields are then unknown. */
  isAvailable: boolean;
  token: string;
  holder?: FloorRequest;
  queue?: FloorRequest[];
}

export type AlarmState = "not_sent" | "stored" | "shown" | "acknowledged";

export interface AlarmLocation {
  latitude: number;
  longitude: number;
  accuracyMeters: number;
  measuredAt: string;
}

/** client.Alarm. Times are in RFC 3339. */
export interface Alarm {
  handset: string;
  id: string;
  /** Increases with each press. An acknowledgement covers only the sequence that it names. */
  sequence: number;
  pressCount: number;
  /** Empty if the handset had no group. */
  group: string;
  /** The latest press, on the sender's clock and on a server's. */
  raisedAt: string;
  receivedAt?: string;
  location?: AlarmLocation;
  state: AlarmState;
  isWithdrawn?: boolean;
  isWithdrawalStored?: boolean;
  /** Only the sender's page sets these two, on its own clock. When it saw the withdrawal stored with the alarm open. */
  withdrawalStoredAt?: string;
  acknowledgementSeenAt?: string;
  acknowledgedBy?: string;
  acknowledgedAt?: string;
  /** Only a console gets these. A gateway of the previous release needs needsResolution in "acknowledge_alarm". */
  needsResolution?: boolean;
  resolvedBy?: string;
  notes?: { dispatcher: string; id: string; time: string; text: string }[];
  isUnconfirmed?: boolean;
}

export function getAlarmKey(alarm: Alarm): string {
  return `${alarm.id} ${alarm.handset}`;
}

export interface RecordingInfo {
  group: string;
  token: string;
  talker: string;
  /** The talker's name with its display name at startedAt. Only a console's search knows it. */
  talkerLabel?: string;
  priority: Priority;
  isOrder?: boolean;
  /** In RFC 3339. */
  startedAt: string;
  /** Only a voice message has it, which was spoken then and reached the servers at startedAt. */
  capturedAt?: string;
  frameCount: number;
  /** False while frames are missing from the recording. */
  isComplete: boolean;
  /** False if the group is not recorded. */
  isAvailable: boolean;
}

export interface MissedBurst extends RecordingInfo {
  reason: string;
  playedFrameCount: number;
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
    | "burst_ended"
    | "frames_confirmed"
    | "live_lost"
    | "live_restored"
    | "burst_stored"
    | "burst_not_stored"
    | "burst_missed"
    | "alarm_changed";
  group: string;
  token: string;
  request?: number;
  position?: number;
  reason?: string;
  talker?: string;
  priority?: Priority;
  isOrder?: boolean;
  /** On the gateway's clock. */
  leaseExpiry?: number;
  /** A "burst_ended" has it only if the talker has stated the end, so that no upload can extend the burst. */
  frameCount?: number;
  /** The gateway expects a "confirm_end" for this "burst_ended". */
  requestsConfirmation?: boolean;
  /** Of a grant, in base64. An upload presents it. */
  ticket?: string;
  rejection?: Rejection;
  alarm?: Alarm;
  recording?: RecordingInfo;
}

export interface Profile {
  /** Empty if the directory has no record of the handset. */
  role: Role | "";
  /** Incidents first. */
  groups: string[];
  receiveOnly: string[];
  /** The groups in which the handset cannot pre-empt, with the highest priority that it gets. */
  priorityLimits?: [group: string, limit: Priority][] | null;
  /** The latest memberships that have ended, with the time in Unix milliseconds. */
  endedGroups?: [group: string, endedAt: number][];
  /** Oldest first. */
  calls?: PrivateCall[] | null;
  /** Of two profiles, the newer one has the greater text. */
  version: string;
  selection: Selection;
  /** The revision of the page's latest selection that the gateway has applied. */
  revision: number;
}

export type GatewayMessage =
  | { type: "pong"; sentAt: number; now: number; isStalling?: boolean }
  | { type: "servers"; servers: Server[] }
  | { type: "event"; event: HandsetEvent }
  | ({ type: "profile" } & Profile)
  | { type: "fallback"; fallback: FallbackState }
  | { type: "delegation_request"; request: string; offersPlacement?: boolean }
  /** The servers that carry the page's group. The answer to "locate" also names its sender. */
  | { type: "placement"; servers: Server[]; sender?: Server }
  | { type: "announcement"; group: string }
  | { type: "keepalive" }
  | { type: "congestion"; isCongested: boolean }
  | { type: "busy"; isBusy: boolean }
  | { type: "floor"; floor: Floor }
  | { type: "alarms"; alarms: Alarm[]; isCurrent: boolean }
  /** The dispatcher had no access at the time of the click. */
  | { type: "acknowledgement_refused"; alarm: Alarm }
  /** The gateway gets no alarms from these servers, so a console watches them itself. */
  | { type: "unreachable_servers"; servers: Server[]; isSample: boolean }
  | ({ type: "reply"; id: number } & Reply)
  /** "read_reply" with id returns the fragments of a message. */
  | { type: "large_message"; id: number }
  /** The gateway joins a new incident when the page has answered with "selection". */
  | { type: "selection_request" }
  /** The certificate of issuedAt precedes the server's step of a CA key rotation. The page answers with "renewed". */
  | { type: "renewal_due"; issuedAt: number }
  | { type: "draining" }
  | { type: "rejected"; rejection?: Rejection };

/** content is the JSON text of a GatewayMessage, compressed with raw DEFLATE, in base64. */
interface CompressedMessage {
  type: "compressed";
  content: string;
}

export interface Reply {
  body?: unknown;
  error?: string;
  /** The HTTP status of an error of the admin API. */
  status?: number;
  /** A part of the JSON text of a reply that exceeds the call's fragmentSize. "read_reply" requests the next. */
  fragment?: string;
  isLast?: boolean;
}

/** A message that the gateway answers with one reply. */
export type Call =
  | { type: "call"; method: string; path: string; body?: unknown }
  | { type: "renew"; bearerToken: string; content: string }
  | { type: "download"; path: string }
  | { type: "list_recordings" | "fetch_recording" | "order_status"; group: string; token: string }
  /** The reply says that the answer is stored. Without readBackToken it is an acknowledgement. */
  | { type: "answer_order"; group: string; token: string; readBackToken?: string; age: number };

/** A call, or one step in the transfer of a large message. */
export type Request =
  | (Call & { fragmentSize?: number })
  | { type: "read_reply"; fragmentSize: number }
  | { type: "fragment"; text: string; isLast: boolean };

/** The page's permission for a gateway to act as its handset, for the time in the gateway's request. In base64. */
export interface Delegation {
  certificate: string;
  authorityKeys: string[];
  signature: string;
}

/** Why the page plays no audio. */
export type OutputState = "sound_off" | "suspended";

export interface Hello {
  instance: string;
  /** If set, the gateway does not report that the handset has not joined a group. */
  hasOtherTabs?: boolean;
  selection: Selection;
  /** The gateway reports as missed each later burst of these groups that it does not deliver. */
  lastTokens?: [group: string, token: string][];
}

/** The tokens of group with afterToken < token <= lastToken. The primary gateway reports their bursts as missed. */
export type OpenRange = [group: string, afterToken: string, lastToken: string];

export type PageMessage =
  | ({
      type: "hello";
      version: number;
      sentAt: number;
      delegation: Delegation;
      output?: OutputState;
      statesOutput: true;
    } & Hello)
  /** May precede the hello, which then has the same delegation. The gateway answers with "placement". */
  | { type: "locate"; delegation: Delegation; selection: Selection }
  | { type: "delegation"; delegation: Delegation }
  /** Causes a "delegation_request". */
  | { type: "renewed" }
  | {
      type: "ping";
      sentAt: number;
      linkDelay: number;
      wallClockOffset: number;
      isLate: boolean;
      output?: OutputState;
    }
  | ({ type: "mode"; mode: Mode; openRanges?: OpenRange[] } & Pick<Hello, "lastTokens" | "hasOtherTabs">)
  /** The page is unloading, and has reported all that it played. */
  | { type: "mode"; mode: "primary"; isClosing: true }
  | { type: "selection"; selection: Selection; revision: number }
  | {
      type: "press";
      group: string;
      request: number;
      priority: Priority;
      nextSequence: number;
      /** On the gateway's clock, which refuses a press that arrives later. */
      deadline: number;
      isOrder?: boolean;
      /** A grant that was pre-empted before it reached the page. The request returns to the queue. */
      declinedToken?: string;
    }
  /** request is set if the press was made through another gateway, and sealedToken if no other has had its frames. */
  | { type: "release"; group: string; request?: number; sealedToken?: string }
  /** The page will play no further frame up to token. */
  | { type: "confirm_end"; group: string; token: string }
  | { type: "abandon"; group: string }
  | { type: "watch_alarms" }
  | { type: "watch"; groups: string[] }
  | { type: "alarm" | "alarm_shown"; alarm: Alarm }
  /** Only asks for the alarm, which the gateway sends if it is acknowledged. */
  | { type: "alarm_shown"; alarm: Pick<Alarm, "handset" | "id"> & { sequence: 0 } }
  /** age is the time since the dispatcher's click. */
  | { type: "acknowledge_alarm"; alarm: Alarm; age: number }
  | { type: "unheard"; group: string; token: string; reason: string }
  | { type: "played"; group: string; token: string; frameCount: number }
  | { type: "upload"; group: string; token: string; ticket?: string; nextSequence: number; frames: string[] }
  | { type: "replayed"; group: string; token: string; frameCount: number }
  | (Request & { id: number });

// The admin API has tokens as JSON numbers, which JavaScript would round. Inside a JSON string every quote is
// escaped, so these patterns match only keys.
const NUMERIC_TOKEN = /"token":(\d+)/g;
const QUOTED_TOKEN = /"token":"(\d+)"/g;

export function parseMessage(text: string): GatewayMessage {
  const message = JSON.parse(text.replace(NUMERIC_TOKEN, '"token":"$1"')) as
    GatewayMessage | CompressedMessage;
  if (message.type !== "compressed") return message;
  // DecompressionStream is asynchronous, so later messages would overtake this one.
  return parseMessage(new TextDecoder().decode(inflateSync(decodeBase64(message.content))));
}

export function formatMessage(message: PageMessage): string {
  const text = JSON.stringify(message);
  return message.type === "call" ? text.replace(QUOTED_TOKEN, '"token":$1') : text;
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
