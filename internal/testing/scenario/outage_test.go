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

// verifyBurstAfterReboot cuts the power of one site for good, and after rebootDelay that of another for a minute.
func verifyBurstAfterReboot(t *testing.T, config sim.Config, rebootDelay time.Duration) error {
	config.ServerCount = 9
	f := startConfiguredCluster(t, config)
	f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
	f.InjectServerFault(sim.ActionPowerLoss, listSiteServers(f, f.Servers[0])...)
	f.RunFor(rebootDelay)
	f.InjectServerFault(sim.ActionPowerLoss, listSiteServers(f, f.Servers[1])...).EndAfter(time.Minute)
	f.RunFor(time.Minute + 3*time.Second)
	return f.VerifyBurst(f.group)
}

func TestCallsResumeAfterARebootDuringTheOutageOfAnotherSite(t *testing.T) {
	t.Run("after the hold-down period", func(t *testing.T) {
		require.NoError(t, verifyBurstAfterReboot(t, sim.Config{HoldDown: 10 * time.Second}, 20*time.Second))
	})
	t.Run("at once with durable markers", func(t *testing.T) {
		require.NoError(t, verifyBurstAfterReboot(t, sim.Config{DurableMarkerCount: 9}, 0))
	})
}
