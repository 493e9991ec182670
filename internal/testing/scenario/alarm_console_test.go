package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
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
