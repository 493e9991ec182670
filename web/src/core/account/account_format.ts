import {
  allowAbsence,
  checkList,
  checkObject,
  checkTuple,
  filterList,
  isNumber,
  isString,
  isToken,
  type ShapeCheck,
} from "../base/shapes";
import type { MissedBurst, OpenRange, Role, Selection, Server, StoredPlacement } from "../protocol/protocol";

/** Everything that a page needs in order to attach to any gateway. Gateways store nothing. */
export interface Account {
  /** Distinguishes two enrollments of one name. */
  id: string;
  name: string;
  role: Role;
  /** The spent code of this enrollment, by which the page recognizes its own sign-in link. */
  enrollmentCode?: string;
  /** The PEM text of version 1, until identity.ts has moved its key out of localStorage. */
  credentials?: string;
  servers: Server[];
  /** Undefined until a gateway has named one. */
  placement?: StoredPlacement;
  /** Why the servers have refused the handset since they last accepted it, if only a dispatcher can change that. */
  lostAccess?: "revoked" | "expired";
  /** Undefined until the first profile has arrived. */
  selection?: Selection;
  /** The groups of the latest profile, incidents first. */
  knownGroups?: string[];
  receiveOnlyGroups?: string[];
  /** The first profile of the latest version: its groups, its highest endedAt, and the Date.now() of its arrival. */
  latestProfile?: { version: string; groups: string[]; endedAt: number; receivedAt: number };
  /** The groups that were selected before the current one, the latest first. */
  recentGroups?: string[];
  /** The closed incidents and the other groups whose membership has ended, the latest first. */
  formerGroups?: string[];
  talkGroupChange?: TalkGroupChange;
  /** The group of the user's latest emergency, until the user selects a group. */
  emergencyGroup?: string;
  /** A notice, such as who is missing from an incident that this console opened. */
  groupNotice?: string;
  /** For each monitored group, the token up to which only openRanges has not been accounted for. */
  lastTokens?: [group: string, token: string][];
  /** The groups of lastTokens that the user has left, until a floor says at which token. */
  departedGroups?: string[];
  /** The joins whose first bursts have not been listed yet. The times are Date.now() values. */
  pendingJoins?: { group: string; selectedAt: number; leftAt?: number; isUnseen?: boolean }[];
  /** Oldest first. */
  openRanges?: OpenRange[];
  /** How many frames have been played of the bursts that have not been accounted for, by getBurstKey. */
  playedCounts?: [burstKey: string, frameCount: number][];
  /** The bursts of which more may have been played than playedCounts says. Each is stored before its first frame plays. */
  playingBursts?: Pick<Replay, "group" | "token">[];
  /** The previous release stores these in place of playingBursts. They are equal if its page was closed. */
  playedCountsSavedAt?: number;
  closedAt?: number;
  missedBursts?: MissedEntry[];
  burstOutcomes?: BurstOutcome[];
  /** The finished replays that no gateway has had the time to pass on. */
  unreportedReplays?: Replay[];
  /** The same for the bursts that were played live, whole or in part, and whose tokens are closed. */
  unreportedPlayouts?: Replay[];
  /** Both are oldest first. */
  heardOrders?: HeardOrder[];
  givenOrders?: GivenOrder[];
  /** The private calls that have a last token, with the openedAt up to which their recordings have been listed. */
  checkedCalls?: [group: string, openedAt: number][];
  /** For each caller, the latest burst of a call that the user has heard and not answered. Oldest first. */
  unansweredCalls?: Pick<HeardOrder, "group" | "token" | "talker" | "startedAt">[];
}

/** An order of which the user has heard some, until it is dismissed and its answers are stored. */
export interface HeardOrder {
  group: string;
  token: string;
  talker: string;
  /** In RFC 3339. */
  startedAt: string;
  /** The Date.now() at which it last played. */
  heardAt: number;
  acknowledgement?: OrderAnswer;
  readBack?: OrderAnswer;
  skipsReadBack?: boolean;
  isDismissed?: boolean;
}

export interface OrderAnswer {
  /** A Date.now() value. */
  answeredAt: number;
  readBackToken?: string;
  isStored?: boolean;
}

/** One of the page's own orders, until it is dismissed. */
export interface GivenOrder {
  group: string;
  token: string;
  /** In RFC 3339. */
  startedAt: string;
  /** False if the servers granted only ordinary speech. */
  isOrder: boolean;
}

