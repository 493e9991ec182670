package sip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/gateway/sip/signaling"
	"ringtalk/internal/handset"
)

const joinTimeout = 10 * time.Second

var (
	errEndedByCaller = errors.New("the caller ended the call")
	errCallEnded     = errors.New("the call has ended")
	errJoinTimeout   = fmt.Errorf(
		"no Ringtalk server admitted the call within %s; dial *9 for an emergency", joinTimeout)
)

// call is the signalling of one SIP dialog. Its bridge carries the audio and the floor control.
type call struct {
	gateway *Gateway
	logger  *slog.Logger
	group   string
	account *sharedHandset
	// isEmergency means that the call raises an alarm, and does not depend on its group.
	isEmergency bool
	bridge      *bridge
	// invite and dialog are nil in a call that only sends the queued speech of an earlier one.
	invite *signaling.Request
	dialog *signaling.Dialog
	// requests has the caller's requests within the dialog, in order of arrival.
	requests chan *signaling.Request
	// end cancels ctx with the reason for ending the call.
	ctx context.Context
	end context.CancelCauseFunc
	// endListener cancels listenerContext, until whose end queued speech is sent in the background.
	listenerContext context.Context
	endListener     context.CancelCauseFunc

	// The remaining fields belong to processRequests once that runs.
	origin media.Origin
	// description is the gateway's latest SDP.
	description []byte
	// negotiated is the latest offer or answer in effect, or nil.
	negotiated *media.Offer
	// pendingOffer is the gateway's offer that awaits the ACK with the CSeq pendingSequence, or nil.
	pendingOffer    *media.Offer
	pendingSequence uint32
	// nextSequence is the lowest CSeq that the next INVITE or UPDATE may have, and nextKeySequence that of INFO.
	nextSequence, nextKeySequence uint32
	// unacknowledged has the accepted re-INVITEs that await their ACK.
	unacknowledged []*signaling.Request
}

func (g *Gateway) newCall(account *sharedHandset, group string, isEmergency bool) *call {
	c := &call{gateway: g, logger: account.logger.With("group", group), group: group, account: account}
	c.ctx, c.end = context.WithCancelCause(g.callContext)
	c.isEmergency = isEmergency
	return c
}

// run returns why invite must be rejected, or else nil once the answered call has ended.
func (c *call) run(invite *signaling.Request) (err error) {
	defer c.end(nil)
	defer context.AfterFunc(invite.Cancelled, func() { c.end(errEndedByCaller) })()
	c.invite, c.nextKeySequence = invite, invite.CSeq().SeqNo+1
	c.requests = make(chan *signaling.Request, maxQueuedRequests)
	if c.dialog, err = signaling.NewDialog(invite); err != nil {
		return statusError{sip.StatusBadRequest, err}
	}
	if err := c.createBridge(); err != nil {
		return err
	}
	defer c.bridge.closeSockets()
	var mayStillSend bool
	defer func() { c.gateway.portHistory.endUse(c.bridge.portUse, mayStillSend) }()
	response, err := c.negotiateSession(invite)
	if err != nil {
		return err
	}
	if err := c.gateway.addCall(c); err != nil {
		return err
	}
	defer c.gateway.removeCall(c)
	listener, err := c.joinGroup()
	if err != nil {
		return err
	}
	c.bridge.acceptStreams()
	c.logger.Info("SIP call started", "source", invite.Source)
	var signalling sync.WaitGroup
	signalling.Go(func() { mayStillSend = !c.runDialog(response) })
	c.bridge.run(c.ctx)
	c.leaveGroup(listener)
	c.logger.Info("SIP call ended", "reason", context.Cause(c.ctx))
	defer time.AfterFunc(shutdownByeTimeout, c.bridge.closeSockets).Stop() // An unanswered BYE keeps no media ports.
	signalling.Wait()
	return nil
}

func (c *call) createBridge() (err error) {
	if c.bridge, err = newBridge(&c.gateway.config, c.gateway.portHistory, c.group, c.account); err != nil {
		return err
	}
	c.origin = media.Origin{
		SessionID: rand.Uint32(),
		Address:   c.gateway.config.Advertise,
		AudioPort: c.bridge.audio.socket.GetPort(),
		FloorPort: c.bridge.control.socket.GetPort(),
	}
	return nil
}

// joinGroup returns an attached listener once a server has admitted the handset to the group.
func (c *call) joinGroup() (*groupListener, error) {
	joined := make(chan struct{})
	signalJoined := sync.OnceFunc(func() { close(joined) })
	c.listenerContext, c.endListener = context.WithCancelCause(c.gateway.listenerContext)
	listener := &groupListener{
		group: c.group, onFrame: c.bridge.handleFrame, bridge: c.bridge,
		isEmergency: c.isEmergency, isRestored: c.dialog == nil,
	}
	listener.cancel = func(cause error) {
		c.end(cause)
		c.endListener(cause)
	}
	listener.onEvent = func(event client.Event) {
		if event.Type == client.EventJoined {
			signalJoined()
		} else if err := findPermanentRefusal(event); err != nil && !c.outlastsRefusal(listener, event) {
			listener.cancel(err)
		}
		c.bridge.handleEvent(event)
	}
	handset, err := c.account.attachListener(listener)
	if err != nil {
		c.endListener(err)
		return nil, err
	}
	c.bridge.setHandset(handset, listener)
	c.announceAlarm()
	if err = handset.Join(c.group); listener.sharesJoin {
		signalJoined()
	}
	c.bridge.updateState(c.bridge.reportHearing)
	c.bridge.updateState(c.bridge.resumeBurst)
	c.account.resumeQueuedSpeech(listener)
	c.bridge.updateState(c.bridge.updateRedirection)
	if c.isEmergency {
		if !listener.isRestored {
			c.bridge.beginEmergency()
		}
		// The call is answered without waiting for a server, and hears the group once it is admitted.
		return listener, nil // The group may be empty or invalid.
	}
	if err != nil {
		c.end(statusError{sip.StatusNotFound, err})
	}
	select {
	case <-joined:
		return listener, nil
	case <-time.After(joinTimeout):
		c.end(errJoinTimeout)
	case <-c.ctx.Done():
	}
	c.leaveGroup(listener)
	return nil, context.Cause(c.ctx)
}

// leaveGroup detaches listener. While speech waits to be sent, it does so in the background.
func (c *call) leaveGroup(listener *groupListener) {
	detach := func() {
		defer c.endListener(nil)
		c.bridge.sendQueuedSpeech(c.listenerContext)
		refusal, isRefused := errors.AsType[statusError](context.Cause(c.listenerContext))
		for _, discarded := range c.account.stopBridge(listener, isRefused) {
			logDiscardedSpeech(c.logger, len(discarded.Frames), refusal.Error())
		}
		c.account.detachListener(listener)
	}
	if c.bridge.prepareEnd() {
		c.gateway.activeCalls.Go(detach)
	} else {
		detach()
	}
}

// findPermanentRefusal returns an error if event means that the account may not hear the group.
func findPermanentRefusal(event client.Event) error {
	switch {
	case event.Type == client.EventDisconnected && handset.IsCertificateRefusal(event.Err):
		return statusError{sip.StatusForbidden, event.Err}
	case event.Type == client.EventJoinRefused && event.Reason == client.ReasonNotMember:
		return statusError{sip.StatusForbidden, fmt.Errorf("not a member of group %q", event.Group)}
	case event.Type == client.EventJoinRefused && event.Reason == client.ReasonNoSuchGroup:
		return statusError{sip.StatusNotFound, fmt.Errorf("group %q does not exist", event.Group)}
	default:
		return nil
	}
}
