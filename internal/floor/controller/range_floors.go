package controller

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor"
)

// rangeFloors is the replica.StateMachine of one range's floors.
type rangeFloors struct {
	service  *Service
	replica  *replica.Range
	table    floor.Table
	arbiters map[wire.ID]*arbiter
	// epoch is that of this server's leadership, or nil. A new leadership has a new pointer.
	epoch       *wire.FloorEpoch
	leaderSince clock.Time
	// restoredAt is the time of the latest Restore, or zero.
	restoredAt clock.Time
	// earlierProxies has the proxy of each request that this replica has forwarded for another server.
	earlierProxies recentMap[proxyKey, wire.ID]
	// messageProposals has the time of each talker's latest proposal of a voice message.
	messageProposals recentMap[proxyKey, clock.Time]
	heldRequests     []heldRequest
}

// mustMarshal encodes a message whose strings are known to be valid UTF-8.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (f *rangeFloors) getArbiter(group wire.ID) *arbiter {
	found := f.arbiters[group]
	if found == nil {
		found = newArbiter(f, group)
		f.arbiters[group] = found
		if f.restoredAt != 0 && group.IsCall() { // The snapshot may lack a floor that has just been removed.
			found.postponeNextHold(f.restoredAt, floor.MaxFrameLifetime)
		}
	}
	return found
}

// Apply implements replica.StateMachine.
func (f *rangeFloors) Apply(encoded []byte) []byte {
	command := &wire.FloorCommand{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		f.service.env.Logger.Error("floor command does not parse", "range", f.replica.ID(), "error", err)
		return nil
	}
	previous := f.table.GetFloor(wire.ParseID(command.Group))
	previousToken, wasHeld := previous.GetToken(), previous.GetHeld()
	f.table.Apply(command)
	if group := wire.ParseID(command.Group); f.table.GetFloor(group) != nil {
		f.observeBurst(command, previousToken, wasHeld)
		f.getArbiter(group).observeState(command)
	}
	return nil
}

// Query implements replica.StateMachine. The request is a group ID or empty; the result is a FloorDescription.
func (f *rangeFloors) Query(request []byte) []byte {
	if len(request) == 0 {
		return mustMarshal(&wire.FloorDescription{RangeKeys: f.collectKeys()})
	}
	state := f.table.GetFloor(wire.ParseID(request))
	description := &wire.FloorDescription{Epoch: f.replica.Term(), Token: state.GetToken(), Queue: state.GetQueue()}
	if state.GetHeld() {
		description.Holder = state.Grantee
	}
	return mustMarshal(description)
}

// Snapshot implements replica.StateMachine.
func (f *rangeFloors) Snapshot() []byte { return mustMarshal(f.table.Snapshot()) }

// Restore implements replica.StateMachine.
func (f *rangeFloors) Restore(encoded []byte) error {
	snapshot := &wire.FloorSnapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return fmt.Errorf("parse floor snapshot: %w", err)
	}
	if err := f.table.Restore(snapshot); err != nil {
		return err
	}
	f.removeArbiters()
	f.restoredAt = f.service.env.Scheduler.Now()
	for _, group := range f.table.ListGroups() {
		restored := f.getArbiter(group)
		// A snapshot does not show when the previous hold ended.
		restored.postponeNextHold(f.service.env.Scheduler.Now(), floor.MaxFrameLifetime)
		restored.observeState(nil)
	}
	return nil
}

// HandleStatusChange implements replica.StateMachine.
func (f *rangeFloors) HandleStatusChange() {
	if f.syncLeadership() || f.hasOtherLeader() {
		f.releaseHeldRequests()
	}
}

func (f *rangeFloors) hasOtherLeader() bool {
	leader := f.replica.Leader()
	return !leader.IsZero() && leader != f.service.ring.SelfID()
}

// HasPendingTimeout implements replica.TimedStateMachine. A new leader would wait a whole lease for a silent holder.
func (f *rangeFloors) HasPendingTimeout() bool {
	for _, a := range f.arbiters {
		if a.isBlockedBySilentHolder() {
			return true
		}
	}
	return false
}

// syncLeadership starts or ends the epoch if required, and reports whether this server is the controller.
func (f *rangeFloors) syncLeadership() bool {
	isLeader := f.replica.IsLeader()
	if mutation.IsRemoved(mutation.EpochFence) && f.epoch != nil && !isLeader {
		return true
	}
	if isLeader == (f.epoch != nil) &&
		(!isLeader || f.epoch.Term == f.replica.Term() && f.epoch.Generation == f.replica.Generation()) {
		return isLeader
	}
	f.epoch, f.leaderSince = nil, f.service.env.Scheduler.Now()
	if isLeader {
		f.epoch = &wire.FloorEpoch{Generation: f.replica.Generation(), Term: f.replica.Term()}
	}
	for _, group := range wire.SortedIDs(f.arbiters) {
		f.arbiters[group].resetLeaderState()
	}
	return isLeader
}

// Close implements replica.StateMachine.
func (f *rangeFloors) Close() {
	f.removeArbiters()
	if f.service.ranges[f.replica.ID()] == f {
		delete(f.service.ranges, f.replica.ID())
	}
}

// removeArbiters also ends the epoch, so that no pending proposal or confirmation calls a removed arbiter.
func (f *rangeFloors) removeArbiters() {
	f.epoch = nil
	for _, removed := range f.arbiters {
		removed.timer.Stop()
		f.service.lostStamps[f.replica.ID()] = max(f.service.lostStamps[f.replica.ID()], removed.stampedExpiry)
	}
	clear(f.arbiters)
}

// propose appends command to the log. done runs only if the epoch is then unchanged; isCommitted
// therefore proves that a majority confirmed the epoch after this call.
func (f *rangeFloors) propose(command *wire.FloorCommand, done func(isCommitted bool)) {
	epoch := f.epoch
	command.Generation = f.replica.TokenGeneration()
	f.addBurstTerms(command)
	f.replica.Propose(wire.ModuleFloor, mustMarshal(command), func(_ []byte, err error) {
		if f.epoch == epoch {
			done(err == nil)
		}
	})
}

// confirmEpoch runs confirmed if a majority confirms this server's epoch after this call.
func (f *rangeFloors) confirmEpoch(confirmed func()) {
	f.confirmEpochWith(f.replica.ConfirmLeadership, confirmed)
}

func (f *rangeFloors) confirmEpochWith(confirmLeadership func(done func(error)), confirmed func()) {
	if mutation.IsRemoved(mutation.EpochFence) {
		confirmed()
		return
	}
	epoch := f.epoch
	confirmLeadership(func(err error) {
		if err == nil && f.epoch == epoch {
			confirmed()
		}
	})
}
