package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// With the round trip of the latest Subscribe, the NACKs on the faster link would seem to have crossed their frame.
func TestLostFrameOnALinkThatBecameFasterIsRepairedPromptly(t *testing.T) {
	longestGaps := measureSeeds(t, 12, func(t *testing.T, seed uint64) float64 {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 1, FramesPerDatagram: 1, HandsetLink: netem.Profile{Delay: 110 * time.Millisecond}}, 2)
		f.RunFor(time.Duration(seed) * time.Second) // A refresh after the change would correct the round trip.
		for _, member := range f.members {
			member.SetLink(lowDelayLink)
		}
		f.startTalking(f.members[0])
		f.RunFor(3 * time.Second)
		f.members[1].Downlink.Blocked = true
		f.RunFor(wire.FrameDuration)
		f.members[1].Downlink.Blocked = false
		f.RunFor(time.Second)
		return f.checkHistory().MaxGap.NoFault
	})
	assert.LessOrEqual(t, slices.Max(longestGaps), 100.0)
}
