package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// maxMemberCount bounds the voters and learners of one range.
	maxMemberCount = 16
	// maxCounter bounds the terms, indexes and replica IDs that peers send, so that none overflows.
	maxCounter = 1 << 62
	// replicaIDBits is the width of the block of replica IDs that belongs to each generation.
	replicaIDBits = 24
	maxGeneration = maxCounter >> (replicaIDBits + 1)
)

// member is one replica of a range. wire.RangeMember documents the fields.
type member struct {
	id              uint64
	server          wire.ID
	bootID          uint64
	isVoter         bool
	isOutgoingVoter bool
	lostBootID      uint64
}

func (m member) isLearner() bool { return !m.isVoter && !m.isOutgoingVoter }

// configuration is the replicated metadata of a range. wire.RangeConfiguration documents the
// fields. members is immutable.
type configuration struct {
	generation       uint64
	entry            position
	members          []member
	nextReplicaID    uint64
	importID         uint64
	voterChangeCount uint64
}

// newConfiguration returns the first configuration of a generation. Its replica IDs exceed those
// of all earlier generations.
func newConfiguration(generation uint64, entry position, voters []wire.ID) configuration {
	created := configuration{generation: generation, entry: entry, nextReplicaID: generation<<replicaIDBits + 1}
	for _, server := range voters {
		created = created.addMember(member{server: server, isVoter: true})
	}
	return created
}

func decodeConfiguration(record *wire.RangeConfiguration) (decoded configuration, isValid bool) {
	decoded = configuration{
		generation: record.GetGeneration(), entry: position{record.GetTerm(), record.GetIndex()},
		nextReplicaID: record.GetNextReplicaId(),
		importID:      record.GetImportId(), voterChangeCount: record.GetVoterChangeCount(),
	}
	previousID, hasVoter := uint64(0), false
	for _, encoded := range record.GetMembers() {
		next := member{
			encoded.ReplicaId, wire.ParseID(encoded.Server),
			encoded.BootId, encoded.IsVoter, encoded.IsOutgoingVoter, encoded.LostBootId,
		}
		if next.id <= previousID || next.id >= decoded.nextReplicaID || next.server.IsZero() {
			return configuration{}, false
		}
		previousID, hasVoter = next.id, hasVoter || next.isVoter
		decoded.members = append(decoded.members, next)
	}
	isBounded := len(decoded.members) <= maxMemberCount &&
		decoded.nextReplicaID < maxCounter && decoded.generation < maxGeneration
	return decoded, hasVoter && isBounded
}

func (c configuration) encode() *wire.RangeConfiguration {
	record := &wire.RangeConfiguration{
		Generation: c.generation, Index: c.entry.index,
		Term: c.entry.term, NextReplicaId: c.nextReplicaID, ImportId: c.importID,
		VoterChangeCount: c.voterChangeCount,
	}
	for _, m := range c.members {
		record.Members = append(record.Members, &wire.RangeMember{
			ReplicaId: m.id, Server: m.server.Bytes(),
			BootId: m.bootID, IsVoter: m.isVoter, IsOutgoingVoter: m.isOutgoingVoter,
			LostBootId: m.lostBootID,
		})
	}
	return record
}

// isOlderThan reports whether c precedes the configuration with the given generation and index.
func (c configuration) isOlderThan(generation, index uint64) bool {
	return cmp.Or(cmp.Compare(c.generation, generation), cmp.Compare(c.entry.index, index)) < 0
}

func (c configuration) findMember(replicaID uint64) (found member, isMember bool) {
	for _, m := range c.members {
		if m.id == replicaID {
			return m, true
		}
	}
	return member{}, false
}

func (c configuration) canVote(replicaID uint64) bool {
	found, _ := c.findMember(replicaID)
	return !found.isLearner()
}

// hasRemoved reports whether replicaID was allocated and is no longer a member.
func (c configuration) hasRemoved(replicaID uint64) bool {
	_, isMember := c.findMember(replicaID)
	return !isMember && replicaID < c.nextReplicaID
}

func (c configuration) isJoint() bool {
	return slices.ContainsFunc(c.members, func(m member) bool { return m.isOutgoingVoter })
}

func (c configuration) listVoters() []member {
	return slices.DeleteFunc(slices.Clone(c.members), member.isLearner)
}

