package forwarder

import (
	"encoding/binary"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// A frame reaches only handsets whose authorization is at least as new as the frame requires. The replica
// that accepts a batch stamps it with the revision of the group's latest removal, every server passes the
// stamp on, and none delivers to a handset that it has checked at an earlier revision. A server that was
// paused or cut off therefore needs no knowledge of what it has missed.

const (
	// maxLeaderSilence is how long after it has last applied a leader's commit index a replica accepts a
	// talker's frames. Every renewal of a lease brings one, so a talker who continues has a leader that
	// this replica does not follow.
	maxLeaderSilence = floor.LeaseDuration + time.Second
	// removalGrace is how long a burst continues with its previous stamp, so that the servers can check the
	// remaining members without silencing them.
	removalGrace = 500 * time.Millisecond

	// A stamp is generation[8] version[8], big-endian.
	stampSize = 16
)

// accessFence is what a stream's frames require of its listeners.
type accessFence struct {
	required directory.GroupRevision
	// upToDateAt is when a talker's batch last found no newer removal than required.
	upToDateAt clock.Time
}

// hasSilentLeader reports whether the local replica may lack a removal that is older than maxLeaderSilence.
func (t *stream) hasSilentLeader() bool {
	local := t.service.host.GetRange(t.rangeID)
	return local == nil || !local.HasLeaderContact(maxLeaderSilence)
}

// requireLocalRemoval runs before the local replica accepts a talker's batch.
func (t *stream) requireLocalRemoval() {
	_, removal := t.service.directory.GetGroupRevisions(t.group)
	if now := t.getTime(); removal == t.fence.required || now.Sub(t.fence.upToDateAt) > removalGrace {
		t.fence.upToDateAt = now
		t.requireRevision(removal)
	}
}

// requireRevision suspends the handsets that were checked before revision, until they are checked again.
func (t *stream) requireRevision(revision directory.GroupRevision) {
	if revision.Compare(t.fence.required) <= 0 {
		return
	}
	t.fence.required = revision
	for _, child := range t.subscribers {
		if child.isAuthorized && !child.mayListen() {
			child.mode = subscription.ModeNone
			t.scheduleUpdate()
		}
	}
}

func (c *subscriber) mayListen() bool {
	return c.isAuthorized && c.checkedRevision.Compare(c.stream.fence.required) >= 0
}

// sendFrames sends an encoded batch to a subscriber.
func (c *subscriber) sendFrames(batch []byte, options transport.SendOptions) {
	if !c.tryRecordDelivery(c.stream.buffer.Burst().Token) {
		return
	}
	if !c.isServer {
		c.session.SendWithOptions(wire.KindFrames, batch, options)
		return
	}
	service, required := c.stream.service, c.stream.fence.required
	message := binary.BigEndian.AppendUint64(service.stampedMessage[:0], required.Generation)
	service.stampedMessage = append(binary.BigEndian.AppendUint64(message, required.Version), batch...)
	c.session.Send(wire.KindStampedFrames, service.stampedMessage)
}

func (s *Service) handleStampedFrames(session *transport.Session, message []byte) {
	if len(message) < stampSize+wire.IDSize {
		s.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	batch := message[stampSize:]
	if t := s.findUpstreamUser(wire.ID(batch)); t != nil {
		t.requireRevision(directory.GroupRevision{
			Generation: binary.BigEndian.Uint64(message), Version: binary.BigEndian.Uint64(message[stampSize/2:]),
		})
	}
	s.handleFrames(session, batch)
}
