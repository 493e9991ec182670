package netem

import "time"

// maxPacketLimitWait is the length of a PacketLimit's queue.
const maxPacketLimitWait = 100 * time.Millisecond

// PacketLimit is a link whose two directions share one packet rate and one queue, like a cloud's packet
// allowance. The zero value has no limit. It is not safe for concurrent use.
type PacketLimit struct {
	PacketsPerSecond int
	// idleAt is when the queue will be empty.
	idleAt time.Duration
}

// Transmit returns how long a datagram waits for the link, and whether it fits in the queue.
func (l *PacketLimit) Transmit(now time.Duration) (wait time.Duration, isDelivered bool) {
	if l.PacketsPerSecond == 0 {
		return 0, true
	}
	if wait = max(l.idleAt-now, 0); wait >= maxPacketLimitWait {
		return 0, false
	}
	l.idleAt = now + wait + time.Second/time.Duration(l.PacketsPerSecond)
	return wait, true
}
