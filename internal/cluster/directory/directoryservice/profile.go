package directoryservice

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// requireVersion4 refuses feature if it is used while a replica of the previous release would ignore it.
func (s *Service) requireVersion4(isUsed bool, feature string) error {
	if version := s.Overlay.ClusterVersion(); isUsed && version < wire.ProtocolVersion4 {
		return apierror.New(apierror.CodeConflict, "%s needs cluster version %d, which is %d; upgrade every server first",
			feature, wire.ProtocolVersion4, version)
	}
	return nil
}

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
