// Package replaced manages the states that a forced recovery has replaced on this server. It discards those of which
// the rebuilt range lacks nothing. The others are conflicts: their range repeats their removals, and an operator saves
// and discards them. The package is deterministic and not safe for concurrent use.
package replaced

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit/auditlog"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

const (
	readMethod    method.Name[readRequest, []byte] = "read_replaced_state"
	discardMethod method.Name[Reference, struct{}] = "discard_replaced_state"

	// checkInterval lets a returning server learn the new archivists, and separates its attempts.
	checkInterval = 2 * time.Second
	// maxConcurrentChecks bounds the states that one iteration of the event loop may decode.
	maxConcurrentChecks = 2
	// chunkSize bounds the time for which one answer of readMethod occupies the event loop.
	chunkSize = 512 << 10
	// maxListedNames bounds each list of names in a Conflict, which is part of every status.
	maxListedNames = 50
)

// Reference identifies a replaced state.
type Reference struct {
	Server string       `json:"server"`
	Range  wire.RangeID `json:"range"`
	// RebuildGeneration is that of the forced recovery before the one that replaced the state, or zero.
	RebuildGeneration uint64 `json:"rebuild_generation"`
}

// Conflict is a replaced state with changes that its range lacks.
type Conflict struct {
	Reference
	RecoveredAt time.Time `json:"recovered_at"`
	// ForkVersion is the range's version at the recovery, and Version the state's. Both are Unix times in microseconds.
	ForkVersion uint64 `json:"fork_version"`
	Version     uint64 `json:"version"`
	// GroupCount and HandsetCount count those that the state has changed. Groups and Handsets name the first ones.
	GroupCount   int      `json:"group_count"`
	HandsetCount int      `json:"handset_count"`
	Groups       []string `json:"groups,omitempty"`
	Handsets     []string `json:"handsets,omitempty"`
}

type readRequest struct {
	Reference
	Offset int `json:"offset"`
}

// Layers are the parts of a server that Service uses.
type Layers struct {
	Host      *replica.Host
	Directory *directoryservice.Service
	Audit     *auditlog.Service
	Methods   *method.Table
}

// Service checks this server's replaced states, and reads and discards those of any server.
type Service struct {
	Layers
	timer      *clock.Timer
	isChecking bool
	// conflicts has the states whose range has accepted their report, or cannot before an upgrade.
	conflicts map[*replica.ReplacedState]Conflict
	// arrival is the number of an audit record that follows those of the unchecked states, or zero.
	arrival uint64
}

// New returns a Service and registers its methods. It must be called before Host.Start.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, conflicts: map[*replica.ReplacedState]Conflict{}}
	s.timer = env.Scheduler.NewTimer(s.checkStates)
	s.Host.OnReplacedState(func() {
		s.arrival = 0
		s.timer.ResetAfter(checkInterval)
	})
	readMethod.Register(s.Methods, s.readChunk)
	discardMethod.Register(s.Methods, s.discardLocalState)
	return s
}

// checkStates waits until the archivists have this server's audit records, from which a range learns the removals.
func (s *Service) checkStates() {
	unchecked := slices.DeleteFunc(s.Host.ListReplacedStates(), func(state *replica.ReplacedState) bool {
		_, isChecked := s.conflicts[state]
		return isChecked
	})
	if len(unchecked) == 0 {
		return
	}
	s.timer.ResetAfter(checkInterval)
	if s.arrival = cmp.Or(s.arrival, s.Audit.Archive.LastArrival()); s.isChecking || !s.Audit.IsHandedOver(s.arrival) {
		return
	}
	s.isChecking = true
	rpc.VisitWithLimit(maxConcurrentChecks, unchecked, s.checkState, func() { s.isChecking = false })
}

func (s *Service) checkState(state *replica.ReplacedState, done func()) {
	s.Directory.ReportReplacedState(state, func(changes *restore.ReplacedChanges, err error) {
		defer done()
		if err != nil {
			return
		} else if changes == nil {
			s.Host.DiscardReplacedState(state)
			return
		}
		s.conflicts[state] = Conflict{
			Reference:   Reference{s.Directory.Overlay.Self().Name, state.RangeID, state.RebuildGeneration},
			RecoveredAt: time.Unix(int64(changes.Fork.Generation), 0).UTC(),
			ForkVersion: changes.Fork.Version, Version: changes.Fork.ReplacedVersion,
			GroupCount: len(changes.Groups), Groups: changes.Groups[:min(len(changes.Groups), maxListedNames)],
			HandsetCount: len(changes.Handsets), Handsets: changes.Handsets[:min(len(changes.Handsets), maxListedNames)],
		}
		s.Directory.Env.Logger.Warn("a forced recovery has replaced a state with confirmed changes",
			"range", state.RangeID, "group_count", len(changes.Groups), "handset_count", len(changes.Handsets))
	})
}

// ListConflicts returns those of this server.
func (s *Service) ListConflicts() (conflicts []Conflict) {
	for _, state := range s.Host.ListReplacedStates() {
		if conflict, isConflict := s.conflicts[state]; isConflict {
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}

func (s *Service) findState(reference Reference) *replica.ReplacedState {
	for state, conflict := range s.conflicts {
		if conflict.Reference == reference {
			return state
		}
	}
	return nil
}

func (s *Service) readChunk(request readRequest) ([]byte, error) {
	state := s.findState(request.Reference)
	if state == nil || request.Offset < 0 || request.Offset > len(state.Exported) {
		return nil, fmt.Errorf("it has no replaced state of range %d with offset %d", request.Range, request.Offset)
	}
	return state.Exported[request.Offset:min(request.Offset+chunkSize, len(state.Exported))], nil
}

func (s *Service) discardLocalState(reference Reference) (struct{}, error) {
	if state := s.findState(reference); state != nil {
		delete(s.conflicts, state)
		s.Host.DiscardReplacedState(state)
	}
	return struct{}{}, nil
}

// FetchState passes the state of a Conflict to done, in the format of replica.Host.ExportRange.
func (s *Service) FetchState(reference Reference, done func([]byte, error)) {
	var exported []byte
	var addChunk func([]byte, error)
	readNext := func() {
		readMethod.Call(s.Methods, wire.ServerID(reference.Server), readRequest{reference, len(exported)}, addChunk)
	}
	addChunk = func(chunk []byte, err error) {
		if exported = append(exported, chunk...); err != nil || len(chunk) < chunkSize {
			done(exported, err)
		} else {
			readNext()
		}
	}
	readNext()
}

// DiscardState deletes the state of a Conflict, if its server still has it.
func (s *Service) DiscardState(reference Reference, done func(error)) {
	discardMethod.Call(s.Methods, wire.ServerID(reference.Server), reference, func(_ struct{}, err error) { done(err) })
}
