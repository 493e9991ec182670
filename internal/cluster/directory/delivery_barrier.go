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

// lapseTimeout bounds awaitLapses, so that no other range can block the restriction of an incident's member.
const lapseTimeout = 3 * time.Second

// awaitLapses calls done once the incidents in changes know every confirmed change of the groups and tags of the
// members that changes restrict. An incident compares the two to distinguish a restriction from an addition by name.
// If a range does not answer, or after lapseTimeout, done gets the result of checkSources instead.
func (s *Service) awaitLapses(changes []GroupChange, done func([]*wire.SourceCheck)) {
	restrictedByGroup, groups := map[string][]string{}, []string{}
	for _, change := range changes {
		if names := listRestrictedByName(change); len(names) > 0 {
			restrictedByGroup[change.Name], groups = append(restrictedByGroup[change.Name], names...), append(groups, change.Name)
		}
	}
	if len(groups) == 0 || s.overlay.ClusterVersion() < wire.ProtocolVersion3 {
		done(nil)
		return
	}
	timeout := s.env.Scheduler.AfterFunc(lapseTimeout, func() { s.checkSources(sortUnique(groups), restrictedByGroup, done) })
	var handsets, incidents []string
	s.fetchByName(groups, wire.GroupID, func(names []string) *wire.DirectoryQuery {
		return newGroupQuery(&wire.DirectoryQuery_Groups{Names: names, SelectsIncidents: true})
	}, func(answer *wire.DirectoryAnswer) {
		for _, incident := range answer.Groups {
			handsets, incidents = append(handsets, restrictedByGroup[incident.Name]...), append(incidents, incident.Name)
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

func listRestrictedByName(change GroupChange) (names []string) {
	for _, member := range change.Members {
		if !change.IsDerived && change.Mode != ModeCreate && requestsRestriction(member.encode()) {
			names = append(names, member.Name)
		}
	}
	return names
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
