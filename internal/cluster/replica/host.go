package replica

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/transport"
)

const (
	// sweepInterval is how often each replica is compared with the overlay's view. A sweep of
	// converged replicas sends nothing.
	sweepInterval = time.Second
)

// Config holds the dependencies of a Host that differ between production and simulation.
type Config struct {
	Disk storage.Disk
}

type registration struct {
	module wire.Module
	create func(*Range) StateMachine
}

// Host holds the replicas of one server. It is not safe for concurrent use.
type Host struct {
	env      machine.Environment
	endpoint *transport.Endpoint
	overlay  *overlay.Overlay
	selfID   wire.ID
	disk     storage.Disk
	writer   *diskWriter
	// modules is ordered by module.
	modules   []registration
	observers []func(wire.RangeID)
	// ranges has one element per range of the ring, which is nil without a local replica.
	ranges       []*Range
	pinnedRanges []*Range
	// isFounding is set while foundRange asks the other servers.
	isFounding bool
	serverRangeState
	// majorityLostAt has the ranges of sites that count on this server, since when the sweep finds them without a majority.
	majorityLostAt map[wire.RangeID]clock.Time
	// removedReplicaIDs holds the highest replica ID of each range that this process has deleted.
	removedReplicaIDs map[wire.RangeID]uint64
	// firstReplicaIDs holds the lowest replica ID of each range that this process has opened.
	firstReplicaIDs map[wire.RangeID]uint64
	calls           *rpc.Table[*wire.RangeRequest, *wire.RangeResponse]
	background      *backgroundQueue
	output          raftOutput
	sweepTimer      *clock.Timer
	startedAt       clock.Time
	nextHandoffAt   clock.Time
	// optionalStepAt is when a range last began a transfer.
	optionalStepAt clock.Time
	stats          Stats
	// replacementGeneration is the Unix time at which this overlay replaced another, or zero.
	replacementGeneration uint64
	rebuildQueues         map[wire.ID]*rebuildQueue
	replacedStates        []*ReplacedState
	// snapshotSenders includes every replica whose paced snapshot is in flight.
	snapshotSenders   []*Range
	encodePinnedState func(group string, entropy io.Reader) ([]*wire.RangeModuleState, error)
	// encodeLostState and notifyReplacedState may be nil.
	notifyReplacedState func()
	encodeLostState     func(generation uint64) *wire.RangeModuleState
}

// NewHost returns a Host without replicas. The caller registers the modules and then calls Start.
func NewHost(env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, config Config) *Host {
	h := &Host{
		env: env, endpoint: endpoint, overlay: ring, selfID: ring.SelfID(), disk: config.Disk,
		writer:            newDiskWriter(env, config.Disk, ring.SetDiskStalled),
		ranges:            make([]*Range, ring.RangeCount()),
		removedReplicaIDs: map[wire.RangeID]uint64{},
		majorityLostAt:    map[wire.RangeID]clock.Time{},
		firstReplicaIDs:   map[wire.RangeID]uint64{},
		rebuildQueues:     map[wire.ID]*rebuildQueue{},
		background:        newBackgroundQueue(env.Scheduler),
	}
	h.calls = rpc.NewTable(env, endpoint, ring, rpc.Protocol[*wire.RangeRequest, *wire.RangeResponse]{
		RequestKind: wire.KindRangeRequest, ResponseKind: wire.KindRangeResponse, Serve: h.serveRequest,
		RequestID: func(request *wire.RangeRequest) *uint64 { return &request.RequestId },
		GetOrigin: func(request *wire.RangeRequest) (wire.ID, uint64) {
			return wire.ParseID(request.Origin), request.OriginRequestId
		},
		ResponseID: func(response *wire.RangeResponse) *uint64 { return &response.RequestId },
	})
	h.Register(wire.ModuleImportParts, newImportParts)
	h.sweepTimer = env.Scheduler.NewTimer(h.sweepReplicas)
	return h
}

// Register adds a state machine to every range. It must precede Start.
func (h *Host) Register(module wire.Module, create func(*Range) StateMachine) {
	h.modules = append(h.modules, registration{module, create})
	slices.SortFunc(h.modules, func(a, b registration) int { return cmp.Compare(a.module, b.module) })
}

// OnRangeChange adds an observer of the creation, status changes and removal of local replicas.
func (h *Host) OnRangeChange(observer func(wire.RangeID)) {
	h.observers = append(h.observers, observer)
}

// Start loads the replicas from the disk, which blocks, and starts their recovery.
func (h *Host) Start() error {
	if err := h.loadReplicas(); err != nil {
		return fmt.Errorf("load replicas: %w", err)
	}
	h.overlay.OnClusterVersionChange(func() { h.putHeader(&h.writer.openGroup().batch) })
	h.startedAt = h.env.Scheduler.Now()
	transport.HandleProto(h.endpoint, wire.KindRangeEnvelope, transport.FromServers,
		func(session *transport.Session, envelope *wire.RangeEnvelope) {
			h.handleEnvelope(session.Peer().ID, envelope)
		})
	h.overlay.OnMemberChange(func(server wire.ID) {
		for r := range h.iterateReplicas {
			r.handleMemberChange(server)
		}
	})
	for r := range h.iterateReplicas {
		h.overlay.PublishRange(r.Descriptor())
		r.notifyStatus()
		r.startRecovery(0)
	}
	h.sweepTimer.ResetAfter(sweepInterval)
	return nil
}

