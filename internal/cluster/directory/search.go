package directory

import (
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/wire"
)

const (
	// MaxSearchLimit is the largest number of matches in one SearchResult.
	MaxSearchLimit = 200
	maxSearchWords = 16
)

// SearchKind is the kind of name that a search selects.
type SearchKind string

// The kinds of search.
const (
	SearchGroups   SearchKind = "group"
	SearchHandsets SearchKind = "handset"
	SearchTags     SearchKind = "tag"
)

// SearchQuery selects the first Limit names greater than After that contain every word of Text,
// in any case and order.
type SearchQuery struct {
	Kind  SearchKind
	Text  string
	After string
	Limit int
}

// SearchMatch is one group, handset or tag.
type SearchMatch struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name,omitempty"`
	// HandsetCount counts the members of a group, or the handsets with a tag.
	HandsetCount int `json:"handset_count"`
}

// SearchResult is one page of matches, sorted by name.
type SearchResult struct {
	Matches []SearchMatch `json:"matches"`
	HasMore bool          `json:"has_more"`
	// UnansweredRangeCount counts the ranges whose matches are missing.
	UnansweredRangeCount int `json:"unanswered_range_count"`
}

// Search finds names in all ranges that have a majority. It omits revoked handsets.
func (s *Service) Search(query SearchQuery, done func(SearchResult, error)) {
	request, err := query.encode()
	if err != nil {
		done(SearchResult{}, err)
		return
	}
	matches := matchSet{}
	s.fetchAllRanges(request, func(answer *wire.DirectoryAnswer) {
		for _, match := range answer.Search.GetMatches() {
			matches.add(match)
		}
	}, func(errs rangeErrors) {
		done(SearchResult{
			Matches:              convertAll(matches.listFirst(query.Limit), describeMatch),
			HasMore:              len(matches) > query.Limit,
			UnansweredRangeCount: len(errs),
		}, nil)
	})
}

func describeMatch(match *wire.SearchAnswer_Match) SearchMatch {
	return SearchMatch{Name: match.Name, DisplayName: match.DisplayName, HandsetCount: int(match.HandsetCount)}
}

func (q SearchQuery) encode() (*wire.DirectoryQuery, error) {
	if !slices.Contains([]SearchKind{SearchGroups, SearchHandsets, SearchTags}, q.Kind) {
		return nil, newError(CodeInvalid, "kind is %q, expected group, handset or tag", q.Kind)
	}
	if err := checkBounds("limit", q.Limit, 1, MaxSearchLimit); err != nil {
		return nil, err
	}
	words := strings.Fields(strings.ToLower(q.Text))
	if err := checkBounds("number of words", len(words), 0, maxSearchWords); err != nil {
		return nil, err
	}
	// One further match shows whether there is a next page.
	search := &wire.SearchQuery{Kind: string(q.Kind), Words: words, After: q.After, Limit: uint32(q.Limit + 1)}
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Search{Search: search}}, nil
}

// search evaluates query in one range.
func (s *state) search(query *wire.SearchQuery) *wire.SearchAnswer {
	matches := matchSet{}
	offer := func(name, displayName string, handsetCount int) {
		if name > query.After && containsAllWords(name+" "+displayName, query.Words) {
			matches.add(&wire.SearchAnswer_Match{
				Name: name, DisplayName: displayName, HandsetCount: uint32(handsetCount),
			})
		}
	}
	switch SearchKind(query.Kind) {
	case SearchGroups:
		for _, group := range s.groups {
			record := group.encode(false)
			offer(record.Name, "", int(record.MemberCount))
		}
	case SearchHandsets:
		for _, record := range s.handsets {
			if isKnown := record.IsDefined || len(listMemberships(record)) > 0; isKnown && !record.IsRevoked {
				offer(record.Name, record.DisplayName, 0)
			}
		}
	case SearchTags:
		for _, record := range s.handsets {
			for _, tag := range record.Tags {
				if !record.IsRevoked {
					offer(tag, "", 1)
				}
			}
		}
	}
	return &wire.SearchAnswer{Matches: matches.listFirst(int(query.Limit))}
}

func containsAllWords(text string, words []string) bool {
	text = strings.ToLower(text)
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// matchSet holds matches by name, and sums the handset counts of equal names.
type matchSet map[string]*wire.SearchAnswer_Match

func (m matchSet) add(match *wire.SearchAnswer_Match) {
	match.HandsetCount += m[match.Name].GetHandsetCount()
	m[match.Name] = match
}

func (m matchSet) listFirst(limit int) []*wire.SearchAnswer_Match {
	names := slices.Sorted(maps.Keys(m))
	return convertAll(names[:min(len(names), limit)], func(name string) *wire.SearchAnswer_Match { return m[name] })
}
