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

// measureGapWithSaturatedServers returns the longest gap in milliseconds on links with 5% loss and no delay.
// The servers pause for pauseDuration in the middle of each burst.
func measureGapWithSaturatedServers(t *testing.T, pauseDuration time.Duration) float64 {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{LossPercent: 5}}, 10)
	for _, server := range f.Servers {
		server.Node.Forwarder.SetLoad(saturatedLoad{server.Node.Admission})
	}
	for index := range 60 {
		f.members[index%len(f.members)].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.RunFor(500 * time.Millisecond)
		for _, server := range f.Servers {
			if pauseDuration > 0 {
				server.Pause()
				f.AfterFunc(pauseDuration, server.Resume)
			}
		}
		f.RunFor(1500 * time.Millisecond)
	}
	return f.checkHistory().MaxGap.NoFault
}

func TestLossWithSaturatedServersCausesNoLongGap(t *testing.T) {
	assert.LessOrEqual(t, measureGapWithSaturatedServers(t, 0), 200.0)
}