// GetRange returns the local replica of a range, which may be a learner, or nil.
func (h *Host) GetRange(rangeID wire.RangeID) *Range {
	if int(rangeID) >= len(h.ranges) {
		return h.findPinnedRange(rangeID)
	}
	return h.ranges[rangeID]
}

// ListLocalRanges returns the local replicas of the ring's ranges, ordered by range ID.
func (h *Host) ListLocalRanges() []*Range { return slices.Collect(h.iterateRingReplicas) }

// StoreFault returns why the replicas' store takes no writes, or nil.
func (h *Host) StoreFault() error { return h.disk.Fault() }

func (h *Host) isValidRange(rangeID wire.RangeID) bool {
	return int(rangeID) < len(h.ranges) || rangeID.IsPinned()
}

func (h *Host) iterateReplicas(yield func(*Range) bool) {
	for r := range h.iterateRingReplicas {
		if !yield(r) {
			return
		}
	}
	slices.Values(h.pinnedRanges)(yield)
}

func (h *Host) iterateRingReplicas(yield func(*Range) bool) {
	for _, r := range h.ranges {
		if r != nil && !yield(r) {
			return
		}
	}
}

// openReplica builds a replica in memory, without a Raft node.
func (h *Host) openReplica(rangeID wire.RangeID, hardState *wire.RangeHardState, state snapshot) (*Range, error) {
	hardState.Term, hardState.Commit = max(hardState.Term, state.last.term), max(hardState.Commit, state.last.index)
	r := newRange(h, rangeID, hardState, state)
	h.setRange(rangeID, r)
	h.firstReplicaIDs[rangeID] = cmp.Or(h.firstReplicaIDs[rangeID], r.replicaID)
	for _, registered := range h.modules {
		r.stateMachines = append(r.stateMachines, registered.create(r))
	}
	if err := r.restoreModules(state.modules); err != nil {
		h.closeReplica(r)
		return nil, err
	}
	return r, nil
}

// createReplica stores and starts a replica whose ID has never run, and which so needs no recovery.
func (h *Host) createReplica(rangeID wire.RangeID, replicaID uint64, state snapshot) (*Range, error) {
	r, err := h.openReplica(rangeID, &wire.RangeHardState{ReplicaId: replicaID, Lineage: h.disk.Lineage()}, state)
	if err != nil {
		return nil, err
	}
	r.writeHardState()
	r.writeSnapshot(state.encode(rangeID, len(h.ranges)))
	r.requireSync()
	r.startNode()
	r.notifyStatus()
	return r, nil
}

// deleteReplica deletes a replica that a committed configuration or a newer generation excludes.
func (h *Host) deleteReplica(r *Range) {
	h.env.Logger.Debug("deleting replica", "range", r.id, "replica", r.replicaID)
	h.removedReplicaIDs[r.id] = r.replicaID
	r.deleteRecords()
	h.closeReplica(r)
}

func (h *Host) closeReplica(r *Range) {
	r.stopNode()
	h.setRange(r.id, nil)
	for _, m := range r.configuration.members {
		h.overlay.Unwatch(m.server)
	}
	for _, stateMachine := range r.stateMachines {
		stateMachine.Close()
	}
	h.notifyObservers(r.id)
}

func (h *Host) notifyObservers(rangeID wire.RangeID) {
	for _, observer := range h.observers {
		observer(rangeID)
	}
}

// sweepReplicas deletes replicas that missed their removal, publishes configurations whose leader
// failed before it could, and resumes handoffs that waited for the overlay.
func (h *Host) sweepReplicas() {
	h.sweepTimer.ResetAfter(sweepInterval)
	h.assessSiteRanges()
	h.maintainServerRange()
	for r := range h.iterateReplicas {
		r.checkApplyLag()
		published := h.overlay.LocateRange(r.id)
		isOutdated := r.configuration.isOlderThan(published.Generation, published.ConfigIndex)
		switch {
		case isOutdated && !published.HasReplica(h.selfID) && published.Generation > r.Generation():
			h.deleteExcludedReplica(r, published.Generation)
		case isOutdated && !published.HasReplica(h.selfID), r.isRetired():
			h.deleteReplica(r)
		case r.leadership != nil:
			r.trimLog()
			r.queryTakeover()
			r.advanceHandoff()
		case !isOutdated && published.ConfigIndex != r.configuration.entry.index:
			h.overlay.PublishRange(r.Descriptor())
		}
	}
}

// canLead reports whether server is alive, has a working disk and is not about to stop or leave.
func (h *Host) canLead(server wire.ID) bool {
	record, _ := h.overlay.GetMember(server)
	return h.overlay.IsAlive(server) && !h.overlay.IsDiskStalled(server) && record.State == overlay.StateActive
}

// deferCall runs callback from the event loop after the current call into the Host has returned.
func (h *Host) deferCall(callback func()) { h.env.Scheduler.AfterFunc(0, callback) }
