package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

func wrapRaftMessage(message *raftpb.Message) *wire.RangeEnvelope {
	return &wire.RangeEnvelope{Body: &wire.RangeEnvelope_Raft{Raft: &wire.RangeRaftMessage{Message: mustMarshal(message)}}}
}

// exchangeEnvelope sends envelope from the leader to a follower and in the other direction.
func exchangeEnvelope(t *testing.T, envelope *wire.RangeEnvelope) *testCluster {
	c, leader, follower, _ := startRange(t)
	for _, pair := range [][2]*testServer{{leader, follower}, {follower, leader}} {
		receiver := member{id: pair[1].GetRange(0).replicaID, server: pair[1].id}
		pair[0].computer.Call(func() { pair[0].GetRange(0).sendEnvelope(receiver, envelope) })
	}
	c.network.RunFor(3 * time.Second)
	return c
}

// listInvalidRaftMessages returns messages on which Raft panics, in a new range's term 2.
func listInvalidRaftMessages() []*raftpb.Message {
	term, farIndex := new(uint64(2)), new(uint64(1000))
	return []*raftpb.Message{
		{Type: raftpb.MsgHeartbeat.Enum(), Term: term, Commit: farIndex},
		{Type: raftpb.MsgAppResp.Enum(), Term: term, Index: farIndex},
		{Type: raftpb.MsgHeartbeatResp.Enum(), Term: term, Context: []byte{1}},
		{Type: raftpb.MsgProp.Enum(), Term: term},
		{Type: raftpb.MsgVote.Enum()},
		{Type: raftpb.MsgApp.Enum(), Term: term, Index: term, LogTerm: term, Entries: []*raftpb.Entry{{Term: term, Index: farIndex}}},
		{Type: raftpb.MsgSnap.Enum(), Term: term, Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Term: term, Index: farIndex, ConfState: &raftpb.ConfState{Learners: []uint64{1, 2, 3}},
		}}},
	}
}

func TestInvalidRaftMessagesAreDropped(t *testing.T) {
	for _, message := range listInvalidRaftMessages() {
		c := exchangeEnvelope(t, wrapRaftMessage(message))
		c.mustStore(c.servers[0], 0)
		require.Zero(t, c.sumCounter(func(stats Stats) uint64 { return stats.ReplicaRestarts }), "%v", message)
	}
}

func TestPanicInRaftRestartsOnlyTheReplica(t *testing.T) {
	c, leader, first, second := startRange(t)
	// Raft panics once a majority confirms a read that was never started.
	response := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(leader.GetRange(0).Term()), Context: bytes.Repeat([]byte{1}, 8)}
	for _, follower := range []*testServer{first, second} {
		follower.computer.Call(func() {
			follower.GetRange(0).sendEnvelope(member{id: leader.GetRange(0).replicaID, server: leader.id}, wrapRaftMessage(response))
		})
	}
	c.waitUntil(time.Second, func() bool { return leader.Stats().ReplicaRestarts == 1 })
	c.mustStore(leader, 0)
	c.waitForConvergence(10 * time.Second)
}

func FuzzEnvelope(f *testing.F) {
	for _, message := range listInvalidRaftMessages() {
		f.Add(mustMarshal(wrapRaftMessage(message)))
	}
	_, leader, _, _ := startRange(f)
	state := leader.GetRange(0).captureSnapshot()
	state.last.index += 5
	change := mustMarshal(&raftpb.ConfChangeV2{Context: mustMarshal(state.configuration.removeMember(3).encode())})
	term, index := new(uint64(2)), new(uint64(3))
	for _, envelope := range []*wire.RangeEnvelope{
		wrapRaftMessage(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: term, Snapshot: &raftpb.Snapshot{Data: state.encode(0, 1)}}),
		wrapRaftMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: term, Index: term, LogTerm: term, Commit: index,
			Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum(), Term: term, Index: index, Data: change}}}),
		{Body: &wire.RangeEnvelope_Absence{Absence: &wire.RangeAbsence{BootId: 1}}},
		{Body: &wire.RangeEnvelope_RecoveryQuery{RecoveryQuery: &wire.RangeRecoveryQuery{Lineage: 7}}},
		{Body: &wire.RangeEnvelope_RecoveryAnswer{RecoveryAnswer: &wire.RangeRecoveryAnswer{}}},
		{Body: &wire.RangeEnvelope_Notice{Notice: wire.RangeNotice_RANGE_NOTICE_REMOVED}},
	} {
		f.Add(mustMarshal(envelope))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if envelope := (&wire.RangeEnvelope{}); proto.Unmarshal(encoded, envelope) == nil {
			// A peer that violates the protocol can corrupt the state. It must not end the process.
			exchangeEnvelope(t, envelope).history.violations = nil
		}
	})
}

func FuzzRequest(f *testing.F) {
	_, leader, _, _ := startRange(f)
	for operation := range wire.RangeOperation(len(wire.RangeOperation_name)) {
		f.Add(mustMarshal(newRequest(0, operation, testModule, leader.GetRange(0).encodeSnapshot())))
	}
	f.Add(mustMarshal(newRequest(0, wire.RangeOperation_RANGE_OPERATION_REBUILD, 0, mustMarshal(&wire.RangeRebuild{Generation: 1, Term: 1}))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c, leader, follower, _ := startRange(t)
		follower.computer.Call(func() { follower.overlay.Send(leader.id, wire.KindRangeRequest, encoded) })
		c.network.RunFor(3 * time.Second)
	})
}

func FuzzStoredRecord(f *testing.F) {
	c, server, _, _ := startRange(f)
	c.mustStore(server, 0)
	intact := server.memoryDisk
	require.NoError(f, intact.Load(func(key, value []byte) error {
		f.Add(key, value)
		return nil
	}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		batch := &storage.Batch{Sync: true}
		batch.Put(key, value)
		c.t, c.history, server.memoryDisk = t, newCommandHistory(), intact.Clone()
		require.NoError(t, server.memoryDisk.Commit(batch))
		if err := c.startServer(server); err != nil {
			t.Log(err)
		}
	})
}