/** Why the talk button left previousGroup without the user's action. */
export interface TalkGroupChange {
  previousGroup: string;
  cause: "incident_opened" | "incident_ended" | "removed" | "receive_only" | "profile" | "emergency";
}

/** Why a recording cannot be played, however often that is tried. */
export type ReplayRefusal = "forbidden" | "not_found" | "lost" | "undecodable";

export type MissedEntry = MissedBurst & { refusal?: ReplayRefusal; wasReplayed?: boolean };

/** What became of one of the page's own bursts. */
export interface BurstOutcome {
  group: string;
  token: string;
  /** In RFC 3339. */
  startedAt: string;
  /** "storing" until a gateway reports "stored" or the reason why it is not; "unknown" if none does in time. */
  storage: string;
  /** Whether some of it was not confirmed in time, and so may not have gone out live. */
  wasDelayed: boolean;
  /** Whether the end of what the user said is missing. */
  isTruncated: boolean;
  /** Whether capture was paused within it. */
  hasGap?: boolean;
}

/** A replay that the user has heard to its end. */
export interface Replay {
  group: string;
  token: string;
  frameCount: number;
}

const isServer = checkObject({ name: isString, site: isString, url: isString });
const isSelection = checkObject({
  selected: allowAbsence(isString),
  scanned: allowAbsence(checkList(isString)),
  assigned: allowAbsence(
    checkObject({
      homeGroup: allowAbsence(isString),
      scanGroups: allowAbsence(checkList(isString)),
      emergencyGroup: allowAbsence(isString),
      broadcastGroups: allowAbsence(checkList(isString)),
    }),
  ),
  incidents: allowAbsence(checkList(checkObject({ group: isString }))),
});
const isReportList = checkList(checkObject({ group: isString, token: isToken, frameCount: isNumber }));
const BURST_FIELDS = { group: isString, token: isToken, startedAt: isString };

const OPTIONAL_FIELDS: Partial<Record<keyof Account, ShapeCheck>> = {
  credentials: isString,
  placement: checkObject({ site: isString, servers: checkList(isServer) }),
  lostAccess: (value) => value === "revoked" || value === "expired",
  selection: isSelection,
  knownGroups: checkList(isString),
  receiveOnlyGroups: checkList(isString),
  latestProfile: checkObject({
    version: isString,
    groups: checkList(isString),
    endedAt: isNumber,
    receivedAt: isNumber,
  }),
  recentGroups: checkList(isString),
  formerGroups: checkList(isString),
  talkGroupChange: checkObject({ previousGroup: isString, cause: isString }),
  emergencyGroup: isString,
  groupNotice: isString,
  lastTokens: checkList(checkTuple(isString, isToken)),
  departedGroups: checkList(isString),
  openRanges: checkList(checkTuple(isString, isToken, isToken)),
  playedCounts: checkList(checkTuple((key) => /^\d+ /.test(String(key)), isNumber)),
  playingBursts: checkList(checkObject({ group: isString, token: isToken })),
  playedCountsSavedAt: isNumber,
  closedAt: isNumber,
  pendingJoins: checkList(
    checkObject({ group: isString, selectedAt: isNumber, leftAt: allowAbsence(isNumber) }),
  ),
  missedBursts: checkList(checkObject({ ...BURST_FIELDS, talker: isString, frameCount: isNumber })),
  burstOutcomes: checkList(checkObject({ ...BURST_FIELDS, storage: isString })),
  unreportedReplays: isReportList,
  unreportedPlayouts: isReportList,
  heardOrders: checkList(checkObject({ ...BURST_FIELDS, talker: isString, heardAt: isNumber })),
  givenOrders: checkList(checkObject(BURST_FIELDS)),
  unansweredCalls: checkList(checkObject({ ...BURST_FIELDS, talker: isString })),
  checkedCalls: checkList(checkTuple(isString, isNumber)),
};

/** Returns value without its malformed fields, or undefined if it names no enrollment. */
export function parseAccount(value: unknown): Account | undefined {
  if (!checkObject({ id: isString, name: isString, role: isString })(value)) return undefined;
  const isValid = ([name, field]: [string, unknown]) =>
    OPTIONAL_FIELDS[name as keyof Account]?.(field) ?? true;
  const account = Object.fromEntries(Object.entries(value as object).filter(isValid)) as unknown as Account;
  return { ...account, servers: parseServers(account.servers) };
}

export function parseServers(value: unknown): Server[] {
  return filterList(value, isServer);
}

export function parseSelection(value: unknown): Selection | undefined {
  return isSelection(value) ? (value as Selection) : undefined;
}
