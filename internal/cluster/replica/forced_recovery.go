package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// A range counts as unavailable if no leader confirms a majority within availabilityTimeout.
	availabilityTimeout = 3 * time.Second
	// It does so sooner if too few of its voters can vote, and the others have been down for minVoterOutage.
	// The voters are surveyed for that every surveyInterval.
	minVoterOutage = time.Second
	surveyInterval = 250 * time.Millisecond
	// A replica counts as lost if its server does not describe it within inspectionTimeout.
	inspectionTimeout = 2 * time.Second
	// maxRebuildsPerServer bounds the orders that one survivor has from this server. Each occupies its event loop for
	// as long as it takes to encode and decode the range, so further ones would exceed their timeout.
	maxRebuildsPerServer = 4
)

// ErrRangeAvailable means that ForceRecovery did nothing, because the range has a majority.
var ErrRangeAvailable = errors.New("replica: the range has a majority and needs no forced recovery")

// RecoveryReport says from which replica a range is rebuilt and what may be lost.
type RecoveryReport struct {
	RangeID wire.RangeID
	// Survivor holds the newest reachable log. If it is zero, the range restarts empty.
	Survivor wire.ID
	// LastIndex is the survivor's last entry. Later entries that a majority committed are lost.
	LastIndex uint64
	// Lost lists the servers of the voters that are unreachable or no longer have their replica.
	Lost []wire.ID
}

// ForceRecovery rebuilds a range that has permanently lost its majority, from any server. The
// newest reachable replica becomes the only voter of a new generation, which then grows like any
// range. Replicas of the old generation become ReplacedStates when they return.
// With isDryRun it only reports.
//
// The caller must know that the lost servers are stopped: a majority that is merely partitioned
// keeps serving until it hears of the new generation.
func (h *Host) ForceRecovery(rangeID wire.RangeID, isDryRun bool, done func(RecoveryReport, error)) {
	h.ForceRecoveryUnlessAbandoned(rangeID, isDryRun, func() bool { return false }, done)
}

// ForceRecoveryUnlessAbandoned is ForceRecovery, but orders no rebuild once isAbandoned returns true.
func (h *Host) ForceRecoveryUnlessAbandoned(
	rangeID wire.RangeID, isDryRun bool, isAbandoned func() bool, done func(RecoveryReport, error),
) {
	operation := &forcedRecovery{host: h, rangeID: rangeID, isDryRun: isDryRun, isAbandoned: isAbandoned, done: done}
	ping := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_PING, 0, nil)
	h.callLeader(ping, availabilityTimeout, func(_ []byte, err error) {
		switch {
		case !operation.decide():
		case errors.Is(err, ErrNoQuorum):
			h.surveyReplicas(rangeID, func(wire.ID) bool { return true }, operation.orderRebuild)
		default:
			done(RecoveryReport{RangeID: rangeID}, cmp.Or(err, ErrRangeAvailable))
		}
	})
	if h.isValidRange(rangeID) {
		operation.surveyLiveServers()
	}
}

// forcedRecovery is one call of ForceRecovery.
type forcedRecovery struct {
	host        *Host
	rangeID     wire.RangeID
	isDryRun    bool
	isAbandoned func() bool
	done        func(RecoveryReport, error)
	isDecided   bool
}

// decide returns true only to its first caller: the ping, or a survey that makes it unnecessary.
func (f *forcedRecovery) decide() bool {
	wasDecided := f.isDecided
	f.isDecided = true
	return !wasDecided
}

// surveyLiveServers spares the timeouts of the servers that are known to be down.
func (f *forcedRecovery) surveyLiveServers() {
	if f.isDecided {
		return
	}
	f.host.surveyReplicas(f.rangeID, f.host.overlay.IsAlive, func(result *survey) {
		if !result.excludesMajority() {
			f.host.env.Scheduler.AfterFunc(surveyInterval, f.surveyLiveServers)
		} else if f.decide() {
			f.orderRebuild(result)
		}
	})
}

