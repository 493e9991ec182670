package handset

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// A server's cost is per datagram, so a talker uses the slack of the deadline for larger batches.
const (
	steadyFramesPerDatagram = 4
	minFramesPerDatagram    = 2
	maxBatchingDelay        = (steadyFramesPerDatagram - 1) * wire.FrameDuration
	// A burst starts with single frames, which listeners play soonest. Its batches grow by one frame per
	// rampFrameCount frames, in which a player adds that much delay without a pause.
	rampFrameCount = 5
	// The short ramp skips the smallest batches, which cost the most on a busy server or a route with further hops.
	shortRampFirstSize  = 3
	shortRampFrameCount = 12
	// repairReserve covers the jitter of a frame and of its repair, and the time to notice the loss.
	repairReserve = 120 * time.Millisecond
	// busyRepairReserve replaces it where small batches would cost presses.
	busyRepairReserve = repairReserve - 2*wire.FrameDuration
	// delegatedRepairReserve replaces it in a large group, whose transit time assumes two hops between sites.
	delegatedRepairReserve = repairReserve - wire.FrameDuration
	// relayFramesPerDatagram leaves time for loss repair behind a relay's two further links. A
	// talker on a fast link has that time anyway.
	relayFramesPerDatagram = 2
	// A page's link repairs a loss later than a handset does. On a slow one, a full batch leaves no time for that.
	slowPageFramesPerDatagram = 3
)

// selectFramesPerDatagram returns the size of the next batch of a burst that has sentCount frames.
func (c *call) selectFramesPerDatagram(sentCount uint32) uint8 {
	frameCount, rampSize := c.selectSteadyFramesPerDatagram(), 1+sentCount/rampFrameCount
	switch {
	case c.handset.config.FramesPerDatagram != 0:
		return frameCount
	case slices.ContainsFunc(c.presses, func(p *press) bool { return p.phase == phaseHolding && p.needsLargerBatches }):
		// A little less time for repairs costs users less than refused presses.
		frameCount, rampSize = frameCount+1, shortRampFirstSize+sentCount/shortRampFrameCount
	case c.handset.link.IsStalled():
		return frameCount
	case c.uplink.NeedsLargeBatches() || c.handset.config.UseHomeServer:
		rampSize = shortRampFirstSize + sentCount/shortRampFrameCount
	}
	return uint8(min(uint32(frameCount), rampSize))
}

func (c *call) selectSteadyFramesPerDatagram() uint8 {
	roundTrip, _ := c.uplink.GetRoundTripRange()
	lacksRelays, reserve := c.uplink.LacksRelays(), repairReserve
	if lacksRelays {
		reserve = busyRepairReserve
	} else if c.subscription.Route().GetDelegated() {
		reserve = delegatedRepairReserve
	}
	usesRelays, userLinkDelay := c.subscription.Route().GetUsesRelays() && !lacksRelays, c.handset.getUserLinkDelay()
	switch configured := c.handset.config.FramesPerDatagram; {
	case configured == 0 && c.handset.link.IsStalled():
		return steadyFramesPerDatagram // Smaller batches would lengthen the link's queue.
	case usesRelays && userLinkDelay == 0 && roundTrip > wire.FrameDuration && configured != 1:
		return relayFramesPerDatagram
	case configured != 0:
		return uint8(configured)
	case c.handset.link.IsProneToStalls() && !c.uplink.NeedsLargeBatches():
		return minFramesPerDatagram // A stall also costs the frames that wait for their batch.
	case c.handset.hasSlowUserLink(), usesRelays && userLinkDelay > wire.FrameDuration:
		return slowPageFramesPerDatagram
	}
	transitTime, repairTime := c.uplink.EstimateWorstListener()
	slack := subscription.PlayoutDeadline - transitTime - repairTime - reserve
	return uint8(min(max(1+int(slack/wire.FrameDuration), minFramesPerDatagram), steadyFramesPerDatagram))
}
