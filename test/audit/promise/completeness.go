package promise

import (
	"slices"
	"time"
)

const (
	maxLossPerFailure = time.Second
	maxPlannedGap     = 200 * time.Millisecond
)

// loss is the audio that one listener of one group lost during one fault.
type loss struct{ firstCapture, duration time.Duration }

// checkCompleteness checks that a listener played the frames that were captured while it was
// connected. Only a failure may cost a frame, and only the loss of a majority more than 1 s.
func (c *checker) checkCompleteness(listener participant, connections []interval) {
	losses := map[Fault]*loss{}
	for _, hold := range c.holds[listener.group] {
		// Servers must not forward what a talker sends after its expulsion.
		talkerExpelledAt := never
		if talker := c.findMembership(hold.participant, hold.grantedAt); talker != nil {
			talkerExpelledAt = talker.expulsion.start
		}
		for _, connection := range connections {
			if hold.handset != listener.handset && connection.overlaps(hold.getHold()) {
				c.measureBurst(listener, hold.token,
					interval{connection.start, min(connection.end, talkerExpelledAt) - maxFrameDelay}, losses)
			}
		}
	}
	for fault, lost := range losses {
		impact := c.report.getImpact(fault)
		impact.MaxListenerLoss = max(impact.MaxListenerLoss, lost.duration)
		if fault.Severity < Failure || fault.Severity == Failure && lost.duration > maxLossPerFailure {
			c.addViolation(RuleAudioLoss, listener, lost.firstCapture, "lost %v of audio", lost.duration)
		}
	}
}

// measureBurst adds to losses the frames of token that were captured during expected and not played
// in time, and checks the gaps between the others.
func (c *checker) measureBurst(listener participant, token uint64, expected interval, losses map[Fault]*loss) {
	key := burstKey{listener.group, token}
	captureTimes := c.bursts[key].Times
	delays := c.computeDelays(playoutKey{listener.handset, key}, captureTimes)
	for sequence, capturedAt := range captureTimes {
		if !expected.contains(capturedAt) {
			continue
		}
		fault := c.findFault(listener.group, interval{capturedAt, capturedAt})
		impact := c.report.getImpact(fault)
		impact.ExpectedFrames++
		if delays[sequence] > maxFrameDelay {
			if losses[fault] == nil {
				losses[fault] = &loss{firstCapture: capturedAt}
			}
			losses[fault].duration += frameDuration
			impact.LostFrames++
			continue
		}
		impact.MaxDelay = max(impact.MaxDelay, delays[sequence])
		if sequence == 0 || delays[sequence-1] > maxFrameDelay {
			continue
		}
		// The growth of the delay is the silence that the system, and not the talker, inserted.
		gap := delays[sequence] - delays[sequence-1]
		impact.MaxGap = max(impact.MaxGap, gap)
		if gap > maxPlannedGap && fault.Severity < Failure {
			c.addViolation(RuleAudioGap, listener, capturedAt,
				"a gap of %v precedes frame %d of token %d", gap, sequence, token)
		}
	}
}

// computeDelays returns the time from capture to playout of each frame, or never.
func (c *checker) computeDelays(key playoutKey, captureTimes []time.Duration) []time.Duration {
	delays := slices.Repeat([]time.Duration{never}, len(captureTimes))
	for _, playout := range c.playouts[key] {
		for index, sequence := range playout.Sequences {
			if int(sequence) < len(delays) {
				delays[sequence] = playout.Times[index] - captureTimes[sequence]
			}
		}
	}
	return delays
}
