package overlay

import (
	"math/bits"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// In a large ring, one heartbeat per pair and second would be most of a server's wake-ups. So only a server's
// predecessor pings it often, and a suspicion anywhere floods an alert, during which all pairs use heartbeatInterval.
// A failed link between two idle servers is noticed by its first use or within sparseInterval (journal/cpu-time.md).
const (
	minSparseMemberCount = 10
	sparseInterval       = 8 * time.Second
	successorInterval    = heartbeatInterval / 2
	// A probe raises an alert once alertProbeCount pings are unanswered. The other peers then answer before its verdict.
	alertProbeCount = 2
	alertDuration   = 3 * time.Second
	// alertHopCost shortens an alert at each server, so that it ends even if pings are delayed.
	alertHopCost = tickInterval
)

// alertState decides the rate of heartbeats.
type alertState struct {
	// ringAlertUntil is sent in pings. localAlertUntil concerns only this server.
	ringAlertUntil, localAlertUntil clock.Time
}

// usesSparseHeartbeats is false while a server of protocol version 4 remains, which passes on no alert.
func (o *Overlay) usesSparseHeartbeats() bool {
	return len(o.ring) >= minSparseMemberCount && o.clusterVersion >= wire.ProtocolVersion5
}

// computeHeartbeatDelay returns what the interval of link adds to GetHeartbeatInterval.
func (o *Overlay) computeHeartbeatDelay(link *link) time.Duration {
	switch {
	case !o.usesSparseHeartbeats() || link.isDown:
		return 0
	case len(o.neighbors) > 0 && link.id == o.neighbors[0]:
		return successorInterval - heartbeatInterval
	case o.env.Scheduler.Now() < max(o.ringAlertUntil, o.localAlertUntil) || len(link.attachments) > 0:
		return 0
	default:
		return sparseInterval - heartbeatInterval
	}
}

// raiseAlert extends the ring's alert to duration from now. A new alert goes to all watched peers at once.
func (o *Overlay) raiseAlert(duration time.Duration) {
	if duration <= 0 || !o.usesSparseHeartbeats() {
		return
	}
	now := o.env.Scheduler.Now()
	isNew := now.Add(alertHopCost) >= o.ringAlertUntil && duration > alertHopCost
	if o.ringAlertUntil = max(o.ringAlertUntil, now.Add(duration)); !isNew {
		return
	}
	for _, link := range o.linkList {
		if link.watchCount > 0 && !link.isDown && link.outbound != nil && link.awaitedSince == 0 {
			o.sendHeartbeat(link, link.outbound)
		}
	}
}

func (o *Overlay) getAlertRemainingMs() uint32 {
	return uint32(max(o.ringAlertUntil.Sub(o.env.Scheduler.Now()), 0).Milliseconds())
}

// updateLocalAlert keeps the full rate while pings carry news, or while a decision rests on all peers' answers.
func (o *Overlay) updateLocalAlert() {
	o.expireRumors()
	isAbnormal := func(link *link) bool {
		return link.unhealthySince != 0 || link.watchCount > 0 &&
			(bits.OnesCount8(link.slowAnswers) > maxSlowAnswerCountOfFastLink || estimateRoundTrip(link.outbound) >= slowRoundTrip)
	}
	if o.isDiskStalled || o.isLinkSlow || len(o.rumors) > 0 || o.GetExcessLateness() > 0 ||
		slices.ContainsFunc(o.linkList, isAbnormal) {
		o.raiseLocalAlert()
	}
}

func (o *Overlay) raiseLocalAlert() { o.localAlertUntil = o.env.Scheduler.Now().Add(alertDuration) }

// SendHeartbeatEarly lets a sparse heartbeat share the datagram of a message that the caller sends to id now.
func (o *Overlay) SendHeartbeatEarly(id wire.ID) {
	link := o.links[id]
	if link == nil || link.watchCount == 0 || link.isDown || o.env.Scheduler.Now() < link.nextHeartbeatAt {
		return
	}
	if session := o.selectSession(link); session != nil && o.usesSparseHeartbeats() {
		o.sendHeartbeat(link, session)
	}
}
