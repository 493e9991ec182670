package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The first frames after an outage of the listener's link play just before their deadline.
func TestFastAsymmetricLinksPlayNoLateFrame(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, time.Hour} {
		for _, slowDelay := range []time.Duration{40 * time.Millisecond, 70 * time.Millisecond, 90 * time.Millisecond} {
			t.Run(fmt.Sprint(slowDelay, " with a clock error of ", clockError), func(t *testing.T) {
				f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 5 * time.Millisecond}}, 3)
				talker, listener := f.members[0], f.members[1]
				talker.Uplink.Profile.Delay, listener.Downlink.Profile.Delay = slowDelay, slowDelay
				for _, member := range f.members[:2] {
					member.StepWallClock(clockError)
					f.InjectHandsetFault(workload.ActionKill, member).End()
				}
				f.RunFor(40 * time.Second)
				for round := range 5 {
					talker.PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
					f.RunFor(time.Second)
					f.InjectHandsetFault(sim.ActionBlockDownlink, listener).EndAfter(time.Duration(500+7*round) * time.Millisecond)
					f.RunFor(4 * time.Second)
				}
				require.Greater(t, listener.PlayedFrames, 600)
				maxDelay := f.checkHistory().FrameDelay.Max
				if clockError == 0 {
					require.LessOrEqual(t, maxDelay, 400.0)
					return
				}
				knownissue.ExpectFailure(t, "audio-2", func(t knownissue.T) { require.LessOrEqual(t, maxDelay, 400.0) })
			})
		}
	}
}
