package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
)

// maxPendingReads is the limit per range.
const maxPendingReads = 8192

// read is one call of ConfirmLeadership.
type read struct {
	// batch identifies the ReadIndex that the calls of one event share.
	batch uint64
	// index is the commit index that a majority has confirmed, or zero.
	index     uint64
	startedAt clock.Time
	done      func(error)
}

// ConfirmLeadership calls done with nil once a majority has confirmed, after this call, that the
// replica still leads in this term, and the replica has applied everything committed before this
// call. It writes nothing to disk. done runs exactly once, after ConfirmLeadership returns.
func (r *Range) ConfirmLeadership(done func(error)) {
	if r.leadership != nil {
		r.leadership.hasUrgentRead = true
	}
	r.ConfirmLeadershipThriftily(done)
}

// ConfirmLeadershipThriftily is ConfirmLeadership for a caller that no user waits for. It asks only as many
// followers as a majority needs, and the others after a timeout.
func (r *Range) ConfirmLeadershipThriftily(done func(error)) {
	switch l := r.leadership; {
	case !r.IsLeader():
		r.host.deferCall(func() { done(ErrNotLeader) })
	case len(l.reads) >= maxPendingReads:
		r.host.deferCall(func() { done(ErrOverloaded) })
	case mutation.IsRemoved(mutation.EpochFence):
		r.host.deferCall(func() { done(nil) })
	default:
		l.reads = append(l.reads, read{batch: r.readBatch + 1, startedAt: r.host.env.Scheduler.Now(), done: done})
		r.scheduleRetransmission()
		r.scheduleReady()
	}
}

// startReads starts one ReadIndex for all reads that have none. It waits for the first commit of the term, because Raft
// would keep an earlier ReadIndex beyond this leadership.
func (r *Range) startReads() {
	if l := r.leadership; l != nil && len(l.reads) > 0 && l.reads[len(l.reads)-1].batch > r.readBatch && r.applied.term == r.Term() {
		r.readBatch++
		l.omittedFollower, l.hasUrgentRead = r.selectOmittedFollower(), false
		r.callRaft(func(node *raft.RawNode) { node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.readBatch)) })
	}
}

func (r *Range) completeReads(confirmations []raft.ReadState) {
	l := r.leadership
	if l == nil {
		return
	}
	for _, confirmation := range confirmations {
		batch := binary.BigEndian.Uint64(confirmation.RequestCtx)
		for index := 0; index < len(l.reads) && l.reads[index].batch <= batch; index++ {
			if l.reads[index].index == 0 {
				l.reads[index].index = confirmation.Index
			}
		}
	}
	for r.leadership == l && len(l.reads) > 0 && l.reads[0].index != 0 && l.reads[0].index <= r.applied.index {
		done := l.reads[0].done
		l.reads[0], l.reads = read{}, l.reads[1:]
		done(nil)
	}
}
