// Package replica replicates the state of each ring range with one Raft group.
//
// A Host holds all replicas of one server. It elects leaders, moves replicas toward the ring's
// placement, and protects committed entries from servers that restart on an old or empty disk.
// The package is deterministic and single-threaded. docs/replication.md describes the protocols.
package replica

import "errors"

// StateMachine is one module's state in one range. Every method runs on the event loop.
type StateMachine interface {
	// Apply executes a committed command. It must be deterministic and must not modify command.
	Apply(command []byte) (result []byte)
	// Query answers a request of Host.Fetch without changing the state.
	Query(request []byte) []byte
	// Snapshot encodes the whole state.
	Snapshot() []byte
	// Restore replaces the whole state with one that Snapshot encoded. An empty one is the initial state.
	Restore(snapshot []byte) error
	// HandleStatusChange reports a change of Range.IsLeader, Leader, Term, IsCurrent, Generation
	// or the members.
	HandleStatusChange()
	// Close reports that the replica was removed from this server.
	Close()
}

// TimedStateMachine is a StateMachine whose leader measures timeouts that each new leader must restart.
type TimedStateMachine interface {
	// HasPendingTimeout postpones the transfer of a leadership that this replica can keep.
	HasPendingTimeout() bool
}

// The errors of proposals, reads and routed requests. After any of them, a command may or may not
// be applied later.
var (
	ErrNotLeader  = errors.New("replica: this server does not lead the range")
	ErrNoQuorum   = errors.New("replica: no majority of the range's replicas answered")
	ErrOverloaded = errors.New("replica: too many pending requests")
	// ErrInvalidRequest reports an unknown range or module, or a malformed or oversized payload.
	ErrInvalidRequest = errors.New("replica: invalid request")
)
