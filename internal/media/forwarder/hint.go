package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// A replica sends hints every hintInterval during the first hintDuration of a burst.
const (
	hintInterval = 250 * time.Millisecond
	hintDuration = 3 * hintInterval
	// promptHintDelay leaves another replica the time to forward the first frame. It applies while there is spare capacity.
	promptHintDelay = 150 * time.Millisecond
	// reminderInterval applies for the rest of the burst.
	reminderInterval = 500 * time.Millisecond
)

func (s *Service) getFirstHintDelay() time.Duration {
	if s.load.IsBusy() || s.isNearCapacity() || s.load.GetLinkInterval() > 0 {
		return hintInterval
	}
	return promptHintDelay
}

// sendBurstHints tells the other replicas which listeners have not acknowledged the burst. Only
// the talker's replica sends to them, so one that cannot reach it would hear nothing until its
// next refresh.
func (t *stream) sendBurstHints() {
	handsets := append(t.listHintRecipients(t.isUnacknowledged), t.listUnsubscribedMembers()...)
	if len(handsets) > 0 && t.getTime().Sub(t.burst.startedAt) < hintDuration {
		t.hintTimer.ResetAfter(hintInterval)
	}
	t.sendHint(handsets)
}

// sendBurstReminders reaches the subscribers whose outage has covered the start of the burst. If they cannot reach
// the server that sends them every batch, nothing else tells them of it.
func (t *stream) sendBurstReminders() {
	isOver := t.buffer.HasEnded() || t.getTime().Sub(t.buffer.LastArrival()) > subscription.BurstTimeout
	if isOver || !slices.ContainsFunc(t.subscribers, t.needsReminder) {
		return
	}
	t.reminderTimer.ResetAfter(reminderInterval)
	if t.service.isNearCapacity() {
		return
	}
	for _, child := range t.subscribers {
		if child.mode == subscription.ModeStandby && t.needsReminder(child) {
			t.sendBacklog(child, subscription.SpanFrom(max(t.buffer.NextSequence(), 1)-1), wire.BatchRequestsAck)
		}
	}
	if t.burst.isAcceptedHere && !t.burst.isTakenOver {
		t.sendHint(t.listHintRecipients(t.needsReminder))
	}
}

// isUnacknowledged reports whether this server must still tell child of the current burst.
func (t *stream) isUnacknowledged(child *subscriber) bool {
	return child.acknowledgedToken < t.burst.token && t.isBurstFor(child)
}

// needsReminder excludes a link that queues instead of dropping: it will deliver the start, and reminders would lengthen its queue.
func (t *stream) needsReminder(child *subscriber) bool {
	return t.isUnacknowledged(child) && child.repeatBudget.Class != repair.QueueingBlind
}

func (t *stream) listHintRecipients(isSelected func(*subscriber) bool) (ids [][]byte) {
	for _, child := range t.subscribers {
		if !child.isEntry && !t.isDelegated(child) && isSelected(child) {
			ids = append(ids, child.id[:])
		}
	}
	return ids
}

// listUnsubscribedMembers returns the members of a small group that are offline or have not reached this replica. It
// returns none during the warm-up, in which the talker uses another replica too.
func (t *stream) listUnsubscribedMembers() (ids [][]byte) {
	if t.estimateWarmUp() > 0 {
		return nil
	}
	group := t.service.directory.GetGroup(t.group)
	if group == nil || group.MemberCount() > delegationThreshold {
		return nil
	}
	for _, id := range group.ListMemberIDs() {
		if id != t.burst.talker && !slices.ContainsFunc(t.subscribers, func(child *subscriber) bool { return child.id == id }) {
			ids = append(ids, id.Bytes())
		}
	}
	return ids
}

func (t *stream) sendHint(handsets [][]byte) {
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
		if child.mode != subscription.ModeNone && !t.isDelegated(child) && slices.ContainsFunc(handsets, isChild) {
			child.session.SendProto(wire.KindBurstHint, hint)
		}
	}
}
