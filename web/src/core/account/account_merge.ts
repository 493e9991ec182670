import type { Account } from "./account_format";

/** The lists whose entries belong to one burst each. */
const BURST_FIELDS = [
  "burstOutcomes",
  "missedBursts",
  "unreportedReplays",
  "unreportedPlayouts",
  "playingBursts",
  "heardOrders",
  "givenOrders",
  "unansweredCalls",
] as const;

type BurstEntry = NonNullable<Account[(typeof BURST_FIELDS)[number]]>[number];
type TokenState = Required<Pick<Account, "lastTokens" | "openRanges" | "playedCounts">>;

const isEqual = (a: unknown, b: unknown) => JSON.stringify(a) === JSON.stringify(b);

/** Returns stored with the changes from previous to current. Other tabs may have changed stored since previous. */
export function mergeChanges(stored: Account, previous: Account, current: Account): Account {
  if (isEqual(stored, previous)) return current;
  const hasChanged = (field: keyof Account) => !isEqual(previous[field], current[field]);
  const fields = (Object.keys({ ...previous, ...current }) as (keyof Account)[]).filter(hasChanged);
  return {
    ...stored,
    ...Object.fromEntries(fields.map((field) => [field, current[field]])),
    ...Object.fromEntries(
      BURST_FIELDS.map((field) => [field, mergeBursts(stored[field], previous[field], current[field])]),
    ),
    departedGroups: mergeMaps(indexDepartures(stored), indexDepartures(previous), indexDepartures(current)),
    pendingJoins: mergeMaps(indexJoins(stored), indexJoins(previous), indexJoins(current)),
    ...mergeTokenStates(stored, previous, current),
  };
}

function indexDepartures({ departedGroups = [] }: Account) {
  return new Map(departedGroups.map((group) => [group, group]));
}

function indexJoins({ pendingJoins = [] }: Account) {
  return new Map(pendingJoins.map((join) => [join.group, join]));
}

function mergeMaps<Value>(
  stored: Map<string, Value>,
  previous: Map<string, Value>,
  current: Map<string, Value>,
) {
  return [...new Set([...stored.keys(), ...current.keys()])].flatMap((key) => {
    const value = (isEqual(previous.get(key), current.get(key)) ? stored : current).get(key);
    return value === undefined ? [] : [value];
  });
}

function mergeBursts(stored: BurstEntry[] = [], previous: BurstEntry[] = [], current: BurstEntry[] = []) {
  const indexBursts = (entries: BurstEntry[]) =>
    new Map(entries.map((entry) => [`${entry.token} ${entry.group}`, entry]));
  const [storedEntries, currentEntries] = [indexBursts(stored), indexBursts(current)];
  // Each tab reads a cached localStorage, so another one can write back an outcome that this one has replaced.
  for (const [key, entry] of currentEntries) {
    if (hasStorage(entry, "stored") && hasStorage(storedEntries.get(key), "storing"))
      storedEntries.set(key, entry);
  }
  return mergeMaps(storedEntries, indexBursts(previous), currentEntries);
}

function hasStorage(entry: BurstEntry | undefined, storage: string): boolean {
  return entry !== undefined && "storage" in entry && entry.storage === storage;
}

/** The fields of one group are consistent only within one tab, so they are taken together. */
function mergeTokenStates(stored: Account, previous: Account, current: Account): TokenState {
  const [storedStates, previousStates] = [splitByGroup(stored), splitByGroup(previous)];
  // Another tab may have left a group that this one still monitors.
  for (const [group] of current.lastTokens ?? []) {
    if (!storedStates.get(group)?.lastTokens.length) previousStates.delete(group);
  }
  const states = mergeMaps(storedStates, previousStates, splitByGroup(current));
  return {
    lastTokens: states.flatMap((state) => state.lastTokens),
    openRanges: states.flatMap((state) => state.openRanges),
    playedCounts: states.flatMap((state) => state.playedCounts),
  };
}

function splitByGroup({ lastTokens = [], openRanges = [], playedCounts = [] }: Account) {
  const states = new Map<string, TokenState>();
  const getState = (group: string) => {
    const state = states.get(group) ?? { lastTokens: [], openRanges: [], playedCounts: [] };
    states.set(group, state);
    return state;
  };
  for (const entry of lastTokens) getState(entry[0]).lastTokens.push(entry);
  for (const entry of openRanges) getState(entry[0]).openRanges.push(entry);
  for (const entry of playedCounts)
    getState(entry[0].slice(entry[0].indexOf(" ") + 1)).playedCounts.push(entry);
  return states;
}
