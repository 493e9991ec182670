package directoryservice

import (
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
)

// Search finds names in all ranges that have a majority. It omits revoked handsets.
func (s *Service) Search(query directory.SearchQuery, done func(directory.SearchResult, error)) {
	request, err := query.Encode()
	if err != nil {
		done(directory.SearchResult{}, err)
		return
	}
	matches := state.MatchSet{}
	s.FetchAllRanges(request, func(answer *wire.DirectoryAnswer) {
		for _, match := range answer.Search.GetMatches() {
			matches.Add(match)
		}
	}, func(errs shard.RangeErrors) {
		done(directory.SearchResult{
			Matches:              sliceutil.ConvertAll(matches.ListFirst(query.Limit), directory.DescribeMatch),
			HasMore:              len(matches) > query.Limit,
			UnansweredRangeCount: len(errs),
		}, nil)
	})
}
