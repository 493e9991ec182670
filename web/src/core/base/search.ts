// Matches and orders names as internal/base/textsearch does on the servers. Both pass the same cases.

/** The letters that Unicode does not decompose. */
const LETTER_REPLACEMENTS: Record<string, string> = {
  ...{ ß: "ss", æ: "ae", œ: "oe", þ: "th" },
  ...{ ø: "o", ł: "l", đ: "d", ð: "d", ı: "i", ς: "σ" },
};
const MAX_DIGIT_COUNT = 127;

/** Returns text in lower case and without accents. */
function foldText(text: string): string {
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "")
    .replace(/[^ -~]/g, (letter) => LETTER_REPLACEMENTS[letter] ?? letter);
}

function splitTokens(text: string): string[] {
  return text.match(/[\p{L}\p{M}]+|\p{N}+/gu) ?? [];
}

function getSortKey(name: string): string {
  const encodeNumber = (_: string, digits: string) =>
    `0${String.fromCharCode(Math.min(digits.length, MAX_DIGIT_COUNT))}${digits}`;
  return `${foldText(name).replace(/(?=\d)0*(\d*)/g, encodeNumber)}\0${name}`;
}

/** Returns items in the order of their names, ignoring case and accents, with numbers ordered by value. */
export function sortByName<Item>(items: Iterable<Item>, getName: (item: Item) => string = String): Item[] {
  return Array.from(items, (item) => ({ item, key: getSortKey(getName(item)) }))
    .sort((a, b) => Number(a.key > b.key) - Number(a.key < b.key))
    .map(({ item }) => item);
}

/**
 * Returns the items whose names contain every word of query: first exact matches, then prefixes, whole tokens,
 * prefixes of tokens and substrings. Items of one rank keep their order.
 */
export function searchItems<Item>(
  items: Item[],
  getNames: (item: Item) => string | string[],
  query: string,
): Item[] {
  const words = foldText(query).split(/\s+/).filter(Boolean);
  if (words.length === 0) return items;
  const queryTokens = splitTokens(words.join(" "));
  const phrase = queryTokens.join(" ");
  const rankItem = (item: Item) => {
    const names = [getNames(item)].flat().filter(Boolean).map(foldText);
    if (!words.every((word) => names.some((name) => name.includes(word)))) return [];
    const tokensByName = names.map(splitTokens);
    const [phrases, tokens] = [tokensByName.map((list) => list.join(" ")), tokensByName.flat()];
    const conditions = [
      phrases.includes(phrase),
      phrases.some((candidate) => candidate.startsWith(phrase)),
      queryTokens.every((expected) => tokens.includes(expected)),
      queryTokens.every((expected) => tokens.some((token) => token.startsWith(expected))),
      true,
    ];
    return { item, rank: conditions.indexOf(true) };
  };
  return items
    .flatMap(rankItem)
    .sort((a, b) => a.rank - b.rank)
    .map(({ item }) => item);
}
