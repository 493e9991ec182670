package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// A few listeners of the second server had the first as their standby.
func TestFanoutServerFailureAfterItsStandbyHasBeenDownCostsAtMostOneSecond(t *testing.T) {
	for _, index := range []int{2, 3} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{ServerCount: 24, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 1400)
			servers := slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool {
				return slices.Contains(f.ListReplicas(f.group), server)
			})
			standby := servers[index]
			f.InjectServerFault(workload.ActionKill, standby)
			f.RunFor(8 * time.Second)
			press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
			f.RunFor(time.Second)
			servers = slices.DeleteFunc(servers, func(server *sim.Server) bool { return server.Site() == standby.Site() })
			f.InjectServerFault(workload.ActionKill, servers[0])
			f.RunFor(4 * time.Second)
			require.Positive(t, press.FrameCount)
			for _, listener := range f.members[1:] {
				require.LessOrEqual(t, time.Duration(press.FrameCount-listener.PlayedFrames)*wire.FrameDuration, time.Second, listener.Name())
			}
		})
	}
}

// With fewer than three sites the group has two fan-out servers, and the other servers reach both.
func TestListenerWithAnUnreachableParentSurvivesTheFailureOfTheOther(t *testing.T) {
	for _, siteCount := range []int{1, 2} {
		for unreachableIndex := range 2 {
			t.Run(fmt.Sprintf("sites=%d/unreachable=%d", siteCount, unreachableIndex), func(t *testing.T) {
				f := startGroupOnLinks(t, sim.Config{ServerCount: 2 + siteCount, SiteCount: siteCount, HandsetLink: wideAreaLink}, 125)
				servers := f.ListFanoutServers(f.group)
				require.Len(t, servers, 2)
				f.blockListeners(servers[unreachableIndex])
				f.RunFor(20 * time.Second)
				f.requireBurstSurvives(f.members[0], time.Second, time.Second, func() {
					f.InjectServerFault(workload.ActionKill, servers[1-unreachableIndex])
				})
			})
		}
	}
}

func TestListenerWithAnUnreachableParentSubscribesToAReturnedServer(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink}, 125)
	f.blockListeners(f.Servers[0])
	f.InjectServerFault(workload.ActionPause, f.Servers[1]).EndAfter(20 * time.Second)
	f.RunFor(26 * time.Second)
	f.requireBurstSurvives(f.members[0], time.Second, time.Second, func() { f.InjectServerFault(workload.ActionKill, f.Servers[2]) })
}

// blockListeners drops the datagrams between server and members 1 to 30.
func (f *fixture) blockListeners(server *sim.Server) {
	for _, listener := range f.members[1:31] {
		f.Block(listener.Host, server.Host)
		f.Block(server.Host, listener.Host)
	}
}
