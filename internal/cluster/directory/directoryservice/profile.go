package directoryservice

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// FetchStandingMemberships returns at least those of groups that are standing groups of handset. It reads the groups
// themselves, because the copy in the handset's record lags behind them.
func (s *Service) FetchStandingMemberships(
	handset string, groups []string, done func(map[string]directory.MemberSpec, error),
) {
	isRead := map[wire.RangeID]bool{}
	for _, group := range groups {
		isRead[s.FindRange(wire.GroupID(group))] = true
	}
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{Members: []string{handset}, WithPermissions: true})
	memberships := map[string]directory.MemberSpec{}
	var failure error
	readRange := func(rangeID wire.RangeID, finish func()) {
		s.FetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
			for _, group := range answer.GetGroups() {
				if !group.IsIncident {
					memberships[group.Name] = directory.DescribeMember(group.Members[0])
				}
			}
			failure = cmp.Or(failure, err)
			finish()
		})
	}
	rpc.VisitWithLimit(shard.MaxRangeRequests, slices.Sorted(maps.Keys(isRead)), readRange,
		func() { done(memberships, failure) })
}
