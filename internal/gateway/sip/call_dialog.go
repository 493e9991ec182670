package sip

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/base/clock"
)

const (
	byeTimeout = 2 * time.Second
	// probeInterval is the time between OPTIONS requests that check whether the caller still has the call.
	probeInterval = 30 * time.Second
)

var errMissingAck = errors.New("the caller sent no ACK")

// runDialog answers the INVITE, probes the caller until the call ends, and then sends BYE unless
// the caller did.
func (c *call) runDialog(invite sip.ServerTransaction, response *sip.Response) {
	// WriteResponse retransmits until the ACK arrives or the transaction terminates.
	defer context.AfterFunc(c.ctx, invite.Terminate)()
	go c.forwardAcks(invite)
	if err := c.dialog.WriteResponse(response); err != nil {
		c.end(errMissingAck)
	} else {
		c.bridge.announceFloor()
		c.end(c.probeCaller())
	}
	ctx, cancel := context.WithTimeout(context.Background(), byeTimeout)
	defer cancel()
	if err := c.dialog.WriteBye(ctx, c.newRequest(sip.BYE)); err != nil {
		c.logger.Debug("SIP BYE failed", "error", err)
	}
}

// probeCaller returns when the call has ended, or when the caller is unreachable or has lost the
// dialog. A media timeout cannot detect that, because a listening console may send no RTP for hours.
func (c *call) probeCaller() error {
	for clock.Sleep(c.ctx, probeInterval) {
		response, err := c.dialog.Do(c.ctx, c.newRequest(sip.OPTIONS))
		if response == nil {
			// A NAT may have dropped only the binding for SIP, which is idle during a call.
			if time.Since(c.bridge.audio.getReceiveTime()) < probeInterval {
				continue
			}
			return errors.Join(errors.New("the caller did not answer OPTIONS"), err)
		}
		status := response.StatusCode
		if status == sip.StatusCallTransactionDoesNotExists || status == sip.StatusRequestTimeout {
			return fmt.Errorf("the caller answered OPTIONS with status %d", status)
		}
	}
	return c.ctx.Err()
}

// handleRequest processes an ACK, BYE or re-INVITE of the dialog.
func (c *call) handleRequest(request *sip.Request, transaction sip.ServerTransaction) {
	var err error
	switch request.Method {
	case sip.ACK:
		c.acceptAnswer(request)
		c.acknowledgedSequence.Store(request.CSeq().SeqNo)
		_ = c.dialog.ReadAck(request, transaction) // It accepts only the ACK of the first INVITE.
	case sip.BYE:
		err = c.dialog.ReadBye(request, transaction)
	case sip.INVITE:
		err = c.handleReinvite(request, transaction)
	default:
		sendResponse(transaction, buildResponse(request, sip.StatusCallTransactionDoesNotExists))
	}
	if err != nil {
		sendResponse(transaction, buildRejection(request, err))
	}
}

// forwardAcks handles an ACK that repeats the branch of its INVITE, which the transaction layer passes to invite.
func (c *call) forwardAcks(invite sip.ServerTransaction) {
	for {
		select {
		case ack := <-invite.Acks():
			c.handleRequest(ack, invite)
		case <-invite.Done():
			return
		}
	}
}

// newRequest returns a request of the dialog. Without a route, it goes to the caller's latest source address,
// which also works behind NAT. Laddr prevents sipgo from opening another socket for it.
func (c *call) newRequest(method sip.RequestMethod) *sip.Request {
	request := sip.NewRequest(method, c.dialog.InviteRequest.Contact().Address)
	local := c.socket.LocalAddr().(*net.UDPAddr)
	request.Laddr = sip.Addr{IP: local.IP, Port: local.Port, Zone: local.Zone}
	request.SetDestination(*c.source.Load())
	return request
}

// handleReinvite answers a session refresh, a hold or another change, and retransmits the answer
// until it is acknowledged (RFC 3261, section 13.3.1.4).
func (c *call) handleReinvite(request *sip.Request, transaction sip.ServerTransaction) error {
	c.raiseAlarmOfReinvite(request) // No response may precede the alarm.
	response, err := c.negotiateSession(request)
	if err != nil {
		return err
	}
	go c.forwardAcks(transaction)
	deadline := time.After(64 * sip.T1)
	for interval := sip.T1; c.acknowledgedSequence.Load() < request.CSeq().SeqNo; interval = min(2*interval, sip.T2) {
		sendResponse(transaction, response)
		select {
		case <-time.After(interval):
		case <-deadline:
			c.end(errMissingAck)
		case <-c.ctx.Done():
			return nil
		}
	}
	return nil
}
