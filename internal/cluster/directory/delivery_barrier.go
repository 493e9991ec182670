package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// lapseTimeout bounds awaitLapses, so that no other range can block a change of an incident's member.
const lapseTimeout = 3 * time.Second

// awaitLapses calls done once the incidents in changes know every confirmed change of the groups and tags of the
// members for which isAffected is true. An incident compares the two to distinguish a restriction from an addition by name,
// and an addition keeps the permissions that it does not name.
// If a range does not answer, or after lapseTimeout, done gets the result of checkSources instead.
func (s *Service) awaitLapses(changes []*wire.DirectoryChange, isAffected memberFilter, done func([]*wire.SourceCheck)) {
	namesByGroup, groups := map[string][]string{}, []string{}
	for _, change := range changes {
		if names := listNamedMembers(change.GetGroup(), isAffected); len(names) > 0 {
			group := change.GetGroup().Group.Name
			namesByGroup[group], groups = append(namesByGroup[group], names...), append(groups, group)
		}
	}
	if len(groups) == 0 {
		done(nil)
		return
	}
	timeout := s.env.Scheduler.AfterFunc(lapseTimeout, func() { s.checkSources(sortUnique(groups), namesByGroup, done) })
	var handsets, incidents []string
	s.fetchByName(groups, wire.GroupID, func(names []string) *wire.DirectoryQuery {
		return newGroupQuery(&wire.DirectoryQuery_Groups{Names: names, SelectsIncidents: true})
	}, func(answer *wire.DirectoryAnswer) {
		for _, incident := range answer.Groups {
			handsets, incidents = append(handsets, namesByGroup[incident.Name]...), append(incidents, incident.Name)
		}
	}, func(errs map[string]error) {
		groups = slices.AppendSeq(incidents, maps.Keys(errs))
		// A change of a group travels to its members' records, and from there to their incidents.
		recordRanges := s.findRanges(handsets, wire.HandsetID)
		s.awaitDeliveries(s.listRanges(), recordRanges, timeout, func(assignmentErr error) {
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

type memberFilter func(*wire.GroupChange, *wire.MemberRecord) bool

func isRestrictionByName(_ *wire.GroupChange, record *wire.MemberRecord) bool {
	return requestsRestriction(record)
}

// isPartialAddition reports whether record restricts nothing, and keeps a permission of an existing member.
func isPartialAddition(change *wire.GroupChange, record *wire.MemberRecord) bool {
	isMerged := change.Mode == wire.GroupChange_MODE_MERGE || change.Mode == wire.GroupChange_MODE_UPDATE
	return isMerged && !requestsRestriction(record) && (record.KeepsReceiveOnly || record.MaxPriority == 0)
}

func dependsOnSources(change *wire.GroupChange, record *wire.MemberRecord) bool {
	return requestsRestriction(record) || isPartialAddition(change, record)
}

// listNamedMembers accepts a nil change.
func listNamedMembers(change *wire.GroupChange, isAffected memberFilter) (names []string) {
	for _, record := range change.GetGroup().GetMembers() {
		if !change.IsDerived && change.Mode != wire.GroupChange_MODE_CREATE && isAffected(change, record) {
			names = append(names, record.Name)
		}
	}
	return names
}

// needsLapses reports whether command would end a selection with permissions that a lapse in transit may outdate.
// Most additions end none, so their proposer calls awaitLapses only after this refusal.
func (s *state) needsLapses(command *wire.DirectoryCommand) bool {
	if command.MinorVersion < accessMinorVersion || command.FollowsLapses || command.Actor == restoreActor {
		return false
	}
	return slices.ContainsFunc(command.Changes, func(change *wire.DirectoryChange) bool {
		return slices.ContainsFunc(listNamedMembers(change.GetGroup(), isPartialAddition), func(name string) bool {
			return s.findSelection(&wire.SourceCheck{Incident: change.GetGroup().Group.Name, Handset: name}) != nil
		})
	})
}

// storeAfterLapses is storeInOrder, but repeats a command that needsLapses refuses.
func (s *Service) storeAfterLapses(rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error)) {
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
	rangeIDs := convertAll(names, func(name string) wire.RangeID { return s.findRange(computeID(name)) })
	return slices.Compact(slices.Sorted(slices.Values(rangeIDs)))
}

// awaitDeliveries calls done once each available range of sources has delivered the entries that its outbox now has
// for destinations, or timeout has fired. It passes the error of a source that did not answer.
func (s *Service) awaitDeliveries(sources, destinations []wire.RangeID, timeout *clock.Timer, done func(error)) {
	var firstErr error
	selected := &wire.DirectoryQuery_Outbox{Destinations: convertAll(destinations, func(id wire.RangeID) uint32 { return uint32(id) })}
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Outbox_{Outbox: selected}}
	var pollSource func(source wire.RangeID, awaitedVersion uint64, finish func())
	pollSource = func(source wire.RangeID, awaitedVersion uint64, finish func()) {
		if len(destinations) == 0 || !timeout.IsArmed() {
			finish()
			return
		}
		s.fetchUnlessMajorityIsDown(source, query, func(answer *wire.DirectoryAnswer, err error) {
			awaitedVersion, firstErr = cmp.Or(awaitedVersion, answer.Version), cmp.Or(firstErr, err)
			if answer.UndeliveredVersion == 0 || answer.UndeliveredVersion > awaitedVersion {
				finish()
			} else {
				s.env.Scheduler.AfterFunc(outboxInterval, func() { pollSource(source, awaitedVersion, finish) })
			}
		})
	}
	rpc.VisitWithLimit(maxRangeReads, sources, func(source wire.RangeID, finish func()) { pollSource(source, 0, finish) },
		func() { done(firstErr) })
}
