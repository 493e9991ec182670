package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestConsoleSeesTheAlarmOfTheOnlySurvivingHub(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			console, survivor := f.addConsole(0), f.Servers[index]
			f.InjectServerFault(workload.ActionKill, slices.Delete(slices.Clone(f.Servers), index, index+1)...)
			raiseAtServer(survivor)
			f.requireOpenCount(time.Second, console, 1)
		})
	}
}

func TestConsoleSeesTheAlarmOfAHubThatIsCutOffFromItsPeers(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			console, isolated := f.addConsole(0), f.Servers[index]
			for _, peer := range slices.Delete(slices.Clone(f.Servers), index, index+1) {
				f.Block(isolated.Host, peer.Host)
			}
			f.RunFor(20 * time.Second)
			raiseAtServer(isolated)
			f.requireOpenCount(time.Second, console, 1)
		})
	}
}

// A server that is cut off sends its changing sample of unreachable peers unasked, which renews no watch.
func TestConsoleKeepsWatchingAServerThatSendsUnsolicitedStatuses(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			console, isolated := f.addConsole(0), f.Servers[index]
			for _, peer := range slices.Delete(slices.Clone(f.Servers), index, index+1) {
				f.Block(isolated.Host, peer.Host)
			}
			f.RunFor(5 * time.Second)
			for alarmCount := 1; alarmCount <= 50; alarmCount++ {
				isolated.Call(func() {
					isolated.Node.Alarms.RaiseForRequest(wire.GroupID("north"), &wire.FloorEntry{Handset: "crew-" + strconv.Itoa(alarmCount)})
				})
				f.requireOpenCount(time.Second, console, alarmCount)
				f.RunFor(700 * time.Millisecond)
			}
		})
	}
}

func TestConsoleWatchesAServerThatIsNoHubOnceItsPeersHaveLostIt(t *testing.T) {
	for index := range 15 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 15)
			console := f.addConsole(0)
			f.InjectServerFault(workload.ActionIsolate, f.Servers[index])
			raiseAtServer(f.Servers[index])
			f.requireOpenCount(2*time.Second, console, 1)
			f.RunFor(20 * time.Second)
			f.Servers[index].Call(func() {
				f.Servers[index].Node.Alarms.RaiseForRequest(wire.GroupID("north"), &wire.FloorEntry{Handset: "later"})
			})
			f.requireOpenCount(time.Second, console, 2)
		})
	}
}

func TestSenderThatClosesAfterStoredStillReportsPastACutOffServer(t *testing.T) {
	f := startRingWithHubs(t)
	console := f.addConsole(0)
	isolated, _ := f.selectOriginAndHubs()
	var cuts []*sim.Fault
	for _, server := range f.Servers {
		if server != isolated {
			cuts = append(cuts, f.CutAccess(server, f.members))
		}
	}
	f.CutAccess(isolated, []*sim.Handset{console.Handset})
	for _, peer := range f.Servers {
		if peer != isolated {
			f.Block(isolated.Host, peer.Host)
		}
	}
	storedCount := 0
	for _, sender := range f.members {
		sender.RaiseAlarm("north")
	}
	isStored := func(sender *sim.Handset) bool { return getOwnAlarm(sender).State == alarm.StateStored }
	require.True(t, f.RunUntil(func() bool { return slices.ContainsFunc(f.members, isStored) }, 5*time.Second))
	for _, sender := range f.members {
		if isStored(sender) {
			storedCount++
			sender.Call(func() { sender.Core.Close(func() {}) })
		} else {
			f.InjectHandsetFault(workload.ActionKill, sender)
		}
	}
	f.RunFor(200 * time.Millisecond)
	for _, cut := range cuts {
		cut.End()
	}
	f.requireOpenCount(800*time.Millisecond, console, storedCount)
}

