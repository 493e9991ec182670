package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

const (
	importPartSize         = 2 << 20
	maxImportPartCount     = MaxImportSize / importPartSize
	maxImportPartsInFlight = 2
	// importPartTimeout is how long after the latest part a leader discards those of an unfinished import.
	importPartTimeout = 2 * time.Minute
)

// errImportIncomplete means that the import changed nothing.
var errImportIncomplete = errors.New("replica: parts of the import have expired, or another import has replaced them")

// importParts is the StateMachine that collects the parts of large imports. An import empties it, because no exported
// snapshot has its module.
type importParts struct {
	replica *Range
	// parts has at most maxImportPartCount elements, oldest first.
	parts       []*wire.RangeImportParts_Part
	expiryTimer *clock.Timer
}

func newImportParts(r *Range) StateMachine {
	p := &importParts{replica: r}
	p.expiryTimer = r.host.env.Scheduler.NewTimer(p.proposeExpiry)
	return p
}

// Apply adds a part. An empty command discards all.
func (p *importParts) Apply(command []byte) []byte {
	if part := (&wire.RangeImportParts_Part{}); len(command) == 0 {
		p.parts = nil
	} else if proto.Unmarshal(command, part) == nil && p.findPart(part.ImportId, part.Index) == nil {
		p.parts = append(p.parts, part)
		p.parts = slices.Delete(p.parts, 0, max(len(p.parts)-maxImportPartCount, 0))
	}
	p.scheduleExpiry()
	return nil
}

func (p *importParts) findPart(importID uint64, index uint32) *wire.RangeImportParts_Part {
	for _, part := range p.parts {
		if part.ImportId == importID && part.Index == index {
			return part
		}
	}
	return nil
}

func (p *importParts) assembleModules(importID uint64, partCount uint32) ([]*wire.RangeModuleState, error) {
	var chunks [][]byte
	for index := range partCount {
		part := p.findPart(importID, index)
		if part == nil {
			return nil, errImportIncomplete
		}
		chunks = append(chunks, part.Data)
	}
	assembled := &wire.RangeSnapshot{}
	err := proto.Unmarshal(slices.Concat(chunks...), assembled)
	return assembled.Modules, err
}

func (p *importParts) scheduleExpiry() {
	if len(p.parts) == 0 {
		p.expiryTimer.Stop()
	} else {
		p.expiryTimer.ResetAfter(importPartTimeout)
	}
}

func (p *importParts) proposeExpiry() {
	p.scheduleExpiry()
	p.replica.Propose(wire.ModuleImportParts, nil, nil)
}

func (p *importParts) Snapshot() []byte { return mustMarshal(&wire.RangeImportParts{Parts: p.parts}) }

func (p *importParts) Restore(snapshot []byte) error {
	record := &wire.RangeImportParts{}
	err := proto.Unmarshal(snapshot, record)
	p.parts = record.Parts
	p.scheduleExpiry()
	return err
}

func (p *importParts) Query([]byte) []byte { return nil }

func (p *importParts) HandleStatusChange() {}

func (p *importParts) Close() { p.expiryTimer.Stop() }

// splitModules returns the parts that hold the modules of state, or nil if one log entry should.
func (h *Host) splitModules(state snapshot) (parts []*wire.RangeImportParts_Part) {
	modules := &wire.RangeSnapshot{Modules: state.modules}
	if proto.Size(modules) <= importPartSize {
		return nil
	}
	for data := range slices.Chunk(mustMarshal(modules), importPartSize) {
		parts = append(parts, &wire.RangeImportParts_Part{
			ImportId: state.configuration.importID, Index: uint32(len(parts)), Data: data,
		})
	}
	return parts
}

func (h *Host) storeImportParts(rangeID wire.RangeID, parts []*wire.RangeImportParts_Part, done func(error)) {
	var firstErr error
	rpc.VisitWithLimit(maxImportPartsInFlight, parts, func(part *wire.RangeImportParts_Part, finish func()) {
		if firstErr != nil {
			finish()
			return
		}
		request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_STORE, wire.ModuleImportParts, mustMarshal(part))
		h.callLeader(request, largeSnapshotTimeout, func(_ []byte, err error) {
			firstErr = cmp.Or(firstErr, err)
			finish()
		})
	}, func() { done(firstErr) })
}
