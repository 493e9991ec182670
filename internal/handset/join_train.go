package handset

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// A member must hear its group from 1 s after a join. The retransmissions of a handshake or a subscription are too few
// to outlast a run of losses by then, so one train of datagrams, each of which has an answer, ends that run.
const (
	// joinTrainDelay is the latest start with which the first frames still meet their deadline.
	joinTrainDelay  = 900 * time.Millisecond
	joinTrainLength = 36
	// Before its first session, a handset cannot tell loss from a mass connection, which a longer train would prolong.
	handshakeTrainLength = 24
	// joinRefreshDelay keeps jitter from putting the subscription in front of the train.
	joinRefreshDelay = 30 * time.Millisecond
	// minJoinTrainInterval applies to all groups together.
	minJoinTrainInterval = 5 * time.Second
)

// sendJoinTrain runs joinTrainDelay after the call was added.
func (c *call) sendJoinTrain() {
	h, now := c.handset, c.getTime()
	isBusy := h.endpoint.GetRetryDelay() > 0 || h.link.IsQueueing() || h.link.IsMostlyLate() || c.uplink.HasFullLink()
	if h.isClosed || c.hasLeft() || c.subscription.State() != subscription.Joining || h.link.IsReliable || isBusy {
		return
	}
	if now >= h.nextJoinTrainAt {
		h.nextJoinTrainAt = now.Add(minJoinTrainInterval)
		h.sendTrain()
	}
	h.env.Scheduler.AfterFunc(joinRefreshDelay, func() {
		if !h.isClosed && !c.hasLeft() {
			c.subscription.Refresh()
		}
	})
}

// sendTrain uses the server that was heard last, or else the handshakes of the search for one.
func (h *Handset) sendTrain() {
	sessions := h.pool.ListLiveSessions()
	if len(sessions) == 0 {
		h.pool.RepeatBootstrapDials(handshakeTrainLength)
		return
	}
	session := slices.MaxFunc(sessions, func(a, b *transport.Session) int { return cmp.Compare(a.LastReceived(), b.LastReceived()) })
	for range joinTrainLength {
		subscription.SendLinkProbe(session, wire.LinkProbe{})
	}
	session.RepeatHandshake()
}
