package replica

import (
	"fmt"
	"time"

	"ringtalk/internal/base/wire"
)

// backupTimeout is how long ExportRange and ImportRange retry.
const backupTimeout = 15 * time.Second

// ExportRange obtains a linearizable, versioned snapshot of a range from any server.
func (h *Host) ExportRange(rangeID wire.RangeID, done func(snapshot []byte, err error)) {
	h.callLeader(newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_EXPORT, 0, nil), backupTimeout, done)
}

// ImportRange replaces the state of a range with a result of ExportRange, from any server. The
// replicas stay where they are. The generation rises in the same log entry.
func (h *Host) ImportRange(rangeID wire.RangeID, exported []byte, done func(error)) {
	state, err := h.decodeSnapshot(rangeID, exported)
	if err != nil {
		h.deferCall(func() { done(fmt.Errorf("%w: %w", ErrInvalidRequest, err)) })
		return
	}
	state.configuration.generation = h.computeNextGeneration(state.configuration.generation)
	state.configuration.importID = h.env.Random.Uint64() | 1
	payload := state.encode(rangeID, len(h.ranges))
	request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_IMPORT, importModule, payload)
	h.callLeader(request, backupTimeout, func(_ []byte, err error) { done(err) })
}

// computeNextGeneration uses the wall clock to exceed generations of which no record survives.
func (h *Host) computeNextGeneration(previous uint64) uint64 {
	return max(previous+1, uint64(max(h.env.WallClock().Unix(), 0)))
}

func (r *Range) applyImport(encoded []byte) error {
	imported, err := r.host.decodeSnapshot(r.id, encoded)
	if err == nil && imported.configuration.importID != r.configuration.importID {
		next := r.configuration
		next.entry, next.importID = r.applied, imported.configuration.importID
		next.generation = max(next.generation+1, imported.configuration.generation)
		err = r.replaceState(next, imported.modules)
	}
	if err != nil {
		r.host.env.Logger.Warn("refused to import a snapshot", "range", r.id, "error", err)
		return ErrInvalidRequest
	}
	return nil
}
