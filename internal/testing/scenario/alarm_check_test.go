package scenario

import (
	"testing"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestConsoleLearnsOfAnAcknowledgementFromItsLongOutage(t *testing.T) {
	f := startCluster(t, 1)
	offline, online := f.addConsole(0), f.addConsole(0)
	raiseAtServer(f.Servers[0])
	f.requireOpenCount(time.Second, offline, 1)
	f.requireOpenCount(time.Second, online, 1)
	f.RunFor(time.Second)
	outage := f.CutAccess(f.Servers[0], []*sim.Handset{offline.Handset})
	f.resolveAlarm(online, listAlarms(online)[0])
	f.requireOpenCount(time.Second, online, 0)
	f.RunFor(61 * time.Minute)
	outage.End()
	f.requireOpenCount(15*time.Second, offline, 0)
}

func TestAcknowledgementIsVoidAlthoughItsCutOffServerHasFailed(t *testing.T) {
	t.Run("console reaches all servers", func(t *testing.T) { checkVoidAcknowledgementOfFailedServer(t, false) })
	t.Run("console is cut off too", func(t *testing.T) { checkVoidAcknowledgementOfFailedServer(t, true) })
}

func checkVoidAcknowledgementOfFailedServer(t *testing.T, isConsoleCutOff bool) {
	f := startSmallGroup(t)
	f.changeHandsetAt(f.Servers[1], directory.HandsetChange{Name: "former", Role: "dispatcher"})
	former := identity.Identity{
		ID: wire.HandsetID("former"), Name: "former", Kind: identity.KindHandset, Role: identity.RoleDispatcher,
		IssuedAt: f.WallClock(),
	}
	console, sender, isolated := f.addConsole(0), f.members[0], f.Servers[0]
	sender.RaiseAlarm("north")
	f.requireOwnState(time.Second, sender, alarm.StateShown)
	for _, peer := range f.Servers[1:] {
		f.Block(isolated.Host, peer.Host)
	}
	access := []*sim.Fault{f.CutAccess(f.Servers[1], f.members[:1]), f.CutAccess(f.Servers[2], f.members[:1])}
	if isConsoleCutOff {
		for _, peer := range f.Servers[1:] {
			access = append(access, f.CutAccess(peer, []*sim.Handset{console.Handset}))
		}
	}
	f.RunFor(10 * time.Second)
	f.changeHandsetAt(f.Servers[1], directory.HandsetChange{Name: "former", Mode: directory.ModeRevoke})
	f.RunFor(5 * time.Second)
	raised := getOwnAlarm(sender)
	isolated.Call(func() {
		isolated.Node.Alarms.AcknowledgeAlarm(former, alarm.Key{Handset: raised.Handset, ID: raised.ID}, raised.Sequence,
			func(alarm.Info, error) {})
	})
	f.requireOpenCount(time.Second, console, 0)
	f.requireOwnState(5*time.Second, sender, alarm.StateAcknowledged)
	if isConsoleCutOff {
		f.RunFor(20 * time.Second) // The console's first check reaches only the isolated server.
	}

	f.InjectServerFault(workload.ActionKill, isolated)
	for _, fault := range access {
		fault.End()
	}
	f.requireOpenCount(15*time.Second, console, 1)
	f.requireOwnState(time.Minute, sender, alarm.StateShown)
}