func (f *forcedRecovery) orderRebuild(result *survey) {
	reports, published := result.reports, f.host.overlay.LocateRange(f.rangeID)
	generation, term := published.Generation, published.Term
	summary := RecoveryReport{RangeID: f.rangeID}
	summary.Lost = slices.DeleteFunc(published.ListVoters(), func(server wire.ID) bool {
		return reports[server] != nil
	})
	for _, server := range wire.SortedIDs(reports) {
		report := reports[server]
		generation, term = max(generation, report.Configuration.Generation), max(term, report.Term)
		// The terms of a generation exceed those of earlier ones, so positions are comparable.
		if getReportedPosition(report).compare(getReportedPosition(reports[summary.Survivor])) > 0 {
			summary.Survivor, summary.LastIndex = server, report.LastIndex
		}
	}
	server := cmp.Or(summary.Survivor, f.host.selfID)
	if f.rangeID.IsPinned() {
		var err error
		if server, err = result.selectPinnedSurvivor(summary.Survivor); err != nil {
			f.done(summary, err)
			return
		}
	}
	if f.isDryRun {
		f.done(summary, nil)
		return
	}
	generation = f.host.computeNextGeneration(generation)
	order := mustMarshal(&wire.RangeRebuild{Generation: generation, Term: max(term+1, generation)})
	request := newRequest(f.rangeID, wire.RangeOperation_RANGE_OPERATION_REBUILD, 0, order)
	if f.host.rebuildQueues[server] == nil {
		f.host.rebuildQueues[server] = &rebuildQueue{}
	}
	f.host.rebuildQueues[server].add(func(release func()) {
		finish := func(_ []byte, err error) {
			release()
			f.done(summary, err)
		}
		if f.isAbandoned() {
			finish(nil, errDeadlinePassed)
		} else {
			f.host.callServer(server, request, RequestTimeout, finish)
		}
	})
}

// rebuildQueue runs at most maxRebuildsPerServer orders at once.
type rebuildQueue struct {
	waiting      []func(release func())
	runningCount int
}

func (q *rebuildQueue) add(sendOrder func(release func())) {
	q.waiting = append(q.waiting, sendOrder)
	q.runNext()
}

func (q *rebuildQueue) runNext() {
	if len(q.waiting) == 0 || q.runningCount == maxRebuildsPerServer {
		return
	}
	sendOrder := q.waiting[0]
	q.waiting, q.runningCount = q.waiting[1:], q.runningCount+1
	sendOrder(func() {
		q.runningCount--
		q.runNext()
	})
}

func (h *Host) inspectReplica(rangeID wire.RangeID) []byte {
	if r := h.GetRange(rangeID); r != nil {
		return mustMarshal(r.buildLogReport())
	}
	return nil
}

// rebuildRange replaces the local replica, if any, with the only voter of a new generation.
func (h *Host) rebuildRange(rangeID wire.RangeID, payload []byte, done func(error)) {
	order := &wire.RangeRebuild{}
	err := proto.Unmarshal(payload, order)
	if err != nil || order.Generation == 0 || order.Generation >= maxGeneration || order.Term >= maxCounter/2 {
		done(ErrInvalidRequest)
		return
	}
	state := snapshot{last: position{term: max(order.Term, 1), index: 1}}
	if old := h.GetRange(rangeID); old != nil {
		if old.Generation() >= order.Generation {
			old.runWhenDurable(func() { done(nil) })
			return
		}
		old.applyWholeLog()
		order.Generation = max(order.Generation, old.Generation()+1)
		for _, stateMachine := range old.stateMachines {
			if rebuilder, isRebuilder := stateMachine.(Rebuilder); isRebuilder && !rangeID.IsPinned() {
				rebuilder.PrepareRebuild(order.Generation)
			}
		}
		state = old.captureSnapshot()
		state.last = position{max(order.Term, old.Term()+1), old.applied.index + 1}
		h.deleteReplica(old)
	} else if rangeID.IsPinned() {
		group := h.findOwnFallbackGroup(rangeID)
		if group == "" || h.encodePinnedState == nil {
			done(ErrInvalidRequest)
			return
		}
		if state.modules, err = h.encodePinnedState(group, h.env.Entropy); err != nil {
			done(err)
			return
		}
	} else if h.encodeLostState != nil {
		state.modules = []*wire.RangeModuleState{h.encodeLostState(order.Generation)}
	}
	state.configuration = newConfiguration(order.Generation, state.last, []wire.ID{h.selfID})
	rebuilt, err := h.createReplica(rangeID, state.configuration.members[0].id, state)
	if err != nil {
		done(err)
		return
	}
	level, message := slog.LevelWarn, "forced recovery of a range"
	if rangeID.IsPinned() {
		level, message = slog.LevelInfo, "new generation of a pinned range"
	}
	h.env.Logger.Log(context.Background(), level, message, "range", rangeID,
		"generation", order.Generation, "last_index", state.last.index-1)
	rebuilt.runWhenDurable(func() {
		rebuilt.startCampaign()
		done(nil)
	})
}
