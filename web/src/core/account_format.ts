import type { Account } from "./account";
import type { Selection, Server } from "./protocol";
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
} from "./shapes";

const isServer = checkObject({ name: isString, site: isString, url: isString });
const isSelection = checkObject({
  selected: allowAbsence(isString),
  scanned: allowAbsence(checkList(isString)),
  incidents: allowAbsence(checkList(checkObject({ group: isString }))),
});
const isReportList = checkList(checkObject({ group: isString, token: isToken, frameCount: isNumber }));
const BURST_FIELDS = { group: isString, token: isToken, startedAt: isString };

const OPTIONAL_FIELDS: Partial<Record<keyof Account, ShapeCheck>> = {
  credentials: isString,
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
  talkGroupChange: checkObject({ previousGroup: isString, cause: isString }),
  groupNotice: isString,
  lastTokens: checkList(checkTuple(isString, isToken)),
  departedGroups: checkList(isString),
  openRanges: checkList(checkTuple(isString, isToken, isToken)),
  playedCounts: checkList(checkTuple((key) => /^\d+ /.test(String(key)), isNumber)),
  playedCountsSavedAt: isNumber,
  closedAt: isNumber,
  pendingJoins: checkList(
    checkObject({ group: isString, selectedAt: isNumber, leftAt: allowAbsence(isNumber) }),
  ),
  missedBursts: checkList(checkObject({ ...BURST_FIELDS, talker: isString, frameCount: isNumber })),
  burstOutcomes: checkList(checkObject({ ...BURST_FIELDS, storage: isString })),
  unreportedReplays: isReportList,
  unreportedPlayouts: isReportList,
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
