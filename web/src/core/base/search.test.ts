import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { searchItems, sortByName } from "./search";

const casesUrl = new URL("../../../../internal/base/textsearch/testdata/cases.json", import.meta.url);
const cases = JSON.parse(readFileSync(casesUrl, "utf8")) as {
  query: string;
  expected: string[][];
  excluded?: string[][];
}[];

test.for(cases)(
  "the page orders the matches of $query as the servers do",
  ({ query, expected, excluded }) => {
    const items = sortByName([...expected, ...(excluded ?? [])].reverse(), ([name = ""]) => name);
    expect(searchItems(items, (names) => names, query)).toEqual(expected);
  },
);
