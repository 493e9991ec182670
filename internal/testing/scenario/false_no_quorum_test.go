package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestCrashAfterPauseOfAnotherSiteCausesNoRefusal(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerCount: 30, RangeCount: 256}, 1, 30)
	controller := f.FindController(f.groups[0])
	otherSites := slices.DeleteFunc(f.listServersBySite(), func(server *sim.Server) bool { return server.Site() == controller.Site() })
	f.InjectServerFault(workload.ActionPause, otherSites[:10]...).EndAfter(1700 * time.Millisecond)
	f.RunFor(2 * time.Second)
	f.InjectServerFault(workload.ActionKill, controller)
	for _, member := range f.Handsets[len(f.members):] {
		member.OnEvent = f.countRefusal
		member.PressButton(f.groups[0], sim.PressConfig{IsSilent: true})
	}
	f.RunFor(3 * time.Second)
	assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum])
}

func TestSlowLinkOfOneServerCausesNoRefusal(t *testing.T) {
	for name, link := range map[string]netem.Profile{
		"delay and loss":  {Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 40, LossBurst: 4},
		"constant delay":  {Delay: 300 * time.Millisecond},
		"jitter":          {Jitter: time.Second},
		"jitter and loss": {Jitter: 500 * time.Millisecond, LossPercent: 10, LossBurst: 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRefusalFixture(t, sim.Config{RangeCount: 16}, 20, 2)
			f.FindController(f.groups[0]).SetLink(link)
			f.runPresses(time.Minute)
			assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum])
		})
	}
}

func TestPressWhoseFirstGrantIsLateIsNotRefused(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	talker.Downlink.Profile.Delay = 1600 * time.Millisecond
	press := talker.PressButton(f.group, sim.PressConfig{IsSilent: true})
	f.RunFor(1600 * time.Millisecond)
	talker.Downlink.Profile.Delay = 300 * time.Millisecond
	f.RunFor(time.Second)
	assert.True(t, press.IsGranted(), "the press was refused with reason %q", press.Reason)
}
