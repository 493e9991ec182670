package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// startSettledGroup returns a small group whose ring has not changed for 15 s, on links without jitter.
func startSettledGroup(t *testing.T) *fixture {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 6, HandsetLink: netem.Profile{Delay: 35 * time.Millisecond}}, 2)
	f.RunFor(15 * time.Second)
	return f
}

// measureFirstFrameDelay sends a burst, and returns the delay with which its first frame has played.
func (f *fixture) measureFirstFrameDelay() (delay time.Duration) {
	f.members[1].OnFrame = func(frame handset.Frame) {
		if frame.Sequence == 0 {
			delay = frame.Delay
		}
	}
	f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(2 * time.Second)
	require.Positive(f.t, delay)
	return delay
}

// A first frame that has played cannot divide the pause before a late second one, which P4 limits.
func TestFirstFrameWaitsForItsSuccessorOnlyDuringAPlannedChange(t *testing.T) {
	f := startSettledGroup(t)
	settledDelay := f.measureFirstFrameDelay()
	f.InjectServerFault(sim.ActionRestart, f.Servers[len(f.Servers)-1]).EndAfter(time.Second)
	f.RunFor(time.Second)
	heldDelay := f.measureFirstFrameDelay()
	require.Greater(t, heldDelay, settledDelay+10*time.Millisecond)
	f.RunFor(30 * time.Second)
	require.Greater(t, heldDelay, f.measureFirstFrameDelay()+10*time.Millisecond)
}
