package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// A replica sends hints every hintInterval during the first hintDuration of a burst.
const (
	hintInterval = 250 * time.Millisecond
	hintDuration = 3 * hintInterval
	// promptHintDelay leaves another replica the time to forward the first frame. It applies while there is spare capacity.
	promptHintDelay = 150 * time.Millisecond
)

func (s *Service) getFirstHintDelay() time.Duration {
	if s.load.IsBusy() || s.isNearCapacity() || s.load.GetLinkInterval() > 0 {
		return hintInterval
	}
	return promptHintDelay
}

// sendBurstHints tells the other replicas which subscribers have not acknowledged the burst. Only
// the talker's replica sends to them, so one that cannot reach it would hear nothing until its
// next refresh.
func (t *stream) sendBurstHints() {
	var handsets [][]byte
	for _, child := range t.subscribers {
		if !child.isEntry && !t.isDelegated(child) && child.acknowledgedToken < t.burst.token && t.isBurstFor(child) {
			handsets = append(handsets, child.id[:])
		}
	}
	if len(handsets) > 0 && t.getTime().Sub(t.burst.startedAt) < hintDuration {
		t.hintTimer.ResetAfter(hintInterval)
	}
	for batch := range slices.Chunk(handsets, maxAuthorizeBatchSize) {
		hint := &wire.BurstHint{
			Group: t.group.Bytes(), Token: t.burst.token, Replica: t.service.ring.SelfID().Bytes(), Handsets: batch,
		}
		for _, replica := range t.layout.replicas[:t.layout.liveCount] {
			if !t.service.isSelf(replica) {
				t.service.ring.SendProto(replica.ID, wire.KindBurstHint, hint)
			}
		}
	}
}

func (s *Service) handleBurstHint(_ *transport.Session, hint *wire.BurstHint) {
	t, handsets := s.streams[wire.ParseID(hint.Group)], hint.Handsets
	if t == nil {
		return
	}
	if len(handsets) == 0 && t.upstream != nil {
		t.upstream.HandleBurstHint(hint) // This server is the subscriber.
	}
	hint.Handsets = nil
	for _, child := range t.subscribers {
		isChild := func(handset []byte) bool { return wire.ParseID(handset) == child.id }
		if child.mode != subscription.ModeNone && slices.ContainsFunc(handsets, isChild) {
			child.session.SendProto(wire.KindBurstHint, hint)
		}
	}
}
