package state

import (
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/textsearch"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// search evaluates query in one range.
func (s *State) search(query *wire.SearchQuery) *wire.SearchAnswer {
	matches, includesFormer := NewMatchSet(query), query.Ranking.GetIncludesFormer()
	switch directory.SearchKind(query.Kind) {
	case directory.SearchGroups:
		for _, group := range s.Groups {
			record := group.encode(false)
			matches.Offer(directory.SearchMatch{Name: record.Name, HandsetCount: int(record.MemberCount)})
		}
		for id, incarnations := range s.closedGroups {
			if includesFormer && s.Groups[id] == nil && len(incarnations) > 0 {
				matches.Offer(directory.SearchMatch{Name: incarnations[0].Name, IsFormer: true})
			}
		}
	case directory.SearchHandsets:
		for _, record := range s.Handsets {
			isCurrent := !record.IsRevoked && (record.IsDefined || len(directory.ListMemberships(record)) > 0)
			if isCurrent || includesFormer {
				matches.Offer(directory.SearchMatch{
					Name: record.Name, DisplayName: record.DisplayName, IsFormer: !isCurrent,
				})
			}
		}
	case directory.SearchTags:
		for _, record := range s.Handsets {
			for _, tag := range record.Tags {
				if !record.IsRevoked {
					matches.Offer(directory.SearchMatch{Name: tag, HandsetCount: 1})
				}
			}
		}
	}
	return &wire.SearchAnswer{Matches: sliceutil.ConvertAll(matches.ListFirst(int(query.Limit)), directory.EncodeMatch)}
}

// MatchSet collects the matches of a query, and sums the handset counts of equal names.
type MatchSet struct {
	query    *wire.SearchQuery
	parsed   textsearch.Query
	afterKey string
	matches  map[string]directory.SearchMatch
}

// NewMatchSet returns an empty set.
func NewMatchSet(query *wire.SearchQuery) *MatchSet {
	m := &MatchSet{
		query: query, parsed: textsearch.ParseQuery(query.Ranking.GetText()),
		matches: map[string]directory.SearchMatch{},
	}
	if query.After != "" {
		// If After no longer matches, the list restarts, which repeats matches and omits none.
		m.afterKey, _ = m.computeKey(query.After, query.Ranking.GetAfterDisplayName())
	}
	return m
}

// computeKey returns the string by which a candidate is ordered, and whether it matches.
func (m *MatchSet) computeKey(name, displayName string) (key string, isMatch bool) {
	if m.query.Ranking == nil {
		text := strings.ToLower(name + " " + displayName)
		return name, !slices.ContainsFunc(m.query.Words, func(word string) bool { return !strings.Contains(text, word) })
	}
	rank, isMatch := m.parsed.RankNames(name, displayName)
	if !isMatch {
		return "", false
	}
	return string(rune(rank)) + textsearch.GetSortKey(name), true
}

// Offer adds candidate if it matches the query and follows the previous page.
func (m *MatchSet) Offer(candidate directory.SearchMatch) {
	if key, isMatch := m.computeKey(candidate.Name, candidate.DisplayName); isMatch && key > m.afterKey {
		candidate.HandsetCount += m.matches[key].HandsetCount
		m.matches[key] = candidate
	}
}

// ListFirst returns at most limit matches, in the query's order.
func (m *MatchSet) ListFirst(limit int) []directory.SearchMatch {
	keys := slices.Sorted(maps.Keys(m.matches))
	getMatch := func(key string) directory.SearchMatch { return m.matches[key] }
	return sliceutil.ConvertAll(keys[:min(len(keys), limit)], getMatch)
}
