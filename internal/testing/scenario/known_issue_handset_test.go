package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// An error of the wall clock below half the round trip looks like a symmetric link.
func TestWallClockErrorThatHidesAnAsymmetricDelayPlaysNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}}, 3)
	slow := f.members[1]
	slow.StepWallClock(-190 * time.Millisecond)
	outage := f.InjectHandsetFault(workload.ActionKill, slow)
	slow.Downlink.Profile.Delay = 400 * time.Millisecond
	outage.End()
	f.RunFor(40 * time.Second)
	f.members[0].PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.RunFor(6 * time.Second)
	maxDelay := f.checkHistory().FrameDelay.Max
	knownissue.ExpectFailure(t, "K90", func(t knownissue.T) { assert.LessOrEqual(t, maxDelay, 400.0) })
}

func TestUnannouncedAddressChangeInASilenceCostsAtMostOneSecond(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	f.RunFor(time.Minute)
	for _, listener := range f.members[1:] {
		listener.ChangeAddress()
	}
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 8 * time.Second})
	f.RunFor(10 * time.Second)
	maxLostCount := 0
	for _, listener := range f.members[1:] {
		maxLostCount = max(maxLostCount, press.FrameCount-listener.PlayedFrames)
	}
	knownissue.ExpectFailure(t, "K98", func(t knownissue.T) {
		assert.LessOrEqual(t, maxLostCount, int(time.Second/wire.FrameDuration))
	})
}

// With wrong wall clocks, these links look like symmetric ones, whose frames must play.
func TestAsymmetricLinksWithWrongWallClocksPlayNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 5 * time.Millisecond}}, 3)
	talker, listener := f.members[0], f.members[1]
	talker.Uplink.Profile.Delay, listener.Downlink.Profile.Delay = 220*time.Millisecond, 220*time.Millisecond
	for _, member := range f.members[:2] {
		member.StepWallClock(time.Hour)
		f.InjectHandsetFault(workload.ActionKill, member).End()
	}
	f.RunFor(40 * time.Second)
	talker.PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.RunFor(6 * time.Second)
	maxDelay := f.checkHistory().FrameDelay.Max
	knownissue.ExpectFailure(t, "audio-2", func(t knownissue.T) { assert.LessOrEqual(t, maxDelay, 400.0) })
}
