package handset

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// Once every group is interrupted, some server must answer within interruptionTimeout. If one does, the fault is
	// not the link's, and sessionpool.SilenceLimit applies again.
	interruptionTimeout = time.Second
	// A server whose replica awaits a majority answers no subscription. So after echoDelay of silence, an interrupted
	// handset requests an echo every echoInterval.
	echoDelay              = sessionpool.SilenceLimit / 2
	echoInterval           = 3 * time.Second
	connectionPollInterval = time.Second
	// firstAnswerTimeout is how long after its start a handset reports that no server answers.
	firstAnswerTimeout = 4 * time.Second
)

// connectionMonitor produces EventConnected and EventDisconnected.
type connectionMonitor struct {
	timer       *clock.Timer
	isConnected bool
	hasReported bool
	// interruptedAt is when the last joined group was interrupted, or zero.
	interruptedAt clock.Time
	nextEchoAt    clock.Time
	// rejection is the reported reason why servers refuse the handshake, since rejectedAt.
	rejection  string
	rejectedAt clock.Time
}

func (h *Handset) startConnectionMonitor() {
	h.connection.timer = h.env.Scheduler.NewTimer(h.updateConnection)
	h.env.Scheduler.AfterFunc(firstAnswerTimeout, func() {
		if !h.isClosed && !h.connection.hasReported {
			h.reportConnection(Event{Type: EventDisconnected})
		}
	})
	h.endpoint.OnRejected(func(session *transport.Session, err error) {
		isRelay := slices.ContainsFunc(h.calls, func(candidate *call) bool {
			return candidate.relayLink.session == session
		})
		isGeneral := h.isGeneralRejection(err)
		if isGeneral && !isRelay {
			h.refuseQueuedPresses()
		}
		// The text of err also names the server.
		cause := fmt.Sprint(h.Credentials().Serial, isGeneral, cmp.Or(errors.Unwrap(err), err))
		if !isGeneral && IsCertificateRefusal(err) {
			err = errors.New(err.Error())
		}
		if isRelay || h.connection.isConnected && !isGeneral || h.connection.rejection == cause {
			return
		}
		h.connection.isConnected = false
		h.connection.timer.ResetAfter(connectionPollInterval)
		h.connection.rejection, h.connection.rejectedAt = cause, h.env.Scheduler.Now()
		h.reportConnection(Event{Type: EventDisconnected, Err: err})
	})
}

// refuseQueuedPresses runs when no server will answer this handset again. Every other press has a deadline.
func (h *Handset) refuseQueuedPresses() {
	for _, c := range slices.Clone(h.calls) {
		if open := c.getOpenPress(); open != nil && open.phase == phaseQueued {
			open.end(ReasonRevoked)
		}
	}
}

// IsCertificateRefusal reports whether the Err of an EventDisconnected says that the handset's own certificate is
// revoked or expired. Other errors may concern only one server.
func IsCertificateRefusal(err error) bool {
	return errors.Is(err, identity.ErrRevoked) || errors.Is(err, identity.ErrExpired)
}

// isGeneralRejection reports whether every server will reject the handshake with err. That excludes a server
// whose own certificate has expired, or whose clock is ahead.
func (h *Handset) isGeneralRejection(err error) bool {
	isExpired := errors.Is(err, identity.ErrExpired) && h.Credentials().CheckExpiry(h.env.WallClock()) != nil
	return errors.Is(err, transport.ErrRejectedByPeer) && (isExpired || errors.Is(err, identity.ErrRevoked))
}

func (h *Handset) reportConnection(event Event) {
	h.connection.hasReported = true
	h.emitEvent(event)
}

func (h *Handset) hasCallInState(state subscription.State) bool {
	return slices.ContainsFunc(h.calls, func(candidate *call) bool { return candidate.subscription.State() == state })
}

// getSilenceDeadline returns when the handset is disconnected unless it receives more.
func (h *Handset) getSilenceDeadline(lastReceived clock.Time) clock.Time {
	deadline := lastReceived.Add(sessionpool.SilenceLimit)
	if lastReceived <= h.connection.interruptedAt {
		return min(deadline, h.connection.interruptedAt.Add(interruptionTimeout))
	}
	return deadline
}

func (h *Handset) requestEchoIfDue(now, lastReceived clock.Time) {
	monitor := &h.connection
	if monitor.interruptedAt == 0 {
		return
	}
	if monitor.nextEchoAt = max(monitor.nextEchoAt, lastReceived.Add(echoDelay)); now >= monitor.nextEchoAt {
		monitor.nextEchoAt = now.Add(echoInterval)
		for _, session := range h.pool.ListLiveSessions() {
			session.RequestEcho()
		}
	}
	monitor.timer.ResetIfEarlier(monitor.nextEchoAt)
}

func (h *Handset) updateConnection() {
	if h.isClosed {
		return
	}
	now, lastReceived := h.env.Scheduler.Now(), h.pool.LastReceived()
	if h.hasCallInState(subscription.Interrupted) && !h.hasCallInState(subscription.Joined) {
		h.connection.interruptedAt = cmp.Or(h.connection.interruptedAt, now)
	} else {
		h.connection.interruptedAt = 0
	}
	h.pool.SetLatestRetained(h.connection.interruptedAt != 0)
	deadline := h.getSilenceDeadline(lastReceived)
	isConnected := lastReceived > h.connection.rejectedAt && now < deadline
	// A server answers a handshake before it sees the certificate, so that answer ends no rejection.
	isConnected = isConnected && (h.connection.rejection == "" || h.pool.IsAcceptedAfter(h.connection.rejectedAt))
	if isConnected {
		h.connection.timer.ResetAt(deadline)
		h.requestEchoIfDue(now, lastReceived)
	} else {
		h.connection.timer.ResetAfter(connectionPollInterval)
	}
	if isConnected == h.connection.isConnected {
		return
	}
	h.connection.isConnected, h.connection.rejection = isConnected, ""
	if isConnected {
		h.reportConnection(Event{Type: EventConnected})
	} else {
		h.reportConnection(Event{Type: EventDisconnected})
	}
}
