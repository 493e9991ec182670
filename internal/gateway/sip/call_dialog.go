package sip

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/gateway/sip/signaling"
)

const (
	// shutdownByeTimeout is how long a shutdown waits for the response to a BYE.
	shutdownByeTimeout = 2 * time.Second
	// defaultProbeInterval is the time between OPTIONS requests that check whether the caller still has the call.
	defaultProbeInterval = 30 * time.Second
)

// runDialog answers the INVITE, probes the caller until the call ends, and then sends BYE unless the caller did.
// It reports whether the caller knows of the end.
func (c *call) runDialog(response *sip.Response) (isEndConfirmed bool) {
	if !c.invite.Respond(response) {
		c.end(errEndedByCaller) // A CANCEL came first.
		return true
	}
	defer c.invite.Acknowledge()
	if c.waitForAck(c.invite) {
		c.bridge.announceFloor()
		c.end(c.probeCaller())
	}
	if errors.Is(context.Cause(c.ctx), errEndedByCaller) {
		return true
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	limitWait := func() { time.AfterFunc(shutdownByeTimeout, cancel) }
	defer context.AfterFunc(c.gateway.callContext, limitWait)()
	if errors.Is(context.Cause(c.ctx), errShutdown) {
		limitWait()
	}
	select {
	case <-c.invite.Acknowledged.Done(): // A BYE must not overtake the response (RFC 3261, section 15).
		status := c.dialog.SendRequest(ctx, sip.BYE)
		c.logger.Debug("SIP BYE sent", "status", status)
		return status == sip.StatusOK || status == sip.StatusCallTransactionDoesNotExists
	case <-ctx.Done():
		return false
	}
}

// waitForAck ends the call if the response to invite is not acknowledged. It returns false if the call has ended.
func (c *call) waitForAck(invite *signaling.Request) bool {
	select {
	case <-invite.Acknowledged.Done():
		if cause := context.Cause(invite.Acknowledged); errors.Is(cause, signaling.ErrMissingAck) {
			c.end(cause)
		}
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

// probeCaller returns when the call has ended, or when the caller is unreachable or has lost the dialog. A media
// timeout cannot detect that, because a listening console may send no RTP for hours.
//
// While RTP arrives, a failure concerns only the path of SIP, such as a proxy or an idle NAT binding. A failure other
// than a timeout can be momentary, so it must occur twice.
func (c *call) probeCaller() error {
	interval := c.gateway.probeInterval
	for hasFailed := false; clock.Sleep(c.ctx, interval); {
		status := c.dialog.SendRequest(c.ctx, sip.OPTIONS)
		isFailure := signaling.IsDeliveryFailure(status) && time.Since(c.bridge.audio.getReceiveTime()) >= interval
		isTimeout := status == sip.StatusRequestTimeout
		if status == sip.StatusCallTransactionDoesNotExists || isFailure && (hasFailed || isTimeout) {
			return fmt.Errorf("OPTIONS to the caller failed with status %d", status)
		}
		hasFailed = isFailure
	}
	return c.ctx.Err()
}
