package sip

import (
	"fmt"
	"slices"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/floorcontrol"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/gateway/sip/signaling"
)

// maxQueuedRequests bounds the requests of a call that await processing.
const maxQueuedRequests = 256

// processRequests returns when the call has been removed and its last queued request has taken effect.
func (c *call) processRequests() {
	for request := range c.requests {
		c.dialog.ObserveRequest(request)
		if request.IsAck() {
			c.acceptAnswer(request)
			c.invite.Acknowledge()
			c.acknowledgeInvites(request.CSeq().SeqNo)
		} else if response, err := c.applyRequest(request); err != nil {
			request.Respond(buildRejection(request, err))
		} else {
			request.Respond(response)
		}
	}
	c.acknowledgeInvites(c.nextSequence)
}

func (c *call) applyRequest(request *signaling.Request) (*sip.Response, error) {
	if request.IsInvite() && hasEmergencyPriority(request.Request) {
		_ = c.raiseAlarm() // It logs its error. No response may precede the alarm.
	}
	switch request.Method {
	case sip.INFO:
		return request.BuildResponse(sip.StatusOK), c.applyInfo(request)
	case sip.OPTIONS:
		return buildOptionsResponse(request, nil), nil
	case sip.BYE:
		c.end(errEndedByCaller)
		c.invite.Acknowledge()
		return request.BuildResponse(sip.StatusOK), nil
	}
	if c.ctx.Err() != nil {
		return nil, statusError{sip.StatusCallTransactionDoesNotExists, errCallEnded}
	}
	response, err := c.negotiateSession(request)
	if err == nil {
		c.dialog.RefreshTarget(request)
		if request.IsInvite() {
			c.unacknowledged = append(c.unacknowledged, request)
			go c.waitForAck(request)
		}
	}
	return response, err
}

// acknowledgeInvites also covers the re-INVITEs before sequence, whose responses the caller must have had.
func (c *call) acknowledgeInvites(sequence uint32) {
	c.unacknowledged = slices.DeleteFunc(c.unacknowledged, func(invite *signaling.Request) bool {
		isAcknowledged := invite.CSeq().SeqNo <= sequence
		if isAcknowledged {
			invite.Acknowledge()
		}
		return isAcknowledged
	})
}

func (c *call) raiseAlarm() error {
	_, err := c.account.raiseAlarm(c.bridge.beginEmergency())
	c.account.waitForAlarmWrite()
	return err
}

// applyInfo rejects a key that arrives after a later one. The emergency key then still raises its alarm, but
// requests no floor, because the later key may have been the release.
func (c *call) applyInfo(request *signaling.Request) error {
	key, isKey := media.ParseDTMFRelay(request.Body())
	if err := advanceSequence(&c.nextKeySequence, request); err != nil {
		if key == floorcontrol.EmergencyKey {
			return c.raiseAlarm()
		}
		return err
	}
	if isKey {
		c.bridge.handleKey(key)
	}
	if key == floorcontrol.EmergencyKey {
		c.account.waitForAlarmWrite()
	}
	return nil
}

// advanceSequence rejects a request whose CSeq is below *nextSequence, and otherwise advances that.
func advanceSequence(nextSequence *uint32, request *signaling.Request) error {
	sequence := request.CSeq().SeqNo
	if sequence < *nextSequence {
		return statusError{sip.StatusInternalServerError, fmt.Errorf("CSeq %d is below %d", sequence, *nextSequence)}
	}
	*nextSequence = sequence + 1
	return nil
}
