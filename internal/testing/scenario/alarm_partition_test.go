package scenario

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var alarmServerCount = flag.Int("alarm-servers", 45, "number of servers in TestAlarmReachesConsoleOnSideWithoutHubs")

func TestAlarmReachesConsoleOnSideWithoutHubs(t *testing.T) {
	// Each function selects the side's servers, besides the console's, from those that are no hubs.
	for name, selectSide := range map[string]func(others []*sim.Server, watched *sim.Server) []*sim.Server{
		"one server in the same site": func(others []*sim.Server, watched *sim.Server) []*sim.Server {
			return slices.DeleteFunc(others, func(other *sim.Server) bool { return other.Site() != watched.Site() })[:1]
		},
		"one server in another site": func(others []*sim.Server, watched *sim.Server) []*sim.Server {
			return slices.DeleteFunc(others, func(other *sim.Server) bool { return other.Site() == watched.Site() })[:1]
		},
		"half of the servers": func(others []*sim.Server, _ *sim.Server) []*sim.Server { return others[:len(others)/2] },
	} {
		for _, includesRemoteHubs := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with hubs of another site ", includesRemoteHubs), func(t *testing.T) {
				f := startConfiguredCluster(t, sim.Config{
					ServerCount: *alarmServerCount, Acceleration: sim.Acceleration{StubsCryptography: true},
				})
				console, hubs := f.addConsole(0), f.listHubs()
				others := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return slices.Contains(hubs, server) })
				index := slices.IndexFunc(others, func(server *sim.Server) bool { return server.Node.Alarms.Stats().ConsoleCount > 0 })
				require.GreaterOrEqual(t, index, 0, "the console watches only hubs")
				watched := others[index]
				origins := selectSide(slices.Delete(others, index, index+1), watched)
				side := append(slices.Clone(origins), watched)
				if includesRemoteHubs {
					remoteSite := hubs[slices.IndexFunc(hubs, func(hub *sim.Server) bool { return hub.Site() != watched.Site() })].Site()
					side = append(side, slices.DeleteFunc(hubs, func(hub *sim.Server) bool { return hub.Site() != remoteSite })...)
				}
				f.InjectServerFault(workload.ActionIsolate, side...)

				// The alarms fall before, during and after the search for new hubs.
				var maxDelay time.Duration
				for index, pause := range []time.Duration{0, 300, 700, 1500, 3000, 6000, 12000, 12000, 20000} {
					f.RunFor(pause * time.Millisecond)
					origin, raisedAt := origins[index%len(origins)], f.Now()
					origin.Call(func() {
						origin.Node.Alarms.RaiseForRequest(wire.GroupID("north"), &wire.FloorEntry{Handset: fmt.Sprint("truck-", index)})
					})
					require.True(t, f.RunUntil(func() bool { return countOpenAlarms(console) == index+1 }, time.Second), "alarm %d", index)
					maxDelay = max(maxDelay, f.Now()-raisedAt)
				}
				t.Log("longest delay:", maxDelay)
			})
		}
	}
}

// Handsets reach both sides, but the console watches no server of the smaller one.
func TestSenderReportsAlarmPastPartitionBetweenServers(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * time.Minute} {
		for _, hasNearConsole := range []bool{false, true} {
			t.Run(fmt.Sprint("after ", age, ", with a console on the smaller side ", hasNearConsole), func(t *testing.T) {
				f := startCluster(t, 15)
				f.createGroup(false, f.AddHandsets(18, handset.RelayConfig{}))
				console, hubs := f.addConsole(0), f.listHubs()
				side := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
					return server.Node.Alarms.Stats().ConsoleCount > 0 || slices.Contains(hubs, server)
				})
				if hasNearConsole {
					f.addConsoleOf(side)
				}
				f.InjectServerFault(workload.ActionIsolate, side...)
				f.RunFor(age)
				cutOffCount := 0
				for _, sender := range f.members {
					hasAlarm := func(server *sim.Server) bool {
						return slices.ContainsFunc(server.Node.Alarms.ListAlarms(false), func(info alarm.Info) bool { return info.Handset == sender.Name() })
					}
					sender.RaiseAlarm("north")
					f.requireWithin(time.Second, func() bool { return slices.ContainsFunc(f.Servers, hasAlarm) })
					if slices.ContainsFunc(side, hasAlarm) {
						cutOffCount++
					}
					receivedAt := f.Now()
					f.requireOpenCount(time.Second, console, 1)
					t.Log("delay:", f.Now()-receivedAt)
					f.acknowledgeAlarm(console, slices.MaxFunc(listAlarms(console), alarm.CompareByAge))
					f.requireOwnState(3*time.Second, sender, alarm.StateAcknowledged)
					f.requireOpenCount(time.Second, console, 0)
				}
				require.Positive(t, cutOffCount)
			})
		}
	}
}

// addConsoleOf starts a console that reaches only servers.
func (f *fixture) addConsoleOf(servers []*sim.Server) {
	console := f.AddDispatcher("near-console", 1, 0)
	for _, server := range f.Servers {
		if !slices.Contains(servers, server) {
			f.CutAccess(server, []*sim.Handset{console.Handset})
		}
	}
	f.requireWithin(time.Minute, func() bool { return console.Status == alarmclient.WatchCurrent })
}
