package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// MaxImportSize is the largest imported snapshot, in bytes.
	MaxImportSize = 256 << 20
	// backupTimeout is how long ExportRange and ImportRange wait for a majority.
	backupTimeout = 15 * time.Second
	// largeSnapshotTimeout is how long a range that has a majority may take to send or to load a snapshot.
	largeSnapshotTimeout = time.Minute
)

// ErrConditionFailed means that ImportRangeIf changed nothing.
var ErrConditionFailed = errors.New("replica: the condition of the import does not hold")

// The results of an import that changed nothing.
const (
	resultConditionFailed = "\x01"
	resultIncomplete      = "\x02"
)

var importErrors = map[string]error{resultConditionFailed: ErrConditionFailed, resultIncomplete: errImportIncomplete}

// ImportGuard is a StateMachine that evaluates the conditions of ImportRangeIf, equally on every replica.
type ImportGuard interface {
	PermitsImport(condition []byte) bool
}

// ExportRange obtains a linearizable, versioned snapshot of a range from any server.
func (h *Host) ExportRange(rangeID wire.RangeID, done func(snapshot []byte, err error)) {
	h.callLeader(newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_PING, 0, nil), backupTimeout, func(_ []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		h.callLeader(newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_EXPORT, 0, nil), largeSnapshotTimeout, done)
	})
}

func (r *Range) encodeExport() []byte {
	state := r.captureSnapshot()
	state.modules = slices.DeleteFunc(state.modules, func(saved *wire.RangeModuleState) bool {
		return saved.Module == uint32(wire.ModuleImportParts)
	})
	return state.encode(r.id, len(r.host.ranges))
}

// ImportRange replaces the state of a range with a result of ExportRange, from any server. The
// replicas stay where they are. The generation rises in the same log entry.
func (h *Host) ImportRange(rangeID wire.RangeID, exported []byte, done func(error)) {
	h.ImportRangeIf(rangeID, exported, nil, done)
}

// ImportRangeIf is ImportRange with a condition for an ImportGuard, which may be nil.
func (h *Host) ImportRangeIf(rangeID wire.RangeID, exported []byte, condition *wire.RangeModuleState, done func(error)) {
	state, err := h.decodeSnapshot(rangeID, exported)
	if len(exported) > MaxImportSize {
		err = fmt.Errorf("the snapshot has %d bytes, the limit is %d", len(exported), MaxImportSize)
	}
	if err != nil {
		h.deferCall(func() { done(fmt.Errorf("%w: %w", ErrInvalidRequest, err)) })
		return
	}
	state.configuration.generation = h.computeNextGeneration(state.configuration.generation)
	state.configuration.importID = h.env.Random.Uint64() | 1
	parts, timeout := h.splitModules(state), backupTimeout
	if len(parts) > 0 {
		state.modules, timeout = nil, largeSnapshotTimeout+time.Duration(len(parts))*time.Second
	}
	suffix := mustMarshal(&wire.RangeImportCondition{Condition: condition, PartCount: uint32(len(parts))})
	payload := append(state.encode(rangeID, len(h.ranges)), suffix...)
	h.storeImportParts(rangeID, parts, func(err error) {
		if err != nil {
			done(err)
			return
		}
		request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_IMPORT, importModule, payload)
		h.callLeader(request, timeout, func(result []byte, err error) { done(cmp.Or(err, importErrors[string(result)])) })
	})
}

// SetReplacementTime declares that this overlay replaces one whose generations precede replacedAt. The zero time
// means that it replaces none.
func (h *Host) SetReplacementTime(replacedAt time.Time) {
	h.replacementGeneration = uint64(max(replacedAt.Unix(), 0))
}

// TokenGeneration returns the generation that sets the minimum token of a grant. It exceeds the generations of a
// replaced overlay even while Generation is zero, which identifies a range that was never restored.
func (r *Range) TokenGeneration() uint64 { return max(r.Generation(), r.host.replacementGeneration) }

// computeNextGeneration uses the wall clock to exceed generations of which no record survives.
func (h *Host) computeNextGeneration(previous uint64) uint64 {
	return max(previous+1, h.replacementGeneration+1, uint64(max(h.env.WallClock().Unix(), 0)))
}

func (r *Range) permitsImport(condition *wire.RangeModuleState) bool {
	if condition == nil {
		return true
	}
	guard, isGuard := r.findStateMachine(condition.Module).(ImportGuard)
	return isGuard && guard.PermitsImport(condition.State)
}

// applyImport returns an empty result, or a key of importErrors.
func (r *Range) applyImport(encoded []byte) ([]byte, error) {
	suffix := &wire.RangeImportCondition{}
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, suffix) != nil {
		suffix.Reset()
	}
	imported, err := r.host.decodeSnapshot(r.id, encoded)
	if err == nil && imported.configuration.importID != r.configuration.importID {
		if !r.permitsImport(suffix.Condition) {
			return []byte(resultConditionFailed), nil
		}
		err = r.installImport(imported, suffix.PartCount)
	}
	if errors.Is(err, errImportIncomplete) {
		return []byte(resultIncomplete), nil
	} else if err != nil {
		r.host.env.Logger.Warn("refused to import a snapshot", "range", r.id, "error", err)
		return nil, ErrInvalidRequest
	}
	return nil, nil
}

func (r *Range) installImport(imported snapshot, partCount uint32) (err error) {
	next := r.configuration
	next.entry, next.importID = r.applied, imported.configuration.importID
	next.generation = max(next.generation+1, imported.configuration.generation)
	if partCount > 0 {
		parts := r.findStateMachine(uint32(wire.ModuleImportParts)).(*importParts)
		if imported.modules, err = parts.assembleModules(next.importID, partCount); err != nil {
			return err
		}
	}
	return r.replaceState(next, imported.modules)
}
