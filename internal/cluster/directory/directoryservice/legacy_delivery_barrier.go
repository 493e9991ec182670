package directoryservice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// This file and legacy_source_check.go run only while a server has wire.ProtocolVersion3, whose incidents compare a
// change by name with the present permissions. state.InputsMinorVersion replaces both.

// lapseTimeout bounds awaitLapses, so that no other range can block a change of an incident's member.
const lapseTimeout = 3 * time.Second

// awaitLapses calls done once the incidents in changes know every confirmed change of the groups and tags of the
// members for which isAffected is true. An incident compares the two to distinguish a restriction from an addition by name,
// and an addition keeps the permissions that it does not name.
// If a range does not answer, or after lapseTimeout, done gets the result of checkSources instead.
func (s *Service) awaitLapses(
	changes []*wire.DirectoryChange,
	isAffected state.MemberFilter,
	done func([]*wire.SourceCheck),
) {
	namesByGroup, groups := map[string][]string{}, []string{}
	for _, change := range changes {
		if names := state.ListNamedMembers(change.GetGroup(), isAffected); len(names) > 0 {
			group := change.GetGroup().Group.Name
			namesByGroup[group], groups = append(namesByGroup[group], names...), append(groups, group)
		}
	}
	if len(groups) == 0 || s.Overlay.ClusterVersion() >= wire.ProtocolVersion4 {
		done(nil)
		return
	}
	timeout := s.Env.Scheduler.AfterFunc(
		lapseTimeout,
		func() { s.checkSources(sliceutil.SortUnique(groups), namesByGroup, done) },
	)
	var handsets, incidents []string
	s.FetchByName(groups, wire.GroupID, func(names []string) *wire.DirectoryQuery {
		return state.NewGroupQuery(&wire.DirectoryQuery_Groups{Names: names, SelectsIncidents: true})
	}, func(answer *wire.DirectoryAnswer) {
		for _, incident := range answer.Groups {
			handsets, incidents = append(handsets, namesByGroup[incident.Name]...), append(incidents, incident.Name)
		}
	}, func(errs map[string]error) {
		groups = slices.AppendSeq(incidents, maps.Keys(errs))
		// A change of a group travels to its members' records, and from there to their incidents.
		recordRanges := s.findRanges(handsets, wire.HandsetID)
		s.awaitDeliveries(s.ListRanges(), recordRanges, timeout, func(assignmentErr error) {
			s.awaitDeliveries(recordRanges, s.findRanges(groups, wire.GroupID), timeout, func(lapseErr error) {
				switch {
				case !timeout.IsArmed():
				case len(errs) > 0 || assignmentErr != nil || lapseErr != nil:
					timeout.ResetAfter(0)
				default:
					timeout.Stop()
					done(nil)
				}
			})
		})
	})
}

func isRestrictionByName(_ *wire.GroupChange, record *wire.MemberRecord) bool {
	return directory.RequestsRestriction(record)
}

func dependsOnSources(change *wire.GroupChange, record *wire.MemberRecord) bool {
	return directory.RequestsRestriction(record) || state.IsPartialAddition(change, record)
}

// storeAfterLapses is storeInOrder, but repeats a command that needsLapses refuses.
func (s *Service) storeAfterLapses(
	rangeID wire.RangeID,
	command *wire.DirectoryCommand,
	done func(*wire.DirectoryResult, error),
) {
	s.storeInOrder(rangeID, command, func(result *wire.DirectoryResult, err error) {
		if !result.NeedsLapses {
			done(result, err)
			return
		}
		s.awaitLapses(command.Changes, dependsOnSources, func(checks []*wire.SourceCheck) {
			command.FollowsLapses, command.SourceChecks = true, checks
			s.storeInOrder(rangeID, command, done)
		})
	})
}

func (s *Service) findRanges(names []string, computeID func(string) wire.ID) []wire.RangeID {
	rangeIDs := sliceutil.ConvertAll(names, func(name string) wire.RangeID { return s.FindRange(computeID(name)) })
	return slices.Compact(slices.Sorted(slices.Values(rangeIDs)))
}

// awaitDeliveries calls done once each available range of sources has delivered the entries that its outbox now has
// for destinations, or timeout has fired. It passes the error of a source that did not answer.
func (s *Service) awaitDeliveries(sources, destinations []wire.RangeID, timeout *clock.Timer, done func(error)) {
	var firstErr error
	selected := &wire.DirectoryQuery_Outbox{
		Destinations: sliceutil.ConvertAll(destinations, func(id wire.RangeID) uint32 { return uint32(id) }),
	}
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Outbox_{Outbox: selected}}
	var pollSource func(source wire.RangeID, awaitedVersion uint64, finish func())
	pollSource = func(source wire.RangeID, awaitedVersion uint64, finish func()) {
		if len(destinations) == 0 || !timeout.IsArmed() {
			finish()
			return
		}
		s.FetchUnlessMajorityIsDown(source, query, func(answer *wire.DirectoryAnswer, err error) {
			awaitedVersion, firstErr = cmp.Or(awaitedVersion, answer.Version), cmp.Or(firstErr, err)
			if answer.UndeliveredVersion == 0 || answer.UndeliveredVersion > awaitedVersion {
				finish()
			} else {
				s.Env.Scheduler.AfterFunc(shard.OutboxInterval, func() { pollSource(source, awaitedVersion, finish) })
			}
		})
	}
	rpc.VisitWithLimit(
		shard.MaxRangeReads,
		sources,
		func(source wire.RangeID, finish func()) { pollSource(source, 0, finish) },
		func() { done(firstErr) },
	)
}
