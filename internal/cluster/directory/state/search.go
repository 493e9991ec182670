package state

import (
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// search evaluates query in one range.
func (s *State) search(query *wire.SearchQuery) *wire.SearchAnswer {
	matches := MatchSet{}
	offer := func(name, displayName string, handsetCount int) {
		if name > query.After && containsAllWords(name+" "+displayName, query.Words) {
			matches.Add(&wire.SearchAnswer_Match{
				Name: name, DisplayName: displayName, HandsetCount: uint32(handsetCount),
			})
		}
	}
	switch directory.SearchKind(query.Kind) {
	case directory.SearchGroups:
		for _, group := range s.Groups {
			record := group.encode(false)
			offer(record.Name, "", int(record.MemberCount))
		}
	case directory.SearchHandsets:
		for _, record := range s.Handsets {
			if isKnown := record.IsDefined || len(directory.ListMemberships(record)) > 0; isKnown && !record.IsRevoked {
				offer(record.Name, record.DisplayName, 0)
			}
		}
	case directory.SearchTags:
		for _, record := range s.Handsets {
			for _, tag := range record.Tags {
				if !record.IsRevoked {
					offer(tag, "", 1)
				}
			}
		}
	}
	return &wire.SearchAnswer{Matches: matches.ListFirst(int(query.Limit))}
}

func containsAllWords(text string, words []string) bool {
	text = strings.ToLower(text)
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// MatchSet holds matches by name, and sums the handset counts of equal names.
type MatchSet map[string]*wire.SearchAnswer_Match

// Add takes ownership of match.
func (m MatchSet) Add(match *wire.SearchAnswer_Match) {
	match.HandsetCount += m[match.Name].GetHandsetCount()
	m[match.Name] = match
}

// ListFirst returns at most limit matches, sorted by name.
func (m MatchSet) ListFirst(limit int) []*wire.SearchAnswer_Match {
	names := slices.Sorted(maps.Keys(m))
	return sliceutil.ConvertAll(
		names[:min(len(names), limit)],
		func(name string) *wire.SearchAnswer_Match { return m[name] },
	)
}
