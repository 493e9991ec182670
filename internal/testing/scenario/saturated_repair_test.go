package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// saturatedLoad makes a server report that it is near its capacity, as one on a busy host does with few calls.
type saturatedLoad struct{ forwarder.Load }

func (saturatedLoad) IsSaturated() bool { return true }

func startGroupOnSaturatedServers(t *testing.T, config sim.Config) *fixture {
	f := startGroupOnLinks(t, config, 10)
	for _, server := range f.Servers {
		server.Node.Forwarder.SetLoad(saturatedLoad{server.Node.Admission})
	}
	return f
}

// No later batch proves the loss of a burst's last ones.
func TestLossOfLastBatchesFromSaturatedServerCausesNoLongGap(t *testing.T) {
	f := startGroupOnSaturatedServers(t, sim.Config{})
	downlink := f.members[1].Downlink
	for offset := 800 * time.Millisecond; offset <= time.Second; offset += 20 * time.Millisecond {
		f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.RunFor(offset)
		downlink.Profile.LossPercent = 100
		f.RunFor(100 * time.Millisecond)
		downlink.Profile.LossPercent = 0
		f.RunFor(2 * time.Second)
	}
	maxGap := f.checkHistory().MaxGap.NoFault
	assert.Positive(t, maxGap)
	assert.LessOrEqual(t, maxGap, 200.0)
}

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
	assert.LessOrEqual(t, f.checkHistory().MaxGap.NoFault, 200.0)
}
