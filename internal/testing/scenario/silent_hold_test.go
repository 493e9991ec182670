package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/sim"
)

// runFailuresDuringSilence lets the holder send nothing for each of several durations, and injects the failure
// shortly before it continues. No listener may lose more than 1 s.
func runFailuresDuringSilence(t *testing.T, start func(*testing.T) (f *fixture, talker *sim.Handset, injectFailure func())) {
	const framesPerSecond = int(time.Second / wire.FrameDuration)
	for _, silence := range []time.Duration{300 * time.Millisecond, 370 * time.Millisecond, 1400 * time.Millisecond, 2900 * time.Millisecond, 4 * time.Second} {
		t.Run(silence.String(), func(t *testing.T) {
			f, talker, injectFailure := start(t)
			f.requireWithin(time.Second, talker.PressButton(f.group, sim.PressConfig{IsSilent: true}).IsGranted)
			sendFrames := func(frameCount int) {
				for range frameCount {
					talker.Call(func() { require.NoError(t, talker.Core.SendFrame(f.group.Name, make([]byte, 60))) })
					f.RunFor(wire.FrameDuration)
				}
			}
			sendFrames(framesPerSecond)
			f.RunFor(silence)
			injectFailure()
			sendFrames(4 * framesPerSecond)
			f.RunFor(time.Second)
			for _, listener := range f.members {
				if listener != talker {
					require.LessOrEqual(t, 5*framesPerSecond-listener.PlayedFrames, framesPerSecond, listener.Name())
				}
			}
		})
	}
}

func TestFanoutServerFailureDuringSilentHoldCostsAtMostOneSecond(t *testing.T) {
	runFailuresDuringSilence(t, func(t *testing.T) (*fixture, *sim.Handset, func()) {
		f := startHotGroup(t)
		return f, f.members[0], func() { f.CutAccess(f.findFanoutServer(), f.members[1:]) }
	})
}

func TestCutFromTalkersReplicaDuringSilentHoldCostsAtMostOneSecond(t *testing.T) {
	runFailuresDuringSilence(t, func(t *testing.T) (*fixture, *sim.Handset, func()) {
		f := startSmallGroup(t)
		replica := f.ListReplicas(f.group)[1]
		talker := f.findMemberInSite(replica.Site())
		listeners := slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member == talker })
		return f, talker, func() { f.CutAccess(replica, listeners) }
	})
}
