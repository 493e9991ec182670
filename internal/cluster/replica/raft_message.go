package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// heartbeatContextSize is the length of the read position that Raft puts in a heartbeat.
const heartbeatContextSize = 8

// raftOutput is reused for every outgoing Raft message, because the overlay retains none.
type raftOutput struct {
	envelope wire.RangeEnvelope
	wrapper  wire.RangeEnvelope_Raft
	body     wire.RangeRaftMessage
	buffer   [transport.MaxUnfragmentedSize]byte
}

func (r *Range) sendRaftMessage(message *raftpb.Message) {
	receiver := member{id: message.GetTo(), server: r.findServer(message.GetTo())}
	if receiver.server.IsZero() || r.isRedundantAppend(message) || r.isOmittedHeartbeat(message) {
		return
	}
	output := &r.host.output
	body := &output.body
	*body = wire.RangeRaftMessage{}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		r.recordTransmission(message)
		if snapshot := message.GetSnapshot(); snapshot != nil && snapshot.GetMetadata().GetIndex() < r.applied.index {
			// Raft does not use this field of a snapshot. A reused one alone must not make the follower current.
			message.Commit = new(r.applied.index)
		}
		if message.GetCommit() < r.hardState.Commit {
			body.LeaderCommit = r.hardState.Commit
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		// Raft does not use this field of a response. It tells the leader when it can be quiescent.
		message.Commit = &r.hardState.Commit
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		body.ConfigurationIndex, body.ConfigurationTerm = r.configuration.entry.index, r.configuration.entry.term
		if !message.GetReject() {
			r.postponeCampaign()
		}
	}
	message.From, message.To = nil, nil
	body.Message = mustMarshalAppend(output.buffer[:0], message)
	output.envelope.Body, output.wrapper.Raft = &output.wrapper, body
	// Nearly every ReadIndex serves a lease renewal, for which no user waits.
	isReadIndex := len(message.Context) == heartbeatContextSize
	r.sendEnvelopeWithOptions(receiver, &output.envelope, transport.SendOptions{IsDeferrable: isReadIndex})
}

// decodeRaftMessage returns nil unless the envelope holds a well-formed message that a peer may
// send. For a MsgSnap it also returns the decoded snapshot.
func (h *Host) decodeRaftMessage(envelope *wire.RangeEnvelope) (*raftpb.Message, snapshot) {
	message := &raftpb.Message{}
	if proto.Unmarshal(envelope.GetRaft().GetMessage(), message) != nil || !isWellFormed(message) {
		h.endpoint.CountDrop(transport.DropMalformed)
		return nil, snapshot{}
	}
	message.From, message.To = &envelope.FromReplica, &envelope.ToReplica
	if message.GetType() != raftpb.MsgSnap {
		return message, snapshot{}
	}
	state, err := h.decodeSnapshot(wire.RangeID(envelope.RangeId), message.GetSnapshot().GetData())
	receiver, _ := state.configuration.findMember(envelope.ToReplica)
	if err != nil || receiver.server != h.selfID || state.last.term > message.GetTerm() {
		h.endpoint.CountDrop(transport.DropMalformed)
		return nil, snapshot{}
	}
	message.Snapshot.Metadata = buildSnapshotMetadata(state.last, state.configuration)
	return message, state
}

func isWellFormed(message *raftpb.Message) bool {
	if message.GetTerm() == 0 || max(message.GetTerm(), message.GetIndex(), message.GetCommit()) >= maxCounter {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		previous := position{max(message.GetLogTerm(), 1), message.GetIndex()}
		for _, entry := range message.Entries {
			isTermInvalid := entry.GetTerm() < previous.term || entry.GetTerm() > message.GetTerm()
			if entry.GetIndex() != previous.index+1 || isTermInvalid {
				return false
			}
			previous = position{entry.GetTerm(), entry.GetIndex()}
		}
		return true
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(message.Context) == 0 || len(message.Context) == heartbeatContextSize
	case raftpb.MsgAppResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

func (r *Range) handleRaftMessage(envelope *wire.RangeEnvelope) {
	message, _ := r.host.decodeRaftMessage(envelope)
	if message == nil {
		return
	}
	r.learnConfiguration(envelope.GetRaft())
	if message.GetType() == raftpb.MsgPreVote {
		r.handlePreVote(message)
	} else if r.node != nil && r.prepareStep(message, envelope.GetRaft().LeaderCommit) {
		r.stepNode(message)
	}
}

func isFromLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

// prepareStep records and adjusts a peer's message, and reports whether Raft may see it.
func (r *Range) prepareStep(message *raftpb.Message, leaderCommit uint64) bool {
	if isFromLeader(message) && message.GetTerm() == r.Term() && r.isReplacingFailedLeader(message.GetFrom()) {
		return false
	}
	last := r.log.getLast()
	if isFromLeader(message) && message.GetTerm() >= r.Term() {
		r.recordLeaderContact(max(message.GetCommit(), leaderCommit))
	}
	switch message.GetType() {
	case raftpb.MsgVote:
		return r.mayVoteFor(message)
	case raftpb.MsgVoteResp:
		if message.GetReject() && message.GetTerm() == r.Term() {
			r.election.voteDeadline = 0
		}
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || r.mayVoteForSelf()
	case raftpb.MsgTimeoutNow:
		return r.mayVoteForSelf()
	case raftpb.MsgApp, raftpb.MsgSnap:
		trimCommittedEntries(message, r.hardState.Commit)
		if r.catchUpIndex == 0 && message.GetTerm() >= r.Term() {
			r.catchUpIndex = max(message.GetCommit(), message.GetSnapshot().GetMetadata().GetIndex())
		}
	case raftpb.MsgHeartbeat:
		// Raft commits up to the leader's record of this log without checking it. That record is
		// wrong after a restart on an old disk. A log that ends in the leader's term is a prefix of
		// the leader's log.
		message.Commit = new(min(message.GetCommit(), last.index))
		if last.term != message.GetTerm() {
			message.Commit = nil
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.leadership != nil && message.GetTerm() == r.Term() {
			if message.GetIndex() > last.index {
				return false
			}
			r.recordResponse(message)
		}
	}
	return true
}

// trimCommittedEntries removes the entries up to commit from an append that also has later ones. Raft would ignore all
// of them, which costs a round trip whenever a heartbeat has overtaken the append.
func trimCommittedEntries(message *raftpb.Message, commit uint64) {
	if message.GetIndex() < commit && commit < message.GetIndex()+uint64(len(message.Entries)) {
		count := commit - message.GetIndex()
		message.Index, message.LogTerm, message.Entries = &commit, message.Entries[count-1].Term, message.Entries[count:]
	}
}

// learnConfiguration commits the sender's configuration entry if this replica has it. Raft spreads
// commit indexes only from a leader. Without this, a replica with the longest log that regards
// itself as a learner could refuse every candidate that regards it as a voter.
func (r *Range) learnConfiguration(body *wire.RangeRaftMessage) {
	committed := position{body.ConfigurationTerm, body.ConfigurationIndex}
	if r.leadership == nil && committed.index > r.hardState.Commit &&
		committed.term != 0 && r.log.getPosition(committed.index) == committed {
		r.stepNode(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(r.leaderID), Term: new(r.Term()), Commit: new(committed.index),
		})
		r.processReady()
	}
}
