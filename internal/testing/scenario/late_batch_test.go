package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
)

// One late batch suggests a queue on a link that has lost nothing so far, but a run of losses can follow it.
func TestRunOfLossesAfterALateBatchCostsAtMostTenFrames(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond})
		listener := f.members[1]
		f.startTalking(f.members[0])
		f.RunFor(2 * time.Second)
		listener.Downlink.Profile.Delay += 70 * time.Millisecond
		f.RunFor(80 * time.Millisecond)
		listener.SetLink(wideAreaLink)
		f.dropDatagrams(listener, 10)
		f.RunFor(2 * time.Second)
		require.LessOrEqual(t, int(f.checkHistory().LostFrames), 10)
	})
}
