package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
)

// The batches that waited for the paused process are no evidence of a queue on the path.
func TestPauseOfAListenerDoesNotDelayItsLaterNacks(t *testing.T) {
	const maxDelayWithoutPause = 220 * time.Millisecond
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, SiteCount: 1, HandsetLink: wideAreaLink}, 2)
		countNacks := func() (count uint64) {
			for _, server := range f.Servers {
				count += server.Node.Forwarder.Stats().NacksReceived
			}
			return count
		}
		listener := f.members[1]
		f.startTalking(f.members[0])
		f.RunFor(time.Second)
		listener.Pause()
		f.RunFor(730 * time.Millisecond)
		listener.Resume()
		f.RunFor(1700*time.Millisecond + time.Duration(seed)*5*time.Millisecond)
		listener.Downlink.Blocked = true
		blockedAt, nackCount := f.Now(), countNacks()
		f.requireWithin(time.Second, func() bool { return countNacks() > nackCount })
		require.LessOrEqual(t, f.Now()-blockedAt, maxDelayWithoutPause)
	})
}
