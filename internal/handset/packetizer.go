package handset

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/media/subscription"
)

// A server's cost is per datagram, so a talker uses the slack of the deadline for larger batches.
const (
	// initialFramesPerDatagram applies to the first initialFrameCount frames of a burst, while the
	// listeners' playout delay is still short.
	initialFramesPerDatagram = 3
	initialFrameCount        = 12
	steadyFramesPerDatagram  = 4
	minFramesPerDatagram     = 2
	// repairReserve covers the jitter of a frame and of its repair, and the time to notice the loss.
	repairReserve = 120 * time.Millisecond
	// relayFramesPerDatagram leaves time for loss repair behind a relay's two further links. A
	// talker on a fast link has that time anyway.
	relayFramesPerDatagram = 2
)

// selectFramesPerDatagram returns the size of the next batch of a burst that has sentCount frames.
func (c *call) selectFramesPerDatagram(sentCount uint32) uint8 {
	roundTrip, _ := c.uplink.GetRoundTripRange()
	switch configured := c.handset.config.FramesPerDatagram; {
	case configured == 0 && c.handset.link.IsStalled():
		return steadyFramesPerDatagram // Smaller batches would lengthen the link's queue.
	case c.subscription.Route().GetUsesRelays() && roundTrip > wire.FrameDuration && configured != 1:
		return relayFramesPerDatagram
	case configured != 0:
		return uint8(configured)
	case c.handset.link.IsProneToStalls() && c.uplink.GetIntensity() != repair.Minimal:
		return minFramesPerDatagram // A stall also costs the frames that wait for their batch.
	}
	transitTime, repairTime := c.uplink.EstimateWorstListener()
	slack := subscription.PlayoutDeadline - transitTime - repairTime - repairReserve
	frameCount := min(max(1+int(slack/wire.FrameDuration), minFramesPerDatagram), steadyFramesPerDatagram)
	if sentCount < initialFrameCount {
		frameCount = min(frameCount, initialFramesPerDatagram)
	}
	return uint8(frameCount)
}
