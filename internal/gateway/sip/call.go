package sip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/emiago/sipgo"
	"github.com/emiago/sipgo/sip"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/handset"
)

const joinTimeout = 10 * time.Second

var (
	errEndedByCaller = errors.New("the caller ended the call")
	errJoinTimeout   = fmt.Errorf("no Ringtalk server admitted the call within %s; dial *9 for an emergency", joinTimeout)
)

// call is the signalling of one SIP dialog. Its bridge carries the audio and the floor control.
type call struct {
	config  *Config
	contact *sip.ContactHeader
	logger  *slog.Logger
	group   string
	dialog  *sipgo.DialogServerSession
	socket  *net.UDPConn
	account *sharedHandset
	// source is the address from which the caller's latest request arrived.
	source atomic.Pointer[string]
	// requests has the INFO requests and re-INVITEs in order of arrival.
	requests chan *sip.Request
	// isEmergency means that the call raises an alarm, and does not depend on its group.
	isEmergency bool
	// isRestored means that the call has no dialog, and only sends the queued speech of an earlier run.
	isRestored bool
	// end cancels ctx with the reason for ending the call.
	ctx context.Context
	end context.CancelCauseFunc
	// endListener cancels listenerContext, until whose end queued speech is sent on a goroutine of background.
	listenerContext context.Context
	endListener     context.CancelCauseFunc
	background      *sync.WaitGroup
	// acknowledgedSequence is the CSeq of the latest ACK.
	acknowledgedSequence atomic.Uint32

	// mutex serializes the caller's requests.
	mutex  sync.Mutex
	bridge *bridge
	origin media.Origin
	// negotiated is the latest accepted offer or answer, or nil.
	negotiated *media.Offer
	// pendingOffer is the gateway's offer that awaits the ACK with the CSeq pendingSequence, or nil.
	pendingOffer    *media.Offer
	pendingSequence uint32
	// nextSequence and nextKeySequence are the lowest CSeq that the caller's next INVITE and INFO may have.
	nextSequence, nextKeySequence uint32
	// results has the latest results of applyOnce, oldest first.
	results []requestResult
}

// run returns why the INVITE must be rejected, or else nil once the answered call has ended.
func (c *call) run(invite sip.ServerTransaction) error {
	defer c.end(nil)
	defer context.AfterFunc(c.dialog.Context(), func() { c.end(errEndedByCaller) })()
	if err := c.createBridge(); err != nil {
		return err
	}
	defer c.bridge.closeSockets()
	response, err := c.negotiateSession(c.dialog.InviteRequest)
	if err != nil {
		return err
	}
	listener, err := c.joinGroup()
	if err != nil {
		return err
	}
	c.logger.Info("SIP call started", "source", c.dialog.InviteRequest.Source())
	var signalling sync.WaitGroup
	signalling.Go(func() { c.runDialog(invite, response) })
	c.bridge.run(c.ctx)
	c.leaveGroup(listener)
	signalling.Wait()
	c.logger.Info("SIP call ended", "reason", context.Cause(c.ctx))
	return nil
}

func (c *call) createBridge() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bridge, err = newBridge(c.config, c.group, c.account); err != nil {
		return err
	}
	c.origin = media.Origin{
		SessionID: rand.Uint32(),
		Address:   c.config.Advertise,
		AudioPort: getLocalPort(c.bridge.audio.socket),
		FloorPort: getLocalPort(c.bridge.control.socket),
	}
	return nil
}

// joinGroup returns an attached listener once a server has admitted the handset to the group.
func (c *call) joinGroup() (*groupListener, error) {
	joined := make(chan struct{})
	signalJoined := sync.OnceFunc(func() { close(joined) })
	c.listenerContext, c.endListener = context.WithCancelCause(c.listenerContext)
	listener := &groupListener{
		group: c.group, onFrame: c.bridge.handleFrame, listQueuedSpeech: c.bridge.listQueuedSpeech,
		isEmergency: c.isEmergency, isRestored: c.isRestored,
	}
	listener.resumeQueuedSpeech = func() { c.bridge.resumeQueuedSpeech(listener) }
	listener.cancel = func(cause error) {
		c.end(cause)
		c.endListener(cause)
	}
	listener.onEvent = func(event client.Event) {
		if event.Type == client.EventJoined {
			signalJoined()
		} else if err := findPermanentRefusal(event); err != nil && !c.outlastsRefusal(event) {
			listener.cancel(err)
		}
		c.bridge.handleEvent(event)
	}
	handset, err := c.account.attachListener(listener)
	if err != nil {
		c.endListener(err)
		return nil, err
	}
	c.bridge.setHandset(callHandset{handset, c.account, getAlarmGroup(c.group)})
	c.announceAlarm(handset)
	err = handset.Join(c.group)
	listener.resumeQueuedSpeech()
	if c.isEmergency {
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
		frames := c.bridge.stop(c.listenerContext)
		if cause := context.Cause(c.listenerContext); cause == nil || errors.Is(cause, errReplaced) || errors.Is(cause, errShutdown) {
			c.account.returnQueuedSpeech(listener, frames)
		} else if len(frames) > 0 {
			c.logger.Warn(speechDiscardedMessage, "frame_count", len(frames), "reason", cause)
		}
		c.account.detachListener(listener)
	}
	if c.bridge.prepareEnd() {
		c.background.Go(detach)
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
