package recordingclient

import (
	"cmp"
	"time"
)

const (
	// Before a measurement, a link is assumed to take assumedDatagramTime per datagram: 2 Mbit/s.
	assumedDatagramTime = 5 * time.Millisecond
	minWindowSize       = 3
	// One round may occupy the link for this long. The first limit applies during live audio, whose
	// frames wait in the same queue.
	liveQueueingLimit = 80 * time.Millisecond
	idleQueueingLimit = 300 * time.Millisecond
	// A link can slow down at any time, so all transfers together also stay within these numbers of datagrams.
	// Smaller ones delay the catch-up beyond 2 s. See journal/recording-location.md.
	maxLiveWindowSize = 8
	maxIdleWindowSize = 24
)

// window sizes the rounds of a transfer by the link's rate. The zero value has not measured it.
type window struct {
	// datagramTime is how long the link took per datagram.
	datagramTime time.Duration
}

// addSample records that datagramCount datagrams took duration, the round trip excluded. A later
// sample, which may include a stall, changes the rate by a factor of two at most.
func (w *window) addSample(datagramCount int, duration time.Duration) {
	if datagramCount < minWindowSize-1 {
		return
	}
	datagramTime := max(duration/time.Duration(datagramCount), assumedDatagramTime/4)
	if w.datagramTime != 0 {
		datagramTime = min(max(datagramTime, w.datagramTime/2), 2*w.datagramTime)
	}
	w.datagramTime = datagramTime
}

// getWindowSize returns how many datagrams a transfer may add to the link's queue, in which the handset's
// other transfers have otherCount.
func (c *Client) getWindowSize(w window, otherCount int) int {
	if c.config.IsLinkBlocked != nil && c.config.IsLinkBlocked() {
		return 1 // Its answer shows when the link works again, and a window would then be ahead of the live audio.
	}
	limit, maxSize := idleQueueingLimit, maxIdleWindowSize
	if c.hasLiveAudio() || c.config.MayHaveQueue != nil && c.config.MayHaveQueue() {
		limit, maxSize = liveQueueingLimit, maxLiveWindowSize
	}
	size := min(max(int(limit/cmp.Or(w.datagramTime, assumedDatagramTime)), minWindowSize), maxSize)
	return max(size-otherCount, minWindowSize)
}
