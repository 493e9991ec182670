package simnet

import (
	"time"

	"ringtalk/internal/base/machine"
)

// Tunnel is an interface through which several hosts of one site send, like the servers of one machine. It queues
// briefly, drops only outgoing packets, and counts them. A test may change its fields.
type Tunnel struct {
	PacketsPerSecond int
	MaxWait          time.Duration

	// idleAt is when the queue will be empty.
	idleAt   time.Duration
	counters tunnelCounters
}

type tunnelCounters struct{ sentCount, receivedCount, droppedCount int }

// transmit returns how long a datagram waits, and whether it fits in the queue. A nil Tunnel has no limit.
func (t *Tunnel) transmit(now time.Duration) (wait time.Duration, isDelivered bool) {
	if t == nil {
		return 0, true
	}
	if wait = max(t.idleAt-now, 0); wait > t.MaxWait {
		t.counters.droppedCount++
		return 0, false
	}
	t.counters.sentCount++
	t.idleAt = now + wait + time.Second/time.Duration(t.PacketsPerSecond)
	return wait, true
}

// sampleTunnel adds the tunnel's traffic since the previous call to load.
func (h *Host) sampleTunnel(load *machine.Load) {
	if h.Tunnel == nil {
		return
	}
	start, end, elapsedSeconds := h.sampledTunnel, h.Tunnel.counters, max(h.shard.now-h.tunnelSampledAt, 1).Seconds()
	h.sampledTunnel, h.tunnelSampledAt = end, h.shard.now
	load.LinkPacketRate = float64(end.sentCount+end.receivedCount-start.sentCount-start.receivedCount) / elapsedSeconds
	load.LinkSendRate = float64(end.sentCount-start.sentCount) / elapsedSeconds
	load.LinkDropRate = float64(end.droppedCount-start.droppedCount) / elapsedSeconds
}
