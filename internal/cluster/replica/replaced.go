package replica

import (
	"encoding/binary"
	"slices"

	"ringtalk/internal/base/wire"
)

// A replica that a forced recovery has abandoned may have committed entries that the survivor lacked: it was down, or
// its majority kept serving beyond a partition. So its state outlasts it, until DiscardReplacedState.

// Rebuilder is a StateMachine that records a forced recovery in the state from which the range continues.
type Rebuilder interface {
	PrepareRebuild(generation uint64)
}

// ReplacedState is the final state of an abandoned replica.
type ReplacedState struct {
	RangeID wire.RangeID
	// RebuildGeneration is that of the forced recovery from which the replica descends, or zero.
	RebuildGeneration uint64
	// Exported has the format of ExportRange.
	Exported []byte
}

// SetLostState sets the source of the state with which a range without a survivor continues in generation.
func (h *Host) SetLostState(encode func(generation uint64) *wire.RangeModuleState) {
	h.encodeLostState = encode
}

// OnReplacedState sets the observer of the states that this server loads or gains. It must precede Start.
func (h *Host) OnReplacedState(observer func()) { h.notifyReplacedState = observer }

func (h *Host) addReplacedState(replaced *ReplacedState) {
	if h.replacedStates = append(h.replacedStates, replaced); h.notifyReplacedState != nil {
		h.notifyReplacedState()
	}
}

// ListReplacedStates returns the states that this server keeps. Callers must not modify them.
func (h *Host) ListReplacedStates() []*ReplacedState { return slices.Clone(h.replacedStates) }

// DiscardReplacedState deletes an element of ListReplacedStates. It may return after a loss of power.
func (h *Host) DiscardReplacedState(discarded *ReplacedState) {
	if index := slices.Index(h.replacedStates, discarded); index >= 0 {
		h.replacedStates = slices.Delete(h.replacedStates, index, index+1)
		h.writer.openGroup().batch.Delete(discarded.encodeKey())
	}
}

func (s *ReplacedState) encodeKey() []byte {
	return binary.BigEndian.AppendUint64(encodeKey(s.RangeID, replacedTag), s.RebuildGeneration)
}

// getRebuildGeneration returns the generation to whose block replicaID belongs.
func getRebuildGeneration(replicaID uint64) uint64 { return replicaID >> replicaIDBits }

// FetchRebuildGeneration passes to done the generation of the range's latest forced recovery, or zero. It asks a
// replica of at least minGeneration.
func (h *Host) FetchRebuildGeneration(rangeID wire.RangeID, minGeneration uint64, done func(uint64, error)) {
	h.surveyReplicas(rangeID, h.overlay.IsAlive, func(result *survey) {
		if result.newest.generation < minGeneration {
			done(0, ErrNoQuorum)
		} else {
			done(getRebuildGeneration(result.newest.nextReplicaID), nil)
		}
	})
}

// deleteExcludedReplica is deleteReplica for a replica that a configuration of generation excludes.
func (h *Host) deleteExcludedReplica(r *Range, generation uint64) {
	if own := getRebuildGeneration(r.replicaID); generation > own && !r.id.IsPinned() {
		r.applyWholeLog()
		replaced := &ReplacedState{RangeID: r.id, RebuildGeneration: own, Exported: r.encodeExport()}
		h.addReplacedState(replaced)
		r.openBatch().Put(replaced.encodeKey(), replaced.Exported)
	}
	h.deleteReplica(r)
}

// applyWholeLog stops the replica and applies all of its entries, because any of them may have been committed.
func (r *Range) applyWholeLog() {
	r.stopNode()
	r.applyEntries(r.log.sliceEntries(r.applied.index, r.log.getLast().index))
}
