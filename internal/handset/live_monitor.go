package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// maxConfirmationAge is the age of an unconfirmed frame at which the talker is told at the latest.
const maxConfirmationAge = 900 * time.Millisecond

// liveMonitor tells a talker whether its frames reach a server in time to be played.
type liveMonitor struct {
	// timer is armed while a frame waits for a timely acknowledgement.
	timer  *clock.Timer
	isLost bool
}

// awaitConfirmation starts the timeout for the frame captured at capture, unless an earlier one has.
func (s *burstSender) awaitConfirmation(capture clock.Time) {
	if !s.live.isLost && !s.live.timer.IsArmed() {
		roundTrip, _ := s.call.uplink.GetRoundTripRange()
		s.live.timer.ResetAt(capture.Add(min(subscription.PlayoutDeadline+roundTrip, maxConfirmationAge)))
	}
}

// confirmLive takes server's acknowledgement of the frames before end. It counts only if the whole
// batch that ends there arrived with time left to reach the listeners.
func (s *burstSender) confirmLive(server wire.ID, end uint32) {
	session := s.call.handset.pool.GetSession(server)
	if session == nil {
		return
	}
	returnTime := session.MinRoundTripTime()/2 - session.EstimateSendBias()
	batchStart := min(end, s.batch.FirstSequence)
	batchStart -= min(batchStart, uint32(s.batch.FramesPerDatagram))
	if s.call.getTime().Sub(s.estimateCapture(batchStart))-returnTime+listenerAllowance > subscription.PlayoutDeadline {
		return
	}
	s.setLive(true)
	s.live.timer.Stop()
	if end < s.batch.FirstSequence {
		s.awaitConfirmation(s.estimateCapture(end))
	}
}

func (s *burstSender) setLive(isLive bool) {
	if s.live.isLost != isLive {
		return
	}
	s.live.isLost = !isLive
	event := Event{Type: EventLiveLost, Token: s.batch.Token}
	if isLive {
		event.Type = EventLiveRestored
	}
	s.call.emitEvent(event)
}
