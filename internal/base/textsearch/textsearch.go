// Package textsearch matches and orders names as a user expects: without regard to case or accents, the closest
// match first, and numbers by their value. web/src/core/base/search.ts is the page's implementation, and both pass
// testdata/cases.json.
package textsearch

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Rank says how closely names match a query. A lower rank is closer.
type Rank uint8

// The ranks. A token is a run of letters or of digits.
const (
	RankExact       Rank = iota // A name has the same tokens as the query.
	RankPrefix                  // The tokens of a name start with the query.
	RankWholeTokens             // Each token of the query is a token of a name.
	RankTokenPrefix             // Each token of the query starts a token of a name.
	RankSubstring               // The names contain each word of the query.
)

// Query is the parsed text of a search. The zero value matches all names with the same rank.
type Query struct{ words, tokens []string }

// ParseQuery splits text into words at white space.
func ParseQuery(text string) Query {
	folded := foldText(text)
	return Query{strings.Fields(folded), splitTokens(folded)}
}

// RankNames returns the rank of an item with the given names, and whether they contain every word of the query.
func (q Query) RankNames(names ...string) (rank Rank, isMatch bool) {
	if len(q.words) == 0 {
		return RankExact, true
	}
	text := foldText(strings.Join(names, "\n"))
	if slices.ContainsFunc(q.words, func(word string) bool { return !strings.Contains(text, word) }) {
		return 0, false
	}
	rank, phrase, allTokens := RankSubstring, strings.Join(q.tokens, " "), []string(nil)
	for name := range strings.SplitSeq(text, "\n") {
		tokens := splitTokens(name)
		if joined := strings.Join(tokens, " "); joined == phrase && name != "" {
			return RankExact, true
		} else if strings.HasPrefix(joined, phrase) {
			rank = RankPrefix
		}
		allTokens = append(allTokens, tokens...)
	}
	for _, candidate := range []Rank{RankWholeTokens, RankTokenPrefix} {
		lacksToken := func(expected string) bool {
			return !slices.ContainsFunc(allTokens, func(token string) bool {
				return token == expected || candidate == RankTokenPrefix && strings.HasPrefix(token, expected)
			})
		}
		if candidate < rank && !slices.ContainsFunc(q.tokens, lacksToken) {
			rank = candidate
		}
	}
	return rank, true
}

// GetSortKey returns a string whose byte order is the order of names. Different names have different keys.
func GetSortKey(name string) string {
	const maxDigitCount = 127
	var key strings.Builder
	for rest := foldText(name); rest != ""; {
		afterNumber := strings.TrimLeft(rest, "0123456789")
		if len(afterNumber) == len(rest) {
			key.WriteByte(rest[0])
			rest = rest[1:]
			continue
		}
		// A longer number is greater.
		digits := strings.TrimLeft(rest[:len(rest)-len(afterNumber)], "0")
		key.Write([]byte{'0', byte(min(len(digits), maxDigitCount))})
		key.WriteString(digits)
		rest = afterNumber
	}
	return key.String() + "\x00" + name
}

// letterReplacer folds the letters that Unicode does not decompose.
var letterReplacer = strings.NewReplacer(
	"ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ı", "i", "ς", "σ",
)

// foldText returns text in lower case and without accents. It keeps the marks of scripts in which they are letters.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return letterReplacer.Replace(strings.Map(func(character rune) rune {
		if isAccent := character >= '\u0300' && character <= '\u036f'; isAccent {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text)))
}

func splitTokens(text string) (tokens []string) {
	for _, field := range strings.FieldsFunc(text, func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsNumber(character) && !unicode.IsMark(character)
	}) {
		for field != "" {
			first, _ := utf8.DecodeRuneInString(field)
			isNumber := unicode.IsNumber(first)
			end := strings.IndexFunc(field, func(other rune) bool { return unicode.IsNumber(other) != isNumber })
			if end < 0 {
				end = len(field)
			}
			tokens, field = append(tokens, field[:end]), field[end:]
		}
	}
	return tokens
}
