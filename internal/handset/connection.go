package handset

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// interruptedSilenceLimit replaces sessionpool.SilenceLimit while every group is interrupted.
	interruptedSilenceLimit = time.Second
	connectionPollInterval  = time.Second
	// firstAnswerTimeout is how long after its start a handset reports that no server answers.
	firstAnswerTimeout = 4 * time.Second
)

// connectionMonitor produces EventConnected and EventDisconnected.
type connectionMonitor struct {
	timer       *clock.Timer
	isConnected bool
	hasReported bool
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
		// A revoked or expired certificate fails at every server. Other errors may concern only one.
		isGeneral := errors.Is(err, identity.ErrRevoked) || errors.Is(err, identity.ErrExpired)
		// The text of err also names the server.
		cause := cmp.Or(errors.Unwrap(err), err).Error()
		if isRelay || h.connection.isConnected && !isGeneral || h.connection.rejection == cause {
			return
		}
		h.connection.isConnected = false
		h.connection.timer.ResetAfter(connectionPollInterval)
		h.connection.rejection, h.connection.rejectedAt = cause, h.env.Scheduler.Now()
		h.reportConnection(Event{Type: EventDisconnected, Err: err})
	})
}

func (h *Handset) reportConnection(event Event) {
	h.connection.hasReported = true
	h.emitEvent(event)
}

func (h *Handset) hasCallInState(state subscription.State) bool {
	return slices.ContainsFunc(h.calls, func(candidate *call) bool { return candidate.subscription.State() == state })
}

func (h *Handset) updateConnection() {
	if h.isClosed {
		return
	}
	silenceLimit := sessionpool.SilenceLimit
	if h.hasCallInState(subscription.Interrupted) && !h.hasCallInState(subscription.Joined) {
		silenceLimit = interruptedSilenceLimit
	}
	lastReceived := h.pool.LastReceived()
	isConnected := lastReceived > h.connection.rejectedAt && h.env.Scheduler.Since(lastReceived) < silenceLimit
	// A server answers a handshake before it sees the certificate, so that answer ends no rejection.
	isConnected = isConnected && (h.connection.rejection == "" || h.pool.IsAcceptedAfter(h.connection.rejectedAt))
	if isConnected {
		h.connection.timer.ResetAt(lastReceived.Add(silenceLimit))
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
