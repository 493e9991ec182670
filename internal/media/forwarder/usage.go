package forwarder

import (
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/floor/admission"
)

// progress is how far a burst has come on this server.
type progress struct {
	lastArrival clock.Time
	// nextSequence is the first frame that the handsets have not been sent.
	nextSequence uint32
	framesSent   uint64
}

// SampleUsage implements admission.Topology. The order of the streams is arbitrary.
func (s *Service) SampleUsage() (usage admission.Usage) {
	usage.Streams = s.sampledStreams[:0]
	for _, t := range s.streams {
		if t.buffer.LastArrival() > t.burst.sampled.lastArrival {
			usage.Streams = append(usage.Streams, t.sampleStream())
		}
		if len(t.layout.fanoutServers) == 0 || len(t.subscribers) == 0 {
			continue
		}
		usage.IsFanoutServer = usage.IsFanoutServer || slices.ContainsFunc(t.layout.fanoutServers, s.isSelf)
		if t.definition.isIncident && (t.buffer.HasEnded() || !t.isActive()) {
			usage.IncidentRate = max(usage.IncidentRate, t.estimateFanoutRate(t.countDirectListeners()))
		}
	}
	s.sampledStreams = usage.Streams
	return usage
}

// sampleStream counts the listeners per frame, which neither a stall nor a loss of frames changes.
func (t *stream) sampleStream() admission.Stream {
	previous, current := t.burst.sampled, progress{t.buffer.LastArrival(), t.buffer.NextSequence(), t.framesSent}
	t.burst.sampled = current
	sampled := admission.Stream{Group: t.group, ListenerCount: len(t.subscribers), HasEnded: t.buffer.HasEnded()}
	if previous.lastArrival != 0 && current.nextSequence > previous.nextSequence {
		frameCount := uint64(current.nextSequence - previous.nextSequence)
		sampled.ListenerCount, sampled.IsMeasured = int((current.framesSent-previous.framesSent)/frameCount), true
	}
	return sampled
}