// listVoterIDs returns both halves of a joint configuration, or else the voters twice.
func (c configuration) listVoterIDs() (incoming, outgoing []uint64) {
	state := c.buildConfState()
	if !c.isJoint() {
		return state.Voters, state.Voters
	}
	return state.Voters, state.VotersOutgoing
}

// isWithinOneVoterChange reports whether no other set of voters lies between c and newer. It also
// compares the voters, because a leader of an earlier release resets voterChangeCount.
func (c configuration) isWithinOneVoterChange(newer configuration) bool {
	incoming, outgoing := c.listVoterIDs()
	newerIncoming, newerOutgoing := newer.listVoterIDs()
	switch newer.voterChangeCount - c.voterChangeCount {
	case 0:
		return slices.Equal(incoming, newerIncoming) && slices.Equal(outgoing, newerOutgoing)
	case 1:
		return slices.Equal(incoming, newerOutgoing)
	default:
		return false
	}
}

// findMajorities reports whether the selected members are a majority of the incoming voters and of
// the outgoing voters. Outside a joint configuration the two results are equal.
func (c configuration) findMajorities(isSelected func(member) bool) (incoming, outgoing bool) {
	incomingMargin, outgoingMargin := 0, 0
	for _, m := range c.members {
		weight := -1
		if isSelected(m) {
			weight = 1
		}
		if m.isVoter {
			incomingMargin += weight
		}
		if m.isOutgoingVoter {
			outgoingMargin += weight
		}
	}
	if !c.isJoint() {
		outgoingMargin = incomingMargin
	}
	return incomingMargin > 0, outgoingMargin > 0
}

func (c configuration) hasQuorum(isSelected func(member) bool) bool {
	incoming, outgoing := c.findMajorities(isSelected)
	return incoming && outgoing
}

func (c configuration) addMember(added member) configuration {
	added.id = c.nextReplicaID
	c.nextReplicaID++
	c.members = append(slices.Clip(c.members), added)
	return c
}

func (c configuration) removeMember(replicaID uint64) configuration {
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(m member) bool { return m.id == replicaID })
	return c
}

// enterJoint starts a change to the given voters. Other voters become learners when it ends, so
// they can still vote for a replica that has not heard of the end.
func (c configuration) enterJoint(voters []member) configuration {
	c.voterChangeCount++
	c.members = slices.Clone(c.members)
	for index, m := range c.members {
		c.members[index].isOutgoingVoter, c.members[index].isVoter = m.isVoter, slices.Contains(voters, m)
	}
	return c
}

func (c configuration) leaveJoint() configuration {
	c.voterChangeCount++
	c.members = slices.Clone(c.members)
	for index := range c.members {
		c.members[index].isOutgoingVoter = false
	}
	return c
}

func (c configuration) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range c.members {
		switch {
		case m.isVoter:
			state.Voters = append(state.Voters, m.id)
		case m.isOutgoingVoter:
			state.LearnersNext = append(state.LearnersNext, m.id)
		default:
			state.Learners = append(state.Learners, m.id)
		}
		if m.isOutgoingVoter {
			state.VotersOutgoing = append(state.VotersOutgoing, m.id)
		}
	}
	return state
}

// buildConfChange returns the Raft form of the transition from c to next.
func (c configuration) buildConfChange(next configuration) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	addChange := func(changeType raftpb.ConfChangeType, replicaID uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &replicaID})
	}
	for _, m := range next.members {
		previous, wasMember := c.findMember(m.id)
		if m.isVoter && !previous.isVoter {
			addChange(raftpb.ConfChangeAddNode, m.id)
		} else if !m.isVoter && (previous.isVoter || !wasMember) {
			addChange(raftpb.ConfChangeAddLearnerNode, m.id)
		}
	}
	for _, m := range c.members {
		if next.hasRemoved(m.id) {
			addChange(raftpb.ConfChangeRemoveNode, m.id)
		}
	}
	if next.isJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// mustMarshal encodes a message without strings or required fields, which cannot fail.
func mustMarshal(message proto.Message) []byte { return mustMarshalAppend(nil, message) }

func mustMarshalAppend(buffer []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message)
	if err != nil {
		panic(err)
	}
	return encoded
}
