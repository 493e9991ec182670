package recordingclient

import (
	"cmp"
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// Before a measurement, a link is assumed to take assumedDatagramTime per datagram: 2 Mbit/s.
	assumedDatagramTime = 5 * time.Millisecond
	minWindowSize       = 3
	// One round may occupy the link for this long. The first limit applies during live audio, whose
	// frames wait in the same queue.
	liveQueueingLimit = 80 * time.Millisecond
	idleQueueingLimit = 300 * time.Millisecond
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

// getWindowSize returns how many datagrams one of transferCount transfers may have in the link's queue.
func (c *Client) getWindowSize(w window, transferCount int) int {
	limit := idleQueueingLimit
	if c.hasLiveAudio() {
		limit = liveQueueingLimit
	}
	size := min(int(limit/cmp.Or(w.datagramTime, assumedDatagramTime)), wire.MaxChunksPerRequest)
	return max(size/transferCount, minWindowSize)
}
