package directory

import (
	"slices"
	"strings"

	"ringtalk/internal/base/apierror"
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

// SearchQuery selects the first Limit matches of Text that follow the match with the name After.
type SearchQuery struct {
	Kind  SearchKind
	Text  string
	After string
	Limit int
	// IncludesFormer adds what may still have recordings: closed groups, and revoked or deleted handsets.
	IncludesFormer bool
}

// SearchMatch is one group, handset or tag.
type SearchMatch struct {
	Name        string `json:"name"`
	DisplayName string `json:"display_name,omitempty"`
	// HandsetCount counts the members of a group, or the handsets with a tag.
	HandsetCount int `json:"handset_count"`
	// IsFormer marks a match that only SearchQuery.IncludesFormer selects.
	IsFormer bool `json:"is_former,omitempty"`
}

// SearchResult is one page of matches, the closest first.
type SearchResult struct {
	Matches []SearchMatch `json:"matches"`
	HasMore bool          `json:"has_more"`
	// UnansweredRangeCount counts the ranges whose matches are missing.
	UnansweredRangeCount int `json:"unanswered_range_count"`
	// IncludesFormer confirms SearchQuery.IncludesFormer, which has no effect until every server is upgraded.
	IncludesFormer bool `json:"includes_former,omitempty"`
}

// DescribeMatch converts a match of a range's answer.
func DescribeMatch(match *wire.SearchAnswer_Match) SearchMatch {
	return SearchMatch{
		Name: match.Name, DisplayName: match.DisplayName, HandsetCount: int(match.HandsetCount),
		IsFormer: match.IsFormer,
	}
}

// EncodeMatch is the inverse of DescribeMatch.
func EncodeMatch(match SearchMatch) *wire.SearchAnswer_Match {
	return &wire.SearchAnswer_Match{
		Name: match.Name, DisplayName: match.DisplayName, HandsetCount: uint32(match.HandsetCount),
		IsFormer: match.IsFormer,
	}
}

// Encode validates q, and returns the query for each range.
func (q SearchQuery) Encode() (*wire.DirectoryQuery, error) {
	if !slices.Contains([]SearchKind{SearchGroups, SearchHandsets, SearchTags}, q.Kind) {
		return nil, apierror.New(apierror.CodeInvalid, "kind is %q, expected group, handset or tag", q.Kind)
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
