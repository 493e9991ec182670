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
		isGeneral := h.isGeneralRejection(err)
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
