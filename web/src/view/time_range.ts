// Converts the local dates and times that a user types to instants.

const LOCAL_TIME_PATTERN = /^(?:(\d{4})-(\d\d?)-(\d\d?))?(?:(?:^|T|\s+)(\d\d?):(\d\d)(?::(\d\d))?)?$/;
const DAY_MS = 24 * 3600_000;
const MINUTE_MS = 60_000;
const MIN_YEAR = 2000;
const MAX_YEAR = 2200;

/** In RFC 3339, or empty for no limit. Both are inclusive. */
export interface TimeRange {
  from: string;
  to: string;
}

/** Returns the range from the start of fromText to the end of toText, or a message for the user. */
export function parseTimeRange(
  fromText: string,
  toText: string,
  now = new Date(),
): TimeRange | { error: string } {
  const from = parsePeriod(fromText, now);
  if (typeof from === "string") return { error: `From ${from}` };
  const to = parsePeriod(toText, from?.start ?? now);
  if (typeof to === "string") return { error: `To ${to}` };
  if (from && to && to.end <= from.start) return { error: "To is before From." };
  return {
    from: from?.start.toISOString() ?? "",
    to: to ? new Date(to.end.getTime() - 1).toISOString() : "",
  };
}

/**
 * Returns the day, minute or second that text names, undefined if text is empty, or else what is wrong with it.
 * A time without a date is on the day of defaultDay.
 */
function parsePeriod(text: string, defaultDay: Date): { start: Date; end: Date } | string | undefined {
  if (text.trim() === "") return undefined;
  const match = LOCAL_TIME_PATTERN.exec(text.trim());
  if (!match) return "must be a date, a time or both, such as 2027-01-08 07:12.";
  const [
    year = defaultDay.getFullYear(),
    month = defaultDay.getMonth() + 1,
    day = defaultDay.getDate(),
    hour,
    minute,
    second,
  ] = match.slice(1).map((digits) => (digits ? Number(digits) : undefined));
  if (year < MIN_YEAR || year > MAX_YEAR) return `must be in the years ${MIN_YEAR} to ${MAX_YEAR}.`;
  const start = new Date(year, month - 1, day, hour ?? 0, minute ?? 0, second ?? 0);
  // Date accepts February 30, 25:00 and the hour that daylight saving time skips, and moves them forward.
  const actualFields = [start.getMonth() + 1, start.getDate(), start.getHours(), start.getMinutes()];
  if ([month, day, hour, minute].some((field, index) => field !== undefined && field !== actualFields[index]))
    return "does not exist in this device's calendar and time zone.";
  if (hour === undefined) return { start, end: new Date(year, month - 1, day + 1) };
  return { start, end: new Date(findLastOccurrence(start) + (second === undefined ? MINUTE_MS : 1000)) };
}

/** A local time occurs twice when daylight saving time ends. Date selects the first. */
function findLastOccurrence(time: Date): number {
  const nextOffset = new Date(time.getTime() + DAY_MS).getTimezoneOffset();
  const repeated = new Date(time.getTime() + (nextOffset - time.getTimezoneOffset()) * MINUTE_MS);
  return (repeated.getTimezoneOffset() === nextOffset ? repeated : time).getTime();
}
