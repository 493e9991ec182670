package handset

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// Sharing lets a server send each batch once to all handsets of one event loop. It belongs to that loop.
type Sharing struct {
	key     uint64
	members map[uint32]*Handset
	// lastIndex only increases, because a server may still have the subscriptions of a removed handset.
	lastIndex uint32
	shared    wire.SharedBatch
	copied    wire.FrameBatch
}

// sharingMembership is a handset's part in a Sharing. The zero value is none.
type sharingMembership struct {
	*Sharing
	index uint32
	// activate updates the handset's clock, and makes its driver advance it afterwards. It returns false, and does
	// nothing, if the handset is not running.
	activate func() bool
}

// NewSharing returns a Sharing without handsets. key must be random, secret and not zero.
func NewSharing(key uint64) *Sharing { return &Sharing{key: key, members: map[uint32]*Handset{}} }

// AddHandset adds h before its first join. See sharingMembership for activate.
func (s *Sharing) AddHandset(h *Handset, activate func() bool) {
	s.lastIndex++
	s.members[s.lastIndex], h.sharing = h, sharingMembership{s, s.lastIndex, activate}
	h.endpoint.Handle(wire.KindSharedFrames, transport.FromServers, h.handleSharedFrames)
}

// RemoveHandset has no effect unless h was added.
func (s *Sharing) RemoveHandset(h *Handset) { delete(s.members, h.sharing.index) }

// handleSharedFrames decodes a batch once, since all recipients have the same clock.
func (h *Handset) handleSharedFrames(session *transport.Session, message []byte) {
	s, server := h.sharing.Sharing, session.Peer().ID
	parseErr := s.shared.Parse(message)
	var batch *wire.FrameBatch
	if parseErr == nil {
		batch, parseErr = h.codec.Decode(h.env.Scheduler.Now(), session, s.shared.Batch)
	}
	if parseErr != nil {
		h.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	for _, index := range s.shared.Recipients {
		recipient := s.members[index]
		if recipient == nil || !recipient.sharing.activate() {
			continue
		}
		if ownSession := recipient.pool.GetSession(server); ownSession != nil {
			s.copied, s.copied.Frames = *batch, append(s.copied.Frames[:0], batch.Frames...)
			recipient.receiveParentBatch(ownSession, &s.copied)
		}
	}
}
