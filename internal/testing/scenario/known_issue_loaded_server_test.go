package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestLossAfterPauseOfSaturatedServersCausesNoLongGap(t *testing.T) {
	f := startGroupOnSaturatedServers(t, sim.Config{HandsetLink: netem.Profile{LossPercent: 5}})
	for index := range 60 {
		f.members[index%len(f.members)].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.RunFor(500 * time.Millisecond)
		for _, server := range f.Servers {
			server.Pause()
			f.AfterFunc(120*time.Millisecond, server.Resume)
		}
		f.RunFor(1500 * time.Millisecond)
	}
	maxGap := f.checkHistory().MaxGap.NoFault
	knownissue.ExpectFailure(t, "K93", func(t knownissue.T) { assert.LessOrEqual(t, maxGap, 200.0) })
}

func TestHandshakeThroughQueueOfOneServerPlaysNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{}, 3)
	talker, listener, slow := f.members[0], f.members[1], f.Servers[0]
	slow.Uplink.Profile.Delay = 220 * time.Millisecond
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	f.RunFor(5 * time.Second)
	talker.PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
	f.RunFor(time.Second)
	slow.Uplink.Profile.Delay = 300 * time.Millisecond
	for _, server := range f.Servers[1:] {
		f.InjectServerFault(workload.ActionKill, server)
	}
	f.RunFor(5 * time.Second)
	maxDelay := f.checkHistory().FrameDelay.Max
	knownissue.ExpectFailure(t, "handshake-1", func(t knownissue.T) { assert.LessOrEqual(t, maxDelay, 400.0) })
}
