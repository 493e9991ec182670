package handset

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/fanout"
)

// A server's cost is per datagram, so a talker uses the slack of the deadline for larger batches.
const (
	// initialFramesPerDatagram applies to the first initialFrameCount frames of a burst, while the
	// listeners' playout delay is still short.
	initialFramesPerDatagram = 3
	initialFrameCount        = 12
	steadyFramesPerDatagram  = 4
	// maxSteadyRoundTrip is the longest round trip at which steadyFramesPerDatagram leaves time for
	// two repair rounds.
	maxSteadyRoundTrip = 100 * time.Millisecond
	// congestedFramesPerDatagram lowers the load of a server that has fallen behind.
	congestedFramesPerDatagram = MaxFramesPerDatagram
	// relayFramesPerDatagram leaves time for loss repair behind a relay's two further links. A
	// talker on a fast link has that time anyway.
	relayFramesPerDatagram = 2
)

// selectFramesPerDatagram returns the size of the next batch of a burst that has sentCount frames.
func selectFramesPerDatagram(configured int, path *fanout.Receiver, sentCount uint32) uint8 {
	roundTrip, _ := path.GetRoundTripRange()
	switch {
	case path.Route().GetUsesRelays() && roundTrip > wire.FrameDuration && configured != 1:
		return relayFramesPerDatagram
	case configured != 0:
		return uint8(configured)
	case sentCount < initialFrameCount:
		return initialFramesPerDatagram
	case path.IsCongested():
		return congestedFramesPerDatagram
	case roundTrip <= maxSteadyRoundTrip:
		return steadyFramesPerDatagram
	}
	return initialFramesPerDatagram
}
