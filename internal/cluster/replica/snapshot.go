package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// The stored log is replaced by a snapshot once it exceeds both minCompactionBytes and the size
	// of the previous snapshot, which bounds disk use and write amplification alike.
	minCompactionBytes = 32 << 10
	// A replica keeps up to twice retainedLogBytes of applied entries in memory for retransmission.
	retainedLogBytes = 2 << 10
	// A leader keeps maxCatchUpLogBytes more than it stores for a reachable follower that lags. That covers an import.
	maxCatchUpLogBytes = 1 << 20
	// A snapshot of at least minCachedSnapshotBytes serves further followers and terms for snapshotCachePeriod.
	minCachedSnapshotBytes = 4 << 20
	snapshotCachePeriod    = time.Minute
)

// ExtendedExportVersion is the format version of an export whose modules need wire.ProtocolVersion3. It has the same
// layout as formatVersion, which the log and the store always use.
const ExtendedExportVersion = 2

// Version4ExportVersion is like ExtendedExportVersion for wire.ProtocolVersion4.
const Version4ExportVersion = 3

// snapshot is the state of a range after the entry at last.
type snapshot struct {
	last          position
	configuration configuration
	// modules is empty for a range in its initial state. Otherwise it omits those whose state is empty, so
	// that a server which lacks an unused module accepts it.
	modules []*wire.RangeModuleState
	// formatVersion is set only by decodeSnapshot.
	formatVersion uint32
}

func (s snapshot) encode(rangeID wire.RangeID, rangeCount int) []byte {
	return mustMarshal(&wire.RangeSnapshot{
		FormatVersion: formatVersion, RangeId: uint32(rangeID), RangeCount: uint32(rangeCount),
		Index: s.last.index, Term: s.last.term, Configuration: s.configuration.encode(), Modules: s.modules,
	})
}

func (h *Host) decodeSnapshot(rangeID wire.RangeID, encoded []byte) (snapshot, error) {
	record := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(encoded, record); err != nil {
		return snapshot{}, fmt.Errorf("decode snapshot: %w", err)
	}
	decoded, isValid := decodeConfiguration(record.Configuration)
	switch {
	case record.FormatVersion < formatVersion || record.FormatVersion > Version4ExportVersion:
		return snapshot{}, fmt.Errorf("the snapshot has format version %d, expected %d to %d",
			record.FormatVersion, formatVersion, Version4ExportVersion)
	case record.RangeId != uint32(rangeID) || int(record.RangeCount) != len(h.ranges):
		return snapshot{}, fmt.Errorf("the snapshot is of range %d of %d, expected range %d of %d",
			record.RangeId, record.RangeCount, rangeID, len(h.ranges))
	case !isValid || min(record.Index, record.Term) == 0 || max(record.Index, record.Term) >= maxCounter:
		return snapshot{}, errors.New("the snapshot has an invalid configuration, index or term")
	}
	return snapshot{position{record.Term, record.Index}, decoded, record.Modules, record.FormatVersion}, nil
}

func (r *Range) captureSnapshot() snapshot {
	captured := snapshot{last: r.applied, configuration: r.configuration}
	for index, stateMachine := range r.stateMachines {
		saved := &wire.RangeModuleState{Module: uint32(r.host.modules[index].module), State: stateMachine.Snapshot()}
		if len(saved.State) > 0 {
			captured.modules = append(captured.modules, saved)
		}
	}
	return captured
}

func (r *Range) encodeSnapshot() []byte { return r.captureSnapshot().encode(r.id, len(r.host.ranges)) }

// outgoingSnapshot is an encoded snapshot for followers.
type outgoingSnapshot struct {
	encoded       []byte
	last          position
	configuration configuration
}

// prepareSnapshot returns a snapshot from which a follower can continue with this replica's log. Encoding a large
// one can pause the server until another is elected, so two leaders that always encoded would depose each other.
func (r *Range) prepareSnapshot() *outgoingSnapshot {
	if cached := r.cachedSnapshot; cached != nil && r.log.getPosition(cached.last.index) == cached.last &&
		cached.configuration.entry == r.configuration.entry && cached.configuration.generation == r.Generation() {
		return cached
	}
	prepared := &outgoingSnapshot{r.encodeSnapshot(), r.applied, r.configuration}
	if r.cachedSnapshot = nil; len(prepared.encoded) >= minCachedSnapshotBytes {
		r.cachedSnapshot = prepared
		expiresAt := r.host.env.Scheduler.Now().Add(snapshotCachePeriod)
		r.snapshotExpiresAt = expiresAt
		r.host.env.Scheduler.AfterFunc(snapshotCachePeriod, func() {
			if r.snapshotExpiresAt == expiresAt {
				r.cachedSnapshot = nil
			}
		})
	}
	return prepared
}

func (r *Range) restoreModules(modules []*wire.RangeModuleState) error {
	if len(modules) == 0 {
		return nil
	}
	states := make([][]byte, len(r.stateMachines))
	for _, saved := range modules {
		index := r.host.findModule(saved.Module)
		if index < 0 {
			return fmt.Errorf("the snapshot has unknown module %d", saved.Module)
		}
		states[index] = saved.State
	}
	for index, stateMachine := range r.stateMachines {
		if err := stateMachine.Restore(states[index]); err != nil {
			return fmt.Errorf("restore module %d: %w", r.host.modules[index].module, err)
		}
	}
	return nil
}

// replaceState replaces the configuration and every state machine's state, or none on an error.
func (r *Range) replaceState(next configuration, modules []*wire.RangeModuleState) error {
	if len(modules) == 0 {
		return errors.New("the snapshot has no module")
	}
	previous := r.captureSnapshot()
	r.setConfiguration(next)
	if err := r.restoreModules(modules); err != nil {
		r.setConfiguration(previous.configuration)
		return errors.Join(err, r.restoreModules(previous.modules))
	}
	return nil
}

// installSnapshot replaces the replica's state and log with a snapshot from the leader.
func (r *Range) installSnapshot(encoded []byte) error {
	received, err := r.host.decodeSnapshot(r.id, encoded)
	if err != nil {
		return err
	}
	if err := r.replaceState(received.configuration, received.modules); err != nil {
		return err
	}
	r.log, r.applied = raftLog{base: received.last}, received.last
	r.writeSnapshot(encoded)
	return nil
}

func (r *Range) compactLog() {
	if !r.isCompactionQueued && r.stored.entryBytes >= max(minCompactionBytes, r.stored.snapshotBytes) {
		r.isCompactionQueued = true
		r.host.background.add(backgroundJob{run: func() {
			if r.isCompactionQueued = false; r.host.GetRange(r.id) == r {
				r.writeSnapshot(r.encodeSnapshot())
			}
		}})
	}
	r.trimLog()
}

// trimLog drops applied entries from memory. A follower that needs them gets a snapshot.
func (r *Range) trimLog() {
	if r.log.byteCount <= 2*retainedLogBytes {
		return
	}
	limit := r.applied.index
	if r.log.byteCount <= maxCatchUpLogBytes+r.stored.snapshotBytes+r.stored.entryBytes {
		if r.cachedSnapshot != nil {
			limit = min(limit, r.cachedSnapshot.last.index)
		}
		r.visitFollowers(func(m member, progress tracker.Progress) {
			if r.mayAnswer(m) {
				limit = min(limit, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	index, remainingBytes := r.log.base.index, r.log.byteCount
	for ; index < limit && remainingBytes > retainedLogBytes; index++ {
		remainingBytes -= measureEntries(r.log.entries[index-r.log.base.index])
	}
	r.log.discardThrough(index)
}
