package netem

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPacketLimitQueuesFor100MillisecondsAndDropsTheRest(t *testing.T) {
	limit := PacketLimit{PacketsPerSecond: 1000}
	deliveredCount, longestWait := 0, time.Duration(0)
	for now := time.Duration(0); now < time.Second; now += time.Millisecond / 4 {
		if wait, isDelivered := limit.Transmit(now); isDelivered {
			deliveredCount, longestWait = deliveredCount+1, max(longestWait, wait)
		}
	}
	assert.Equal(t, 1100, deliveredCount)
	assert.InDelta(t, 100*time.Millisecond, longestWait, float64(time.Millisecond))
}

func TestHeldAccessDeliversAtTheEndOfTheHold(t *testing.T) {
	access, link := NewAccess(AccessProfile{}, 1), NewLink(Profile{Delay: time.Millisecond}, 1)
	access.HoldUntil(3 * time.Second)
	for now := time.Second; now <= 4*time.Second; now += time.Second {
		expected := Delivery{Count: 1}.AddDelay(max(3*time.Second-now, 0) + time.Millisecond)
		sent, _ := access.Send(link, now, netip.AddrPort{}, 100)
		assert.Equal(t, expected, sent)
		assert.Equal(t, expected, access.Receive(link, now, netip.AddrPort{}, 0, 100))
	}
}
