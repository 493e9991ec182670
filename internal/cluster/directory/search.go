package directory

import (
	"maps"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// MaxSearchLimit is the largest number of matches in one SearchResult.
	MaxSearchLimit = 200
	// searchStallTimeout is how long a search waits, with no range answering, before it continues
	// without the awaited ones. Busy servers that still answer therefore cause no gaps.
	searchStallTimeout = 500 * time.Millisecond
	// maxAwaitedSearchRanges covers the smallest default overlay in one round trip.
	maxAwaitedSearchRanges = 256
	maxSearchWords         = 16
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

// Search finds names in all ranges that answer promptly. It omits revoked handsets.
func (s *Service) Search(query SearchQuery, done func(SearchResult, error)) {
	request, err := query.encode()
	if err != nil {
		done(SearchResult{}, err)
		return
	}
	search := &rangeSearch{
		service: s, request: request, unasked: s.listRanges(), awaited: map[wire.RangeID]bool{}, matches: matchSet{},
	}
	search.done = func() {
		done(SearchResult{
			Matches:              convertAll(search.matches.listFirst(query.Limit), describeMatch),
			HasMore:              len(search.matches) > query.Limit,
			UnansweredRangeCount: s.overlay.RangeCount() - search.answerCount,
		}, nil)
	}
	search.stallTimer = s.env.Scheduler.NewTimer(func() {
		clear(search.awaited)
		search.advance()
	})
	search.advance()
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

// rangeSearch is a search in progress.
type rangeSearch struct {
	service     *Service
	request     *wire.DirectoryQuery
	unasked     []wire.RangeID
	awaited     map[wire.RangeID]bool
	matches     matchSet
	answerCount int
	stallTimer  *clock.Timer
	done        func()
}

func (r *rangeSearch) advance() {
	if len(r.unasked) == 0 && len(r.awaited) == 0 {
		r.stallTimer.Stop()
		r.done()
		return
	}
	r.stallTimer.ResetAfter(searchStallTimeout)
	for len(r.unasked) > 0 && len(r.awaited) < maxAwaitedSearchRanges {
		rangeID := r.unasked[0]
		r.unasked, r.awaited[rangeID] = r.unasked[1:], true
		r.service.fetchAnswer(rangeID, r.request, func(answer *wire.DirectoryAnswer, _ error) {
			r.handleAnswer(rangeID, answer.Search)
		})
	}
}

// handleAnswer gets nil if the range failed, or is led by a release without search.
func (r *rangeSearch) handleAnswer(rangeID wire.RangeID, answer *wire.SearchAnswer) {
	if !r.awaited[rangeID] {
		return
	}
	delete(r.awaited, rangeID)
	if answer != nil {
		r.answerCount++
	}
	for _, match := range answer.GetMatches() {
		r.matches.add(match)
	}
	r.advance()
}

// search evaluates query in one range.
func (s *state) search(query *wire.SearchQuery) *wire.SearchAnswer {
	matches := matchSet{}
	offer := func(name, displayName string, handsetCount int) {
		if name > query.After && containsAllWords(name+" "+displayName, query.Words) {
			matches.add(&wire.SearchAnswer_Match{Name: name, DisplayName: displayName, HandsetCount: uint32(handsetCount)})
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
