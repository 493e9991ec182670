package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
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
