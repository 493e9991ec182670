package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// importModule takes the position of the module in an entry that imports a snapshot.
const importModule wire.Module = 0

// encodeCommand returns the data of a normal entry.
func encodeCommand(module wire.Module, command []byte) []byte {
	return append(append(make([]byte, 0, 1+len(command)), byte(module)), command...)
}

func (r *Range) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		r.applied = position{entry.GetTerm(), entry.GetIndex()}
		switch {
		case entry.GetType() == raftpb.EntryConfChangeV2:
			r.applyConfigurationChange(entry.Data)
		case entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0:
			r.completeProposal(r.applyCommand(wire.Module(entry.Data[0]), entry.Data[1:]))
		}
	}
}

func (r *Range) applyCommand(module wire.Module, command []byte) ([]byte, error) {
	if len(command) >= minBulkBytes {
		r.host.background.chargeIteration()
	}
	if module == importModule {
		return r.applyImport(command)
	}
	if stateMachine := r.findStateMachine(uint32(module)); stateMachine != nil {
		return stateMachine.Apply(command), nil
	}
	return nil, ErrInvalidRequest
}

// applyConfigurationChange adopts the configuration in the entry's context. Every replica skips a
// change that is malformed or was derived from another configuration.
func (r *Range) applyConfigurationChange(data []byte) {
	change, record := &raftpb.ConfChangeV2{}, &wire.RangeConfiguration{}
	if proto.Unmarshal(data, change) != nil || proto.Unmarshal(change.Context, record) != nil {
		return
	}
	previous := r.configuration
	next, isValid := decodeConfiguration(record)
	if !isValid || next.entry != previous.entry {
		return
	}
	next.entry = r.applied
	for _, m := range previous.members {
		if r.leadership != nil && next.hasRemoved(m.id) {
			r.sendNotice(m, wire.RangeNotice_RANGE_NOTICE_REMOVED)
			delete(r.leadership.followers, m.id)
		}
	}
	r.setConfiguration(next)
	if r.node != nil {
		r.writeHardState()
		r.callRaft(func(node *raft.RawNode) { node.ApplyConfChange(previous.buildConfChange(next)) })
	}
}
