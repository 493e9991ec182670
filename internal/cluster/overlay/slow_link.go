package overlay

import (
	"math/bits"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// A server's link is slow for stabilityPeriod after each peer in another site has needed slowRoundTrip to answer.
// As a controller it would need more than the 2 s of a press.
const slowRoundTrip = 200 * time.Millisecond

// minSlowAnswerCount of the last 8 answers is more than a pause or random loss explains.
const minSlowAnswerCount = 3

// maxSlowAnswerCountOfFastLink allows for two pings that overlap, whose common answer counts as slow.
const maxSlowAnswerCountOfFastLink = 1

// slowLinkDelay lets the peers notice a queue that is on their links too. It is one heartbeat, because a press that
// waits for the change of leader has only 2 s.
const slowLinkDelay = heartbeatInterval

// maxAnswerAge ends the record of a link on which only the peer sends heartbeats.
const maxAnswerAge = 5 * time.Second

// IsLinkSlow reports whether the server has said that its own link is slow. Only it can tell that from the
// slow link of a peer.
func (o *Overlay) IsLinkSlow(id wire.ID) bool {
	if id == o.self.ID {
		return o.isLinkSlow
	}
	link := o.links[id]
	return link != nil && link.isLinkSlow
}

// measureAnswer counts an answer as slow if it took long or needed a second ping. The smoothed round trip
// omits loss, and follows a change only slowly.
func (l *link) measureAnswer(now clock.Time) {
	if l.awaitedSince == 0 || l.confirmedSequence < l.awaitedSequence {
		return
	}
	if l.slowAnswers <<= 1; now.Sub(l.awaitedSince) >= slowRoundTrip || l.confirmedSequence > l.awaitedSequence {
		l.slowAnswers |= 1
	}
	l.awaitedSince, l.measuredAt = 0, now
}

// SetLoadCheck installs a check whether any of the servers is near its capacity. Their answers are then
// slow because of the load, which must cost no leadership.
func (o *Overlay) SetLoadCheck(isNearCapacity func(servers ...wire.ID) bool) {
	o.isNearCapacity = isNearCapacity
}

// isSlowThroughOwnLink reports whether a peer answers slowly although it has a fast peer of its own.
func (o *Overlay) isSlowThroughOwnLink(link *link) bool {
	if o.isNearCapacity != nil && o.isNearCapacity(o.self.ID, link.id) {
		return false
	}
	return link.hasFastPeer && (bits.OnesCount8(link.slowAnswers) >= minSlowAnswerCount ||
		estimateRoundTrip(o.selectSession(link)) >= slowRoundTrip)
}

func (o *Overlay) assessOwnLink() {
	// An overlay with one site has only local peers.
	var local, remote struct{ peerCount, slowCount, fastCount int }
	for _, link := range o.linkList {
		entry := o.members[link.id]
		if link.watchCount == 0 || entry == nil || link.isDown && o.env.Scheduler.Since(link.unhealthySince) > stabilityPeriod {
			continue
		}
		if o.env.Scheduler.Since(link.measuredAt) > maxAnswerAge {
			link.slowAnswers = 0
		}
		counts := &remote
		if entry.Site == o.self.Site {
			counts = &local
		}
		if counts.peerCount++; o.isSlowThroughOwnLink(link) {
			counts.slowCount++
		} else if !link.isDown && bits.OnesCount8(link.slowAnswers) <= maxSlowAnswerCountOfFastLink &&
			estimateRoundTrip(o.selectSession(link)) < slowRoundTrip/2 {
			counts.fastCount++
		}
	}
	if remote.peerCount == 0 {
		remote = local
	}
	delay := slowLinkDelay
	if o.tickLateness.estimate > minLateness { // A wait for the processor makes answers slow too.
		delay *= 2
	}
	if o.hasFastPeer = remote.fastCount > 0; remote.peerCount < 2 || remote.slowCount < remote.peerCount {
		o.linkFastAt = o.env.Scheduler.Now()
	} else if o.env.Scheduler.Since(o.linkFastAt) >= delay {
		o.linkSlowAt = o.env.Scheduler.Now()
	}
	if isSlow := o.linkSlowAt != 0 && o.env.Scheduler.Since(o.linkSlowAt) < stabilityPeriod; isSlow != o.isLinkSlow {
		o.isLinkSlow = isSlow
		o.env.Logger.Info("the round trip to the other servers has changed", "is_slow", isSlow)
		o.announceHealth()
	}
}
