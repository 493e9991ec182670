package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

// majorityCheckInterval is how often a read of several ranges checks whether to give up.
const majorityCheckInterval = 500 * time.Millisecond

// MaxRangeReads bounds the reads of one operation. It covers the smallest default overlay in one round trip.
const MaxRangeReads = 256

// FetchUnlessMajorityIsDown is FetchAnswer, but does not wait for the whole timeout once most of the
// range's voters are known to be down.
func (c *Client) FetchUnlessMajorityIsDown(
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
	timer = c.Env.Scheduler.AfterFunc(majorityCheckInterval, func() {
		if c.IsMajorityAlive(c.Overlay.LocateRange(rangeID).ListVoters()) {
			timer.ResetAfter(majorityCheckInterval)
		} else {
			finish(&wire.DirectoryAnswer{}, fmt.Errorf("range %d: %w", rangeID, replica.ErrNoQuorum))
		}
	})
	c.FetchAnswer(rangeID, query, finish)
}

// IsMajorityAlive reports whether this server reaches more than half of voters.
func (c *Client) IsMajorityAlive(voters []wire.ID) bool {
	aliveCount := 0
	for _, server := range voters {
		if c.Overlay.IsAlive(server) {
			aliveCount++
		}
	}
	return 2*aliveCount > len(voters)
}

// FetchByName sends one query to each range that has any of names. done receives the error of each name
// that could not be read.
func (c *Client) FetchByName(
	names []string, computeID func(string) wire.ID, buildQuery func([]string) *wire.DirectoryQuery,
	collect func(*wire.DirectoryAnswer), done func(errs map[string]error),
) {
	namesByRange, errs := map[wire.RangeID][]string{}, map[string]error{}
	for _, name := range sliceutil.SortUnique(names) {
		rangeID := c.FindRange(computeID(name))
		namesByRange[rangeID] = append(namesByRange[rangeID], name)
	}
	buildRangeQuery := func(rangeID wire.RangeID) *wire.DirectoryQuery { return buildQuery(namesByRange[rangeID]) }
	c.FetchRanges(slices.Sorted(maps.Keys(namesByRange)), buildRangeQuery, collect, func(rangeErrs RangeErrors) {
		for rangeID, err := range rangeErrs {
			for _, name := range namesByRange[rangeID] {
				errs[name] = err
			}
		}
		done(errs)
	})
}

// FetchGroupsByName reads groups with their members. A name in neither result does not exist.
func (c *Client) FetchGroupsByName(
	names []string,
	done func(groups map[string]directory.GroupInfo, errs map[string]error),
) {
	groups := map[string]directory.GroupInfo{}
	isAwaited := map[wire.RangeID]bool{}
	c.FetchByName(names, wire.GroupID, func(names []string) *wire.DirectoryQuery {
		return state.NewGroupQuery(&wire.DirectoryQuery_Groups{Names: names, WithMembers: true})
	}, func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Groups {
			groups[record.Name] = directory.DescribeGroup(record)
		}
		if answer.AwaitedRange != nil {
			isAwaited[wire.RangeID(*answer.AwaitedRange)] = true
		}
	}, func(errs map[string]error) {
		for _, name := range names {
			if isAwaited[c.FindRange(wire.GroupID(name))] {
				// The group may exist in the backup, so this is no refusal.
				errs[name] = errors.New(directory.NewRestoreWaitError("group", name).Message)
			}
		}
		done(groups, errs)
	})
}

// FetchHandsetsByName is like FetchGroupsByName for the records of handsets.
func (c *Client) FetchHandsetsByName(
	names []string, withDeleted bool, done func(records map[string]*wire.HandsetRecord, errs map[string]error),
) {
	records := map[string]*wire.HandsetRecord{}
	c.FetchByName(names, wire.HandsetID, func(names []string) *wire.DirectoryQuery {
		return state.NewHandsetQuery(&wire.DirectoryQuery_Handsets{Names: names, WithDeleted: withDeleted})
	}, func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Handsets {
			records[record.Name] = record
		}
	}, func(errs map[string]error) { done(records, errs) })
}

// SearchHandsets visits the handsets that have one of the tags, or all if there are no tags.
func (c *Client) SearchHandsets(tags []string, visit func(*wire.HandsetRecord), done func(RangeErrors)) {
	c.SearchAllRanges(state.NewHandsetQuery(&wire.DirectoryQuery_Handsets{Tags: tags}), func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Handsets {
			visit(record)
		}
	}, done)
}

// RangeErrors has the error of each range that did not answer.
type RangeErrors map[wire.RangeID]error

// GetFirst returns the error of the lowest range, or nil.
func (e RangeErrors) GetFirst() error {
	if len(e) == 0 {
		return nil
	}
	return e[slices.Min(slices.Collect(maps.Keys(e)))]
}

// FetchRanges passes the answer of each range to collect. That of a range without a majority is empty.
func (c *Client) FetchRanges(
	rangeIDs []wire.RangeID, buildQuery func(wire.RangeID) *wire.DirectoryQuery,
	collect func(*wire.DirectoryAnswer), done func(RangeErrors),
) {
	errs := RangeErrors{}
	rpc.VisitWithLimit(MaxRangeReads, rangeIDs, func(rangeID wire.RangeID, finishRange func()) {
		c.FetchUnlessMajorityIsDown(rangeID, buildQuery(rangeID), func(answer *wire.DirectoryAnswer, err error) {
			if collect(answer); err != nil {
				errs[rangeID] = err
			}
			finishRange()
		})
	}, func() { done(errs) })
}

// FetchAllRanges passes each range's answer to collect. That of a range without a majority is empty.
func (c *Client) FetchAllRanges(
	query *wire.DirectoryQuery, collect func(*wire.DirectoryAnswer), done func(RangeErrors),
) {
	c.FetchRanges(c.ListRanges(), func(wire.RangeID) *wire.DirectoryQuery { return query }, collect, done)
}

// SearchAllRanges is FetchAllRanges, but a range that awaits its restore has an error too, since its answer lacks
// what the backup holds.
func (c *Client) SearchAllRanges(
	query *wire.DirectoryQuery, collect func(*wire.DirectoryAnswer), done func(RangeErrors),
) {
	awaited := RangeErrors{}
	c.FetchAllRanges(query, func(answer *wire.DirectoryAnswer) {
		if collect(answer); answer.AwaitedRange != nil {
			awaited[wire.RangeID(*answer.AwaitedRange)] = directory.NewIncompleteListError(*answer.AwaitedRange)
		}
	}, func(errs RangeErrors) {
		maps.Copy(errs, awaited)
		done(errs)
	})
}
