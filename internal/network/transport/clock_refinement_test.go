package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentReceiverTightensClockBoundsAfterDelayedHandshake(t *testing.T) {
	f := newFixture(t, 1)
	f.handset.host.Uplink.Profile.Delay = 600 * time.Millisecond
	f.connectHandset()
	f.exchangeTexts(50)
	f.handset.host.Uplink.Profile.Delay = 0
	for range 20 {
		f.server.session.Send(kindText, nil)
		f.RunFor(20 * time.Millisecond)
	}
	require.Less(t, f.requireClockBounds(), 10*time.Millisecond)
}
