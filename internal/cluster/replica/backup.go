package replica

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// backupTimeout is how long ExportRange and ImportRange retry.
const backupTimeout = 15 * time.Second

// ErrConditionFailed means that ImportRangeIf changed nothing.
var ErrConditionFailed = errors.New("replica: the condition of the import does not hold")

// ImportGuard is a StateMachine that evaluates the conditions of ImportRangeIf, equally on every replica.
type ImportGuard interface {
	PermitsImport(condition []byte) bool
}

// ExportRange obtains a linearizable, versioned snapshot of a range from any server.
func (h *Host) ExportRange(rangeID wire.RangeID, done func(snapshot []byte, err error)) {
	h.callLeader(newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_EXPORT, 0, nil), backupTimeout, done)
}

// ImportRange replaces the state of a range with a result of ExportRange, from any server. The
// replicas stay where they are. The generation rises in the same log entry.
func (h *Host) ImportRange(rangeID wire.RangeID, exported []byte, done func(error)) {
	h.ImportRangeIf(rangeID, exported, nil, done)
}

// ImportRangeIf is ImportRange with a condition for an ImportGuard. Unless condition is nil, every replica must have
// wire.ProtocolVersion3.
func (h *Host) ImportRangeIf(rangeID wire.RangeID, exported []byte, condition *wire.RangeModuleState, done func(error)) {
	state, err := h.decodeSnapshot(rangeID, exported)
	if err != nil {
		h.deferCall(func() { done(fmt.Errorf("%w: %w", ErrInvalidRequest, err)) })
		return
	}
	state.configuration.generation = h.computeNextGeneration(state.configuration.generation)
	state.configuration.importID = h.env.Random.Uint64() | 1
	payload := append(state.encode(rangeID, len(h.ranges)), mustMarshal(&wire.RangeImportCondition{Condition: condition})...)
	request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_IMPORT, importModule, payload)
	h.callLeader(request, backupTimeout, func(result []byte, err error) {
		if len(result) > 0 {
			err = ErrConditionFailed
		}
		done(err)
	})
}

// computeNextGeneration uses the wall clock to exceed generations of which no record survives.
func (h *Host) computeNextGeneration(previous uint64) uint64 {
	return max(previous+1, uint64(max(h.env.WallClock().Unix(), 0)))
}

func (r *Range) permitsImport(encoded []byte) bool {
	record := &wire.RangeImportCondition{}
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, record) != nil || record.Condition == nil {
		return true
	}
	guard, isGuard := r.findStateMachine(record.Condition.Module).(ImportGuard)
	return isGuard && guard.PermitsImport(record.Condition.State)
}

// applyImport returns an empty result unless the condition of the import has failed.
func (r *Range) applyImport(encoded []byte) ([]byte, error) {
	imported, err := r.host.decodeSnapshot(r.id, encoded)
	if err == nil && imported.configuration.importID != r.configuration.importID {
		if !r.permitsImport(encoded) {
			return []byte{1}, nil
		}
		next := r.configuration
		next.entry, next.importID = r.applied, imported.configuration.importID
		next.generation = max(next.generation+1, imported.configuration.generation)
		err = r.replaceState(next, imported.modules)
	}
	if err != nil {
		r.host.env.Logger.Warn("refused to import a snapshot", "range", r.id, "error", err)
		return nil, ErrInvalidRequest
	}
	return nil, nil
}
