import { beforeAll, expect, test, vi } from "vitest";
import { parseTimeRange } from "./time_range";

beforeAll(() => void vi.stubEnv("TZ", "America/New_York"));

test.each([
  ["2027-01-08", "2027-01-08", "2027-01-08T05:00:00", "2027-01-09T04:59:59"],
  ["2027-01-08 07:12", " 2027-1-8T7:12 ", "2027-01-08T12:12:00", "2027-01-08T12:12:59"],
  ["07:12:30", "07:12:30", "2027-06-01T11:12:30", "2027-06-01T11:12:30"],
  ["2027-01-08 07:12", "08:00", "2027-01-08T12:12:00", "2027-01-08T13:00:59"],
  ["2027-03-14", "2027-03-14", "2027-03-14T05:00:00", "2027-03-15T03:59:59"],
  ["2027-03-14 01:30", "01:30", "2027-03-14T06:30:00", "2027-03-14T06:30:59"],
  ["2027-11-07 00:30", "00:30", "2027-11-07T04:30:00", "2027-11-07T04:30:59"],
  ["2027-11-07 01:30", "01:30", "2027-11-07T05:30:00", "2027-11-07T06:30:59"],
])("from %s to %s covers the whole of both in local time", (fromText, toText, from, to) => {
  const now = new Date("2027-06-02T01:00:00Z");
  expect(parseTimeRange(fromText, toText, now)).toEqual({ from: `${from}.000Z`, to: `${to}.999Z` });
});

test.each([
  ["010820270712", "", "From must be a date"],
  ["202707-01-08", "", "From must be a date"],
  ["", "0027-01-08", "To must be in the years"],
  ["2027-02-30", "", "From does not exist"],
  ["", "24:00", "To does not exist"],
  ["2027-03-14 02:30", "", "From does not exist"],
  ["2027-01-09", "2027-01-08", "To is before From"],
])("from '%s' to '%s' is refused", (fromText, toText, message) => {
  expect(parseTimeRange(fromText, toText)).toEqual({ error: expect.stringContaining(message) as string });
});
