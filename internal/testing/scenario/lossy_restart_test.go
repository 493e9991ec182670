package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

func TestRollingRestartWithLossOnEveryLinkCausesNoLongGap(t *testing.T) {
	f := startCluster(t, 6)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	for _, server := range f.Servers {
		server.SetLink(netem.Profile{LossPercent: 2.5})
	}
	for _, member := range f.members {
		member.SetLink(netem.Profile{Delay: wideAreaLink.Delay, Jitter: wideAreaLink.Jitter, LossPercent: 2.5})
	}
	for index := range 12 {
		press := f.members[index%len(f.members)].PressButton(f.group, sim.PressConfig{Duration: 10 * time.Second})
		f.RunFor(time.Second)
		f.InjectServerFault(sim.ActionRestart, f.Servers[index%len(f.Servers)]).EndAfter(time.Second)
		f.requireWithin(time.Minute, func() bool { return press.IsEnded() && f.AreServersReady() })
	}
	assert.Zero(t, f.checkHistory().Violations["P4"])
}
