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
