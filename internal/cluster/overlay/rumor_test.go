package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestRumorsReachEveryServerOnceAndCostNoDatagram(t *testing.T) {
	const rumorCount = 40
	ring := startRing(t, newTestNetwork(), 60, 16)
	ring.network.RunFor(time.Minute)
	countDatagrams := func() (sentCount int64) {
		ring.network.ResetCounters()
		ring.network.RunFor(20 * time.Second)
		for _, server := range ring.servers {
			sentCount += server.host.Counters().PacketsSent
		}
		return sentCount
	}
	idleCount, observedCount := countDatagrams(), 0
	for _, server := range ring.servers {
		server.OnFailureRumor(func(wire.ID) { observedCount++ })
	}
	for _, subject := range ring.servers[:rumorCount] {
		ring.servers[0].SpreadFailureRumor(subject.SelfID())
	}
	assert.InEpsilon(t, idleCount, countDatagrams(), 0.02)
	assert.Equal(t, rumorCount*len(ring.servers), observedCount)
}
