package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func listSiteServers(f *fixture, members ...*sim.Server) []*sim.Server {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
		return !slices.ContainsFunc(members, func(member *sim.Server) bool { return member.Site() == server.Site() })
	})
}

func TestHandsetsStayConnectedWhileRebootedServersWait(t *testing.T) {
	for _, returningSiteCount := range []int{1, 2} {
		t.Run(fmt.Sprint(returningSiteCount, " sites return"), func(t *testing.T) {
			f := startCluster(t, 9)
			f.createGroup(false, f.AddHandsets(12, handset.RelayConfig{}))
			events := make([][]handset.EventType, len(f.members))
			for index, member := range f.members {
				member.OnEvent = func(event handset.Event) {
					if event.Type == handset.EventConnected || event.Type == handset.EventDisconnected {
						events[index] = append(events[index], event.Type)
					}
				}
			}
			f.InjectServerFault(sim.ActionPowerLoss, listSiteServers(f, f.Servers[returningSiteCount:3]...)...)
			returning := listSiteServers(f, f.Servers[:returningSiteCount]...)
			f.InjectServerFault(sim.ActionPowerLoss, returning...).EndAfter(30 * time.Second)
			f.RunFor(3 * time.Minute)
			for _, reported := range events {
				assert.Equal(t, []handset.EventType{handset.EventDisconnected, handset.EventConnected}, reported)
			}
		})
	}
}

func TestCallsResumeAfterARebootDuringTheOutageOfAnotherSite(t *testing.T) {
	for name, test := range map[string]struct {
		durableMarkerCount int
		rebootDelay        time.Duration
	}{"after 10 s": {0, 10 * time.Second}, "at once with durable markers": {9, 0}} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredCluster(t, sim.Config{ServerCount: 9, DurableMarkerCount: test.durableMarkerCount})
			f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
			f.InjectServerFault(sim.ActionPowerLoss, listSiteServers(f, f.Servers[0])...)
			f.RunFor(test.rebootDelay)
			f.InjectServerFault(sim.ActionPowerLoss, listSiteServers(f, f.Servers[1])...).EndAfter(time.Minute)
			f.RunFor(time.Minute + 3*time.Second)
			require.NoError(t, f.VerifyBurst(f.group))
		})
	}
}
