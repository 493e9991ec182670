package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/fanout"
	"ringtalk/internal/network/transport"
)

const (
	// repeatInterval is how often unacknowledged frames are sent again. A loss on the uplink
	// delays every listener, so the sender does not wait for a timeout.
	repeatInterval = 21 * time.Millisecond
	// overdueRepeatInterval applies once the acknowledgement is late, which indicates a loss burst.
	overdueRepeatInterval = 7 * time.Millisecond
	// maxRepeatCount exceeds nearly every loss burst. If that many repetitions bring no timely
	// acknowledgement, the path is down or congested, and only new batches carry the frames again.
	maxRepeatCount = 24
	// maxFramesPerAck lets single-frame batches share an acknowledgement. A frame is then no older
	// when its replica's failure is detected than with the default packetization.
	maxFramesPerAck = initialFramesPerDatagram
)

// burstSender transmits one burst until a replica has acknowledged all of it.
type burstSender struct {
	call          *call
	buffer        fanout.Buffer
	batch         wire.FrameBatch
	frameLifetime time.Duration
	timer         *clock.Timer

	// Frames below acknowledgedEnd are done, those below sentEnd are in transit, and the others
	// wait for their batch to fill, at the latest until flushAt.
	acknowledgedEnd, sentEnd uint32
	flushAt                  clock.Time
	lastFlush, lastCapture   clock.Time
	repeatCount              int
	// ackRequestedEnd is sentEnd of the latest new batch that requested an acknowledgement.
	ackRequestedEnd uint32
}

func (c *call) startSender(hold *press) {
	if c.sender != nil {
		c.sender.timer.Stop()
	}
	c.sender = &burstSender{
		call: c, frameLifetime: floor.GetFrameLifetime(hold.entry), flushAt: clock.Never,
		acknowledgedEnd: hold.firstSequence, sentEnd: hold.firstSequence,
		batch: wire.FrameBatch{
			Group: c.group, Token: hold.token, FirstSequence: hold.firstSequence, Priority: uint8(hold.entry.Priority),
			FramesPerDatagram: selectFramesPerDatagram(c.handset.config.FramesPerDatagram, c.receiver, 0), Talker: []byte(c.handset.name),
		},
	}
	c.sender.timer = c.handset.env.Scheduler.NewTimer(c.sender.handleTimer)
}

func (s *burstSender) addFrame(payload []byte, capture clock.Time) error {
	now := s.call.getTime()
	if !s.buffer.HasRoom(now, s.batch.FirstSequence) {
		return ErrFrameRateTooHigh
	}
	s.call.handset.recordings.AddFrame(s.call.group, payload)
	s.batch.Frames = append(s.batch.Frames, wire.Frame{Capture: capture, Expiry: capture.Add(s.frameLifetime), Payload: payload})
	s.lastCapture = max(s.lastCapture, capture)
	isBatchFull := s.batch.EndSequence()-s.sentEnd >= uint32(s.batch.FramesPerDatagram)
	if isBatchFull {
		// Each batch announces the size of the next.
		s.batch.FramesPerDatagram = selectFramesPerDatagram(s.call.handset.config.FramesPerDatagram, s.call.receiver, s.batch.EndSequence())
	}
	isFirst := s.buffer.Insert(now, &s.batch, fanout.FromTalker).StartsBurst
	s.batch.FirstSequence, s.batch.Frames = s.batch.EndSequence(), s.batch.Frames[:0]
	// The first frame goes alone, to announce the burst.
	if isFirst || isBatchFull {
		s.flushAt = now
	}
	s.flushAt = min(s.flushAt, now.Add(time.Duration(s.batch.FramesPerDatagram)*wire.FrameDuration-wire.FrameDuration/2))
	s.timer.ResetIfEarlier(s.flushAt)
	return nil
}

// finish sends the frames that wait, with the end of the burst if endsBurst, and returns the frame count.
func (s *burstSender) finish(endsBurst bool) int {
	if endsBurst && s.batch.FirstSequence > 0 {
		s.batch.Flags = wire.BatchEndsBurst
		s.buffer.Insert(s.call.getTime(), &s.batch, fanout.FromTalker)
		s.flushAt = s.call.getTime()
		s.handleTimer()
	}
	return int(s.batch.FirstSequence)
}

func (s *burstSender) isFinished() bool { return !s.timer.IsArmed() }

