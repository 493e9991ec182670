package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// MaxCommandSize is the largest command or request, in bytes.
	MaxCommandSize = 32 << 20
	// maxPendingProposals is the limit per range.
	maxPendingProposals = 8192
	// proposalTimeout ends the wait for followers that answer heartbeats but cannot write.
	proposalTimeout = 5 * time.Second
)

type proposal struct {
	// data is set only while the proposal is held.
	data       []byte
	proposedAt clock.Time
	done       func(result []byte, err error)
}

func (p *proposal) complete(result []byte, err error) {
	if done := p.done; done != nil {
		p.done = nil
		done(result, err)
	}
}

// Propose appends a command to the log if IsLeader. Commands are applied in call order and are
// never proposed again in another term. done, which may be nil, runs exactly once, after Propose
// returns: with the result of Apply, or with an error if the outcome is unknown or negative.
func (r *Range) Propose(module wire.Module, command []byte, done func(result []byte, err error)) {
	pending := proposal{proposedAt: r.host.env.Scheduler.Now(), done: done}
	switch l := r.leadership; {
	case !r.IsLeader():
		r.rejectProposal(pending, ErrNotLeader)
	case len(command) > MaxCommandSize:
		r.rejectProposal(pending, ErrInvalidRequest)
	case len(l.proposals)+len(l.heldProposals) >= maxPendingProposals || r.host.writer.isBacklogged():
		r.rejectProposal(pending, ErrOverloaded)
	case l.transferTarget != raft.None:
		pending.data = encodeCommand(module, command)
		l.heldProposals = append(l.heldProposals, pending)
	default:
		r.appendProposal(pending, encodeCommand(module, command))
	}
}

func (r *Range) rejectProposal(pending proposal, err error) {
	r.host.deferCall(func() { pending.complete(nil, err) })
}

func (r *Range) appendProposal(pending proposal, data []byte) {
	isAppended := false
	r.callRaft(func(node *raft.RawNode) { isAppended = node.Propose(data) == nil })
	if !isAppended {
		r.rejectProposal(pending, ErrOverloaded)
		return
	}
	pending.data = nil
	r.leadership.proposals = append(r.leadership.proposals, pending)
	r.host.stats.Proposals++
	r.scheduleRetransmission()
	r.scheduleReady()
}

// completeProposal reports the outcome of the command that was just applied. Every command that an
// established leader applies is its own oldest pending proposal.
func (r *Range) completeProposal(result []byte, err error) {
	if l := r.leadership; l != nil && len(l.proposals) > 0 {
		oldest := &l.proposals[0]
		l.proposals = l.proposals[1:]
		oldest.complete(result, err)
	}
}

// expireProposals fails the callbacks of overdue proposals, whose entries stay in the log.
func (r *Range) expireProposals() {
	if r.leadership == nil {
		return
	}
	// A callback may append to l.proposals.
	for l, index := r.leadership, 0; index < len(l.proposals); index++ {
		if r.host.env.Scheduler.Since(l.proposals[index].proposedAt) < proposalTimeout {
			return
		}
		l.proposals[index].complete(nil, ErrNoQuorum)
	}
}