func TestAlarmWaitsForAServerThatItsSenderKnows(t *testing.T) {
	f := startCluster(t, 3)
	sender := f.AddHandset(sim.HandsetConfig{Name: "sender"})
	console, founders := f.AddSiteDispatchers()[0], slices.Clone(f.Servers)
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, sender)
	_, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	crash := f.InjectServerFault(workload.ActionKill, founders...)
	deadZone.End()
	sender.RaiseAlarm("north")
	f.RunFor(20 * time.Second)
	require.Zero(t, countOpenAlarms(console))
	crash.End()
	f.requireOpenCount(2*time.Second, console, 1)
	f.RunFor(5 * time.Second)
	f.requirePromises()
}

func TestConsoleThatStartsDuringAPartitionSeesTheAlarmsOfALargeSide(t *testing.T) {
	for name, isInSide := range map[string]func(f *fixture, server *sim.Server) bool{
		"one site":     func(f *fixture, server *sim.Server) bool { return server.Site() == f.Servers[1].Site() },
		"most servers": func(_ *fixture, server *sim.Server) bool { return !server.Node.Alarms.Stats().IsHub },
	} {
		t.Run(name, func(t *testing.T) {
			f := startLargeSites(t)
			side := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !isInSide(f, server) })
			require.Greater(t, len(side), alarm.MaxUnreachableServerCount)
			f.InjectServerFault(workload.ActionIsolate, side...)
			f.RunFor(2 * time.Minute)
			console := f.addConsoleThroughOtherServers(side)
			for index, origin := range side {
				raiseAtServer(origin)
				f.requireOpenCount(time.Second, console, index+1)
				f.RunFor(7 * time.Second)
			}
		})
	}
}

func TestConsoleFindsEachCutOffServerAmongManyFailedOnes(t *testing.T) {
	f := startLargeSites(t)
	console := f.addConsole(0)
	unwatched := f.listUnwatchedServers()
	f.InjectServerFault(workload.ActionKill, unwatched[:9]...)
	f.RunFor(2 * time.Minute)
	for index, isolated := range unwatched[9:15] {
		isolation := f.InjectServerFault(workload.ActionIsolate, isolated)
		raiseAtServer(isolated)
		f.requireOpenCount(2*time.Minute, console, index+1)
		isolation.End()
	}
}

func TestConsoleWatchesAServerThatIsCutOffSinceItsGracefulRestart(t *testing.T) {
	f := startCluster(t, 15)
	console := f.addConsole(0)
	restarted := f.listUnwatchedServers()[0]
	restarted.Call(restarted.Node.Drain.BeginStop)
	f.requireWithin(10*time.Second, restarted.Node.Drain.IsHandedOver)
	outage := f.InjectServerFault(workload.ActionKill, restarted)
	f.InjectServerFault(workload.ActionIsolate, restarted)
	outage.End()
	f.RunFor(20 * time.Second)
	raiseAtServer(restarted)
	f.requireOpenCount(time.Second, console, 1)
}

// startLargeSites starts three sites of more than alarm.MaxUnreachableServerCount servers.
func startLargeSites(t *testing.T) *fixture {
	return startConfiguredCluster(t, sim.Config{ServerCount: 30, Acceleration: sim.Acceleration{StubsCryptography: true}})
}

func (f *fixture) listUnwatchedServers() []*sim.Server {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server.Node.Alarms.Stats().ConsoleCount > 0 })
}

// addConsoleThroughOtherServers starts a console that reaches excluded only once it watches other servers.
func (f *fixture) addConsoleThroughOtherServers(excluded []*sim.Server) *sim.Dispatcher {
	console := f.AddDispatcher("console", 0, 0)
	var cuts []*sim.Fault
	for _, server := range excluded {
		cuts = append(cuts, f.CutAccess(server, []*sim.Handset{console.Handset}))
	}
	f.requireWithin(time.Minute, func() bool { return console.Status == alarmclient.WatchCurrent })
	for _, cut := range cuts {
		cut.End()
	}
	f.RunFor(5 * time.Second)
	return console
}
