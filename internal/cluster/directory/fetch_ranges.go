package directory

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

// majorityCheckInterval is how often a read of several ranges checks whether to give up.
const majorityCheckInterval = 500 * time.Millisecond

// maxRangeReads bounds the reads of one operation. It covers the smallest default overlay in one round trip.
const maxRangeReads = 256

// fetchUnlessMajorityIsDown is fetchAnswer, but does not wait for the whole timeout once most of the
// range's voters are known to be down.
func (s *Service) fetchUnlessMajorityIsDown(
	rangeID wire.RangeID, query *wire.DirectoryQuery, done func(*wire.DirectoryAnswer, error),
) {
	var timer *clock.Timer
	isDone := false
	finish := func(answer *wire.DirectoryAnswer, err error) {
		if !isDone {
			isDone = true
			timer.Stop()
			done(answer, err)
		}
	}
	timer = s.env.Scheduler.AfterFunc(majorityCheckInterval, func() {
		if s.isMajorityAlive(s.overlay.LocateRange(rangeID).ListVoters()) {
			timer.ResetAfter(majorityCheckInterval)
		} else {
			finish(&wire.DirectoryAnswer{}, fmt.Errorf("range %d: %w", rangeID, replica.ErrNoQuorum))
		}
	})
	s.fetchAnswer(rangeID, query, finish)
}

func (s *Service) isMajorityAlive(voters []wire.ID) bool {
	aliveCount := 0
	for _, server := range voters {
		if s.overlay.IsAlive(server) {
			aliveCount++
		}
	}
	return 2*aliveCount > len(voters)
}

// fetchByName sends one query to each range that has any of names. done receives the error of each name
// that could not be read.
func (s *Service) fetchByName(
	names []string, computeID func(string) wire.ID, buildQuery func([]string) *wire.DirectoryQuery,
	collect func(*wire.DirectoryAnswer), done func(errs map[string]error),
) {
	namesByRange, errs := map[wire.RangeID][]string{}, map[string]error{}
	for _, name := range sortUnique(names) {
		rangeID := s.findRange(computeID(name))
		namesByRange[rangeID] = append(namesByRange[rangeID], name)
	}
	buildRangeQuery := func(rangeID wire.RangeID) *wire.DirectoryQuery { return buildQuery(namesByRange[rangeID]) }
	s.fetchRanges(slices.Sorted(maps.Keys(namesByRange)), buildRangeQuery, collect, func(rangeErrs rangeErrors) {
		for rangeID, err := range rangeErrs {
			for _, name := range namesByRange[rangeID] {
				errs[name] = err
			}
		}
		done(errs)
	})
}

// fetchGroupsByName reads groups with their members. A name in neither result does not exist.
func (s *Service) fetchGroupsByName(names []string, done func(groups map[string]GroupInfo, errs map[string]error)) {
	groups := map[string]GroupInfo{}
	s.fetchByName(names, wire.GroupID, func(names []string) *wire.DirectoryQuery {
		return newGroupQuery(&wire.DirectoryQuery_Groups{Names: names, WithMembers: true})
	}, func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Groups {
			groups[record.Name] = describeGroup(record)
		}
	}, func(errs map[string]error) { done(groups, errs) })
}

// fetchHandsetsByName is like fetchGroupsByName for the records of handsets.
func (s *Service) fetchHandsetsByName(
	names []string, withDeleted bool, done func(records map[string]*wire.HandsetRecord, errs map[string]error),
) {
	records := map[string]*wire.HandsetRecord{}
	s.fetchByName(names, wire.HandsetID, func(names []string) *wire.DirectoryQuery {
		return newHandsetQuery(&wire.DirectoryQuery_Handsets{Names: names, WithDeleted: withDeleted})
	}, func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Handsets {
			records[record.Name] = record
		}
	}, func(errs map[string]error) { done(records, errs) })
}

// searchHandsets visits the handsets that have one of the tags, or all if there are no tags.
func (s *Service) searchHandsets(tags []string, visit func(*wire.HandsetRecord), done func(rangeErrors)) {
	s.fetchAllRanges(newHandsetQuery(&wire.DirectoryQuery_Handsets{Tags: tags}), func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Handsets {
			visit(record)
		}
	}, done)
}

// rangeErrors has the error of each range that did not answer.
type rangeErrors map[wire.RangeID]error

// getFirst returns the error of the lowest range, or nil.
func (e rangeErrors) getFirst() error {
	if len(e) == 0 {
		return nil
	}
	return e[slices.Min(slices.Collect(maps.Keys(e)))]
}

// fetchRanges passes the answer of each range to collect. That of a range without a majority is empty.
func (s *Service) fetchRanges(
	rangeIDs []wire.RangeID, buildQuery func(wire.RangeID) *wire.DirectoryQuery,
	collect func(*wire.DirectoryAnswer), done func(rangeErrors),
) {
	errs := rangeErrors{}
	rpc.VisitWithLimit(maxRangeReads, rangeIDs, func(rangeID wire.RangeID, finishRange func()) {
		s.fetchUnlessMajorityIsDown(rangeID, buildQuery(rangeID), func(answer *wire.DirectoryAnswer, err error) {
			if collect(answer); err != nil {
				errs[rangeID] = err
			}
			finishRange()
		})
	}, func() { done(errs) })
}

func (s *Service) fetchAllRanges(
	query *wire.DirectoryQuery, collect func(*wire.DirectoryAnswer), done func(rangeErrors),
) {
	s.fetchRanges(s.listRanges(), func(wire.RangeID) *wire.DirectoryQuery { return query }, collect, done)
}
