package fanout

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// Short names of the subscription modes.
const (
	ModeNone    = wire.SubscribeMode_SUBSCRIBE_MODE_NONE
	ModeStandby = wire.SubscribeMode_SUBSCRIBE_MODE_STANDBY
	ModeSource  = wire.SubscribeMode_SUBSCRIBE_MODE_SOURCE
	ModeAll     = wire.SubscribeMode_SUBSCRIBE_MODE_ALL
)

const (
	// unresponsiveAttemptCount is how many Subscribe messages time out before a parent is bypassed.
	unresponsiveAttemptCount = 3
	// A parent whose acknowledgements become overdue three times within overdueWindow is avoided.
	overdueWindow    = 2 * time.Second
	replyDelayMemory = 3 * time.Second
	// A talker adds a session's clock bias to the age of its frames, as after a retransmitted
	// handshake. Above maxTalkClockBias they would expire early at every listener that gets them first.
	maxTalkClockBias = 2 * wire.FrameDuration
	// assumedRoundTrip applies until a session is established.
	assumedRoundTrip = 120 * time.Millisecond
)

const (
	talkRankTimely = iota
	talkRankSlow
	talkRankFailing
	talkRankCount
)

// Connector supplies sessions to servers.
type Connector interface {
	// Connect starts to use a server. Calls are counted.
	Connect(server wire.ID, address netip.AddrPort)
	// Disconnect cancels one call of Connect.
	Disconnect(server wire.ID)
	// GetSession returns the current session to a server, or nil.
	GetSession(server wire.ID) *transport.Session
}

// parent is one server of a Subscription.
type parent struct {
	connector Connector
	id        wire.ID
	// isAssigned is false for an entry server and for a parent of an earlier route. Such a parent
	// is kept until the assigned ones deliver.
	isAssigned bool
	isLeader   bool
	// isSelfAssigned says that the parent's latest reply had a delegated route which lists it.
	isSelfAssigned bool
	// mayBeCutOff and isStalling are from the parent's latest reply.
	mayBeCutOff, isStalling bool
	// bootID is from the parent itself; reportedBootID is the latest other value that a route gave.
	bootID, reportedBootID uint64

	requestedMode, confirmedMode wire.SubscribeMode
	// minNonce is the earliest nonce whose reply confirms the current request.
	minNonce        clock.Time
	unansweredCount int
	nextSend        clock.Time
	observedAddress string
	// replyDelay is how long the latest reply took, which arrived at repliedAt.
	replyDelay time.Duration
	repliedAt  clock.Time

	// warmAt is when all listeners will have subscribed to this replica.
	warmAt clock.Time
	// bypassUntil is set when the parent answers but does not deliver frames.
	bypassUntil         clock.Time
	lastFrames          clock.Time
	acknowledgedToken   uint64
	talkUnansweredSince clock.Time
	isTalkOverdue       bool
	latestAck           talkAck
	// overdueTimes are the last two instants at which acknowledgements became overdue, the older first.
	overdueTimes [2]clock.Time
	// isSuspect is set when frames arrive late, until the parent answers a Subscribe promptly.
	isSuspect bool
	// slowUntil is set when the parent acknowledges frames late, and failingUntil when it does so
	// after failingAckDelay.
	slowUntil, failingUntil clock.Time
}

// getSession returns the established session to the parent, or nil.
func (p *parent) getSession() *transport.Session {
	if session := p.connector.GetSession(p.id); session != nil && session.IsEstablished() {
		return session
	}
	return nil
}

func (p *parent) getRoundTripTime() time.Duration {
	if session := p.getSession(); session != nil {
		return session.RoundTripTime()
	}
	return assumedRoundTrip
}

// getReplyDelay returns the time in which the parent can be expected to answer. The smoothed round
// trip needs seconds to show a queue, so a recent slow reply overrides it.
func (p *parent) getReplyDelay(now clock.Time) time.Duration {
	if now.Sub(p.repliedAt) < replyDelayMemory {
		return max(p.getRoundTripTime(), p.replyDelay-replyAllowance/2)
	}
	return p.getRoundTripTime()
}

func (p *parent) isResponsive() bool { return p.unansweredCount <= unresponsiveAttemptCount }

func (p *parent) isUsable(now clock.Time) bool { return p.isResponsive() && now >= p.bypassUntil }

func (p *parent) isConfirmed() bool { return p.isResponsive() && p.confirmedMode != ModeNone }

// bypass makes another parent deliver. This one must confirm its mode again before it is relied on.
func (p *parent) bypass(now clock.Time) {
	p.bypassUntil, p.confirmedMode = now.Add(bypassDuration), min(p.confirmedMode, ModeStandby)
}

// recordTimeliness avoids a parent whose acknowledgements keep becoming overdue. Its link is
// probably losing the listeners' frames as well.
func (p *parent) recordTimeliness(now clock.Time, isOverdue bool) {
	if isOverdue && !p.isTalkOverdue {
		if p.overdueTimes[0] != 0 && now.Sub(p.overdueTimes[0]) < overdueWindow {
			p.slowUntil = now.Add(bypassDuration)
		}
		p.overdueTimes = [2]clock.Time{p.overdueTimes[1], now}
	}
	p.isTalkOverdue = isOverdue
}

// getTalkRank orders the parents for a talker. A substitute first acknowledges old frames and so
// also appears slow, but it must still precede the failing parent that it replaces.
func (p *parent) getTalkRank(now clock.Time, session *transport.Session) int {
	switch {
	case now < p.failingUntil, session.EstimateClockBias() > maxTalkClockBias:
		return talkRankFailing
	case now < p.slowUntil, p.isStalling:
		return talkRankSlow
	default:
		return talkRankTimely
	}
}

// scheduleRefresh makes the next update send a Subscribe, and disregards replies to earlier ones.
func (p *parent) scheduleRefresh(now clock.Time) { p.nextSend, p.minNonce = now, clock.Never }

// wasSuspended reports whether a Subscribe is so overdue that this node has not been running. Replies
// that have waited meanwhile are outdated, and their delay would postpone every retry by as much.
func (p *parent) wasSuspended(now clock.Time) bool { return now.Sub(p.nextSend) > maxRetryInterval }
