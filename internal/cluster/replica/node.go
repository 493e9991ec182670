package replica

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxAppendBytes      = 64 << 10
	maxInflightAppends  = 256
	maxInflightBytes    = 1 << 20
	maxUncommittedBytes = 8 << 20
	// nodeRestartDelay limits how often a repeated error restarts a Raft node.
	nodeRestartDelay = time.Second
)

// raftStorage presents a replica to Raft.
type raftStorage struct {
	*raftLog
	replica *Range
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored := s.replica.hardState
	hardState := &raftpb.HardState{Term: new(stored.Term), Vote: new(stored.Vote), Commit: new(stored.Commit)}
	return hardState, s.replica.configuration.buildConfState(), nil
}

// Snapshot implements raft.Storage. It encodes the state on demand.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if !s.replica.acquireSnapshotPermit() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	prepared := s.replica.prepareSnapshot()
	metadata := buildSnapshotMetadata(prepared.last, prepared.configuration)
	return &raftpb.Snapshot{Data: prepared.encoded, Metadata: metadata}, nil
}

func buildSnapshotMetadata(last position, members configuration) *raftpb.SnapshotMetadata {
	return &raftpb.SnapshotMetadata{Index: &last.index, Term: &last.term, ConfState: members.buildConfState()}
}

// raftLogger discards Raft's messages. Its Panic methods still panic.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// startNode creates the Raft node. Raft's election timeout draws from crypto/rand, so it is
// disabled: only leaders are ticked, to send heartbeats. election.go and leader.go take the roles
// of that timeout and of CheckQuorum.
func (r *Range) startNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.replicaID, Storage: raftStorage{&r.log, r}, Applied: r.applied.index, Logger: raftLogger,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: math.MaxInt64,
	})
	if err != nil {
		r.restartNode(err)
		return
	}
	r.node = node
}

// stopNode ends all activity of the replica and fails its pending proposals and reads.
func (r *Range) stopNode() {
	r.node, r.leaderID, r.currency = nil, raft.None, currency{}
	r.readyTimer.Stop()
	r.election.reset()
	r.stopRecovery()
	r.endLeadership()
}

// restartNode discards the Raft node's volatile state, as a restart of the process would.
func (r *Range) restartNode(cause error) {
	r.host.env.Logger.Error("restarting a replica after an internal error", "range", r.id, "error", cause)
	r.host.stats.ReplicaRestarts++
	r.stopNode()
	r.startRecovery(nodeRestartDelay)
	r.notifyStatus()
}

// callRaft runs call if the node is running. Raft panics when a peer violates the protocol; that
// restarts this replica and not the process. Callers must expect r.node and r.leadership to be nil
// afterwards.
func (r *Range) callRaft(call func(*raft.RawNode)) {
	if r.node == nil {
		return
	}
	defer func() {
		if cause := recover(); cause != nil {
			r.restartNode(fmt.Errorf("raft: %v", cause))
		}
	}()
	call(r.node)
}

// stepNode passes a message to Raft. Raft refuses only what may be lost, such as a removed peer's response.
func (r *Range) stepNode(message *raftpb.Message) {
	r.callRaft(func(node *raft.RawNode) { _ = node.Step(message) })
}

// scheduleReady runs processReady after the current call, so that callbacks are not re-entered and
// calls made together share their messages.
func (r *Range) scheduleReady() {
	if !r.isProcessing && !r.readyTimer.IsArmed() {
		r.readyTimer.ResetAfter(0)
	}
}

// processReady carries out all of Raft's pending output. It follows every step that can change the
// role or the term, so the fields of Range are accurate between events.
func (r *Range) processReady() {
	if r.isProcessing {
		return
	}
	r.isProcessing = true
	for r.startReads(); r.node != nil && r.node.HasReady(); r.startReads() {
		var ready raft.Ready
		r.callRaft(func(node *raft.RawNode) { ready = node.Ready() })
		r.handleReady(&ready)
	}
	r.isProcessing = false
	if r.node != nil && r.configuration.hasRemoved(r.replicaID) {
		r.host.deleteReplica(r)
	}
}

func (r *Range) handleReady(ready *raft.Ready) {
	if ready.GetTerm() > r.Term() {
		r.election.recordNewTerm(r.host.env.Scheduler.Now())
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.hardState.Term, r.hardState.Vote = ready.GetTerm(), ready.GetVote()
	}
	if ready.SoftState != nil {
		r.updateRole(ready.SoftState)
	}
	if err := r.persistReady(ready); err != nil {
		r.restartNode(err)
		return
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.deliverWhenDurable(message.Responses)
		case raftpb.MsgStorageApply:
			r.applyEntries(message.Entries)
			r.deliverMessages(message.Responses)
			r.compactLog()
		default:
			r.sendRaftMessage(message)
		}
	}
	r.pipelineEntries(ready.Entries)
	if r.leadership != nil {
		r.leadership.omittedFollower = raft.None
	}
	r.updateContact(ready)
	r.establishLeadership()
	r.updateElectionTimer()
	r.notifyStatus()
	r.completeReads(ready.ReadStates)
}

func (r *Range) updateRole(state *raft.SoftState) {
	r.leaderID = state.Lead
	leader, _ := r.host.overlay.GetMember(r.Leader())
	r.election.role, r.election.leaderBootID = state.RaftState, leader.BootID
	if state.RaftState != raft.StateLeader {
		r.endLeadership()
	} else if r.leadership == nil {
		r.beginLeadership()
	}
}

// persistReady starts the writes of ready. A commit index alone is written only if it commits a
// configuration. Any other is stored with the next entry, and a restarted replica learns it again.
func (r *Range) persistReady(ready *raft.Ready) error {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		if err := r.installSnapshot(ready.Snapshot.Data); err != nil {
			return err
		}
	}
	if len(ready.Entries) > 0 {
		r.log.appendEntries(ready.Entries)
		r.writeEntries(ready.Entries)
	}
	r.hardState.Commit = max(r.hardState.Commit, ready.GetCommit())
	commitsConfiguration := slices.ContainsFunc(ready.CommittedEntries, func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryConfChangeV2
	})
	if ready.MustSync || hasSnapshot || commitsConfiguration {
		r.clearVoteFloorIfReached()
		r.writeHardState()
		r.requireSync()
	}
	return nil
}

// deliverWhenDurable releases acknowledgements and votes after the writes that they confirm.
func (r *Range) deliverWhenDurable(responses []*raftpb.Message) {
	if node := r.node; len(responses) > 0 && node != nil {
		r.runWhenDurable(func() {
			if r.node == node {
				r.deliverMessages(responses)
				r.processReady()
			}
		})
	}
}

func (r *Range) deliverMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == r.replicaID {
			r.stepNode(message)
		} else {
			r.sendRaftMessage(message)
		}
	}
}
