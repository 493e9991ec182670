package handset

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// The next hold can start before the frames of a burst have expired, if its talker seals it and every listener confirms
// its end. spec/turnover.pml is the model.

// sealCopyCount copies of a seal go to different parents. If all are lost, the next hold waits for the expiry.
const sealCopyCount = 2

// outputState is what a call's output can still play.
type outputState struct {
	// playableUntil is when the Frame.Lifetime of every delivered frame has passed.
	playableUntil clock.Time
	// No frame up to confirmedToken plays after confirmedUntil.
	confirmedToken uint64
	confirmedUntil clock.Time
}

// SetOutputQueue is for an owner that queues frames and events before it delivers them. handleEnd follows the
// EventBurstEnded of a complete burst, and the owner calls ConfirmDelivery when it has delivered that event.
func (h *Handset) SetOutputQueue(handleEnd func(group string, token uint64)) {
	h.handleOutputEnd = handleEnd
}

// ConfirmDelivery confirms the end of the burst of token, whose frames and EventBurstEnded the application has handled.
func (h *Handset) ConfirmDelivery(group string, token uint64) {
	if c := h.findCall(wire.GroupID(group)); c != nil && h.config.PlaysAtOnce {
		h.ConfirmEnd(group, token, 0)
	} else if c != nil {
		h.ConfirmEnd(group, token, c.output.playableUntil.Sub(c.getTime()))
	}
}

// ConfirmEnd promises that the user hears no frame of group up to token later than remaining from now. A handset with
// Config.ImmediatePlayout makes no such promise by itself.
func (h *Handset) ConfirmEnd(group string, token uint64, remaining time.Duration) {
	if c := h.findCall(wire.GroupID(group)); c != nil && token > c.output.confirmedToken {
		c.output.confirmedToken, c.output.confirmedUntil = token, c.getTime().Add(remaining)
		c.receiver.SendEndReport(c.buildEndReport())
	}
}

func (c *call) buildEndReport() *wire.EndReport {
	return &wire.EndReport{
		Group: c.group.Bytes(), Token: c.output.confirmedToken,
		RemainingMs: wire.RoundUpToMillis(c.output.confirmedUntil.Sub(c.getTime())),
	}
}

// confirmPlayedBurst runs when the EventBurstEnded of a complete burst has been passed to Config.OnEvent.
func (c *call) confirmPlayedBurst(token uint64) {
	switch h := c.handset; {
	case h.config.ImmediatePlayout:
	case h.handleOutputEnd != nil:
		h.handleOutputEnd(c.name, token)
	default:
		h.ConfirmDelivery(c.name, token)
	}
}

func (h *Handset) handleEndQuery(session *transport.Session, query *wire.EndQuery) {
	if c := h.findCall(wire.ParseID(query.Group)); c != nil && c.output.confirmedToken >= query.Token {
		session.SendProto(wire.KindEndReport, c.buildEndReport())
	}
}

// SealBurst promises that a gateway's user has released the hold of token, and has sent all unexpired frames of it only
// through this handset, after the grant of its latest Resume. The handset of an ordinary press needs no such promise.
func (h *Handset) SealBurst(group string, token uint64) {
	c := h.findCall(wire.GroupID(group))
	if c != nil && c.sender != nil && c.sender.batch.Token == token && c.sender.buffer.HasEnded() {
		c.sender.requestSeal()
	}
}

// requestSeal runs after the end of the hold, if no other handset has sent frames of it.
func (s *burstSender) requestSeal() {
	s.isSealDue = true
	s.trySeal()
}

// trySeal sends the seal once every frame is acknowledged, after which the sender transmits nothing.
func (s *burstSender) trySeal() {
	if !s.isSealDue || s.acknowledgedEnd < s.sentEnd || s.flushAt != clock.Never {
		return
	}
	now, seal := s.call.getTime(), &wire.BurstSeal{Token: s.batch.Token}
	for forwarder, progress := range s.paths {
		if progress.expiry > now {
			seal.Servers = append(seal.Servers, forwarder.server.Bytes())
		}
	}
	slices.SortFunc(seal.Servers, slices.Compare)
	// For a controller of protocol version 3, the request is one more copy of the release.
	request := &wire.FloorRequest{
		Group: s.call.group.Bytes(), Entry: s.entry, Nonce: int64(now),
		Release: true, Acknowledged: true, Holding: true, Seal: seal,
	}
	s.isSealDue = false
	for index := range sealCopyCount {
		if request.IsRedundant = index > 0; !s.call.uplink.HasFullLink() {
			s.call.uplink.SendRequest(wire.KindFloorRequest, request, index, false, transport.SendOptions{})
		}
	}
}
