package directoryservice

import (
	"strings"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
)

// Search finds names in all ranges that have a majority. Until every server is upgraded, the matches are in the byte
// order of their names, and accents are significant.
func (s *Service) Search(query directory.SearchQuery, done func(directory.SearchResult, error)) {
	request, err := query.Encode()
	if err != nil {
		done(directory.SearchResult{}, err)
		return
	}
	ranking := &wire.SearchQuery_Ranking{Text: strings.ToValidUTF8(query.Text, ""), IncludesFormer: query.IncludesFormer}
	request.GetSearch().Ranking = ranking
	if query.Kind != directory.SearchHandsets || query.After == "" {
		s.searchRanges(request, query.Limit, done)
		return
	}
	// The rank of the previous page's last match depends on its display name.
	names := []string{query.After}
	s.FetchHandsetsByName(names, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		if err := errs[query.After]; err != nil {
			done(directory.SearchResult{}, err)
			return
		}
		ranking.AfterDisplayName = records[query.After].GetDisplayName()
		s.searchRanges(request, query.Limit, done)
	})
}

func (s *Service) searchRanges(request *wire.DirectoryQuery, limit int, done func(directory.SearchResult, error)) {
	matches := state.NewMatchSet(request.GetSearch())
	s.SearchAllRanges(request, func(answer *wire.DirectoryAnswer) {
		for _, match := range answer.Search.GetMatches() {
			matches.Offer(directory.DescribeMatch(match))
		}
	}, func(errs shard.RangeErrors) {
		first := matches.ListFirst(limit + 1)
		done(directory.SearchResult{
			Matches: first[:min(len(first), limit)], HasMore: len(first) > limit, UnansweredRangeCount: len(errs),
			IncludesFormer: request.GetSearch().Ranking.GetIncludesFormer(),
		}, nil)
	})
}
