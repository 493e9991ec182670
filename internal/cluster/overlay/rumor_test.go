package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestRumorsReachEveryServerOnceAndCostNoMoreThanAnAlert(t *testing.T) {
	const rumorCount = 40
	ring := startRing(t, newTestNetwork(), 60, 16)
	ring.network.RunFor(time.Minute)
	countDatagrams := func() (sentCount int64) {
		ring.network.ResetCounters()
		for range 20 {
			ring.servers[0].raiseAlert(alertDuration)
			ring.network.RunFor(time.Second)
		}
		for _, server := range ring.servers {
			sentCount += server.host.Counters().PacketsSent
		}
		return sentCount
	}
	observedCount := 0
	for _, server := range ring.servers {
		server.OnFailureRumor(func(wire.ID) { observedCount++ })
	}
	spreadRumors := func() {
		for _, subject := range ring.servers[:rumorCount] {
			ring.servers[0].SpreadFailureRumor(subject.SelfID())
		}
	}
	spreadRumors()
	ring.network.RunFor(20 * time.Second)
	assert.Equal(t, rumorCount*len(ring.servers), observedCount)

	countDatagrams()
	alertCount := countDatagrams()
	spreadRumors()
	assert.InEpsilon(t, alertCount, countDatagrams(), 0.02)
	assert.Equal(t, 2*rumorCount*len(ring.servers), observedCount)
}
