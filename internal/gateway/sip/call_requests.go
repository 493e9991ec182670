package sip

import (
	"fmt"
	"slices"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/floorproxy"
	"ringtalk/internal/gateway/sip/media"
)

// maxQueuedRequests bounds the requests of a call that await processing, and those whose results are kept.
const maxQueuedRequests = 256

// requestID is equal for a request and its retransmissions.
type requestID struct {
	sequence uint32
	branch   string
}

type requestResult struct {
	id  requestID
	err error
}

// admitRequest receives the requests of the dialog in order of arrival, and reports whether one continues to
// the transaction layer. That layer runs requests concurrently, so a key or an emergency could be overtaken
// there by the next key or by a BYE. It requires the gateway's mutex.
func (c *call) admitRequest(request *sip.Request) bool {
	c.source.Store(new(request.Source()))
	if request.Method != sip.INFO && !request.IsInvite() {
		return true
	}
	select {
	case c.requests <- request:
		return request.IsInvite()
	default:
		return false // The caller retransmits.
	}
}

// processRequests returns when the call has been removed and its last admitted request has taken effect.
func (c *call) processRequests() {
	for request := range c.requests {
		if request.IsInvite() {
			c.raiseAlarmOfReinvite(request)
			continue
		}
		response := buildResponse(request, sip.StatusOK)
		if err := c.applyOnce(request, func() error { return c.applyInfo(request) }); err != nil {
			response = buildRejection(request, err)
		}
		sendStatelessResponse(c.socket, request, response)
	}
}

// applyOnce runs apply under c.mutex. For a retransmission of request, it returns the earlier result.
func (c *call) applyOnce(request *sip.Request, apply func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := requestID{sequence: request.CSeq().SeqNo}
	id.branch, _ = request.Via().Params.Get("branch")
	if index := slices.IndexFunc(c.results, func(result requestResult) bool { return result.id == id }); index >= 0 {
		return c.results[index].err
	}
	err := apply()
	c.results = append(c.results[max(0, len(c.results)+1-maxQueuedRequests):], requestResult{id, err})
	return err
}

// raiseAlarmOfReinvite is idempotent.
func (c *call) raiseAlarmOfReinvite(request *sip.Request) {
	if hasEmergencyPriority(request) {
		_ = c.applyOnce(request, c.raiseAlarm) // It logs its error.
	}
}

func (c *call) raiseAlarm() error {
	_, err := c.account.raiseAlarm(c.group)
	c.account.waitForAlarmWrite()
	return err
}

// applyInfo rejects a key that arrives after a later one. The emergency key then still raises its alarm, but
// requests no floor, because the later key may have been the release.
func (c *call) applyInfo(request *sip.Request) error {
	key, isKey := media.ParseDTMFRelay(request.Body())
	if err := advanceSequence(&c.nextKeySequence, request); err != nil {
		if key == floorproxy.EmergencyKey {
			return c.raiseAlarm()
		}
		return err
	}
	if isKey {
		c.bridge.handleKey(key)
	}
	if key == floorproxy.EmergencyKey {
		c.account.waitForAlarmWrite()
	}
	return nil
}

// advanceSequence rejects a request whose CSeq is below *nextSequence, and otherwise advances that.
func advanceSequence(nextSequence *uint32, request *sip.Request) error {
	sequence := request.CSeq().SeqNo
	if sequence < *nextSequence {
		return statusError{sip.StatusInternalServerError, fmt.Errorf("CSeq %d is below %d", sequence, *nextSequence)}
	}
	*nextSequence = sequence + 1
	return nil
}