func (s *burstSender) handleAck(server wire.ID, ack wire.FrameRange) {
	if ack.Token != s.batch.Token {
		return
	}
	now := s.call.getTime()
	var delay time.Duration
	if newest := s.buffer.FindPlayable(now, ack.End-1); newest != nil {
		delay = now.Sub(newest.Arrival)
	}
	if isTimely := s.call.receiver.RecordTalkAck(server, ack.End, delay); isTimely {
		s.repeatCount = 0
	}
	oldest := s.buffer.FindPlayable(now, s.acknowledgedEnd)
	if oldest == nil || ack.First <= oldest.Sequence {
		s.acknowledgedEnd = max(s.acknowledgedEnd, ack.End)
	}
	if s.acknowledgedEnd >= s.sentEnd {
		s.armTimer(clock.Never)
	}
}

func (s *burstSender) armTimer(repeatAt clock.Time) {
	if deadline := min(repeatAt, s.flushAt); deadline == clock.Never {
		s.timer.Stop()
	} else {
		s.timer.ResetAt(deadline)
	}
}

func (s *burstSender) handleTimer() {
	now, flags := s.call.getTime(), wire.BatchIsRepair
	if now >= s.flushAt {
		s.sentEnd, s.flushAt, s.lastFlush = s.batch.FirstSequence, clock.Never, now
		if s.buffer.HasEnded() {
			s.sentEnd++
		}
		flags = s.requestAckIfDue()
	} else if s.buffer.HasEnded() || now.Sub(s.lastFlush) > time.Duration(s.batch.FramesPerDatagram)*wire.FrameDuration {
		flags |= wire.BatchRequestsAck // No further batch will fetch the acknowledgement.
	}
	if s.acknowledgedEnd >= s.sentEnd || now.Sub(s.lastFlush) > fanout.PlayoutDeadline {
		s.armTimer(clock.Never)
		return
	}
	s.transmit(now, flags)
	interval := s.selectRepeatInterval(now)
	if s.repeatCount++; s.repeatCount > maxRepeatCount {
		interval = time.Duration(s.batch.FramesPerDatagram+1) * wire.FrameDuration
	}
	s.armTimer(now.Add(interval))
}

// requestAckIfDue returns the flags of a new batch.
func (s *burstSender) requestAckIfDue() wire.BatchFlags {
	nextBatchEnd := s.sentEnd + uint32(s.batch.FramesPerDatagram)
	if s.acknowledgedEnd > 0 && !s.buffer.HasEnded() && nextBatchEnd-s.ackRequestedEnd <= maxFramesPerAck {
		return 0
	}
	s.ackRequestedEnd = s.sentEnd
	return wire.BatchRequestsAck
}

func (s *burstSender) selectRepeatInterval(now clock.Time) time.Duration {
	oldest, primary := s.buffer.FindPlayable(now, s.acknowledgedEnd), s.call.receiver.GetPrimarySession()
	if oldest == nil || primary == nil {
		return repeatInterval
	}
	// A fast link has time to spare, and its lateness is more often a busy server.
	ackTime := max(primary.RoundTripTime(), 3*repeatInterval)
	if now.Sub(oldest.Capture) > time.Duration(s.batch.FramesPerDatagram)*wire.FrameDuration+ackTime && !s.call.receiver.IsCongested() {
		return overdueRepeatInterval
	}
	return repeatInterval
}

func (s *burstSender) transmit(now clock.Time, flags wire.BatchFlags) {
	// A replica that is cut off from the fan-out servers would still acknowledge, so a delegated
	// group's frames always enter in two sites.
	pathCount := 1
	if s.call.receiver.Route().GetDelegated() && !s.call.handset.config.UseHomeServer {
		pathCount = 2
	}
	if s.call.receiver.IsCongested() {
		flags |= wire.BatchIsCongested
	}
	// The start of a burst, late frames, and frames with further hops ahead have no time to spare.
	hasSlack := s.acknowledgedEnd > 0 && s.selectRepeatInterval(now) == repeatInterval && !s.call.receiver.Route().GetDelegated()
	s.call.receiver.SelectTalkTargets(pathCount, flags&wire.BatchRequestsAck != 0, func(session *transport.Session, isFailover bool) {
		span, targetFlags := fanout.Span{First: s.acknowledgedEnd, End: s.sentEnd}, flags
		if isFailover {
			// The substitute also gets the last acknowledged batch, so that it can repair that one.
			span.First -= min(span.First, uint32(max(s.batch.FramesPerDatagram, initialFramesPerDatagram)))
			targetFlags |= wire.BatchRequestsAck
		}
		// Only this end of the session knows that the server's estimate of the capture time may be late.
		options := fanout.EncodeOptions{Flags: targetFlags, AddedAge: session.EstimateClockBias()}
		s.call.handset.codec.EncodeSpan(now, &s.buffer, span, options, func(message []byte) {
			session.SendWithOptions(wire.KindTalk, message, transport.SendOptions{IsDeferrable: hasSlack && !isFailover})
		})
	})
}
