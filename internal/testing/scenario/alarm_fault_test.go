package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startRingWithHubs returns five servers per site, of which three are no hubs, and nine handsets.
func startRingWithHubs(t *testing.T) *fixture {
	f := startCluster(t, 15)
	f.createGroup(false, f.AddHandsets(9, handset.RelayConfig{}))
	return f
}

// listHubs returns the servers that are the alarm hubs of their sites.
func (f *fixture) listHubs() (hubs []*sim.Server) {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !server.Node.Alarms.Stats().IsHub })
}

// raiseAtServer raises an alarm that only server receives, and whose handset does not repeat it.
func raiseAtServer(server *sim.Server) {
	server.Call(func() {
		server.Node.Alarms.RaiseForRequest(wire.GroupID("north"), &wire.FloorEntry{Handset: "at-" + server.Name(), Request: 1})
	})
}

func (f *fixture) requireOpenOnServers(timeout time.Duration, servers []*sim.Server, expected int) {
	f.t.Helper()
	differs := func(server *sim.Server) bool { return server.Node.Alarms.Stats().OpenCount != expected }
	f.WaitUntil(func() bool { return !slices.ContainsFunc(servers, differs) }, timeout)
	for _, server := range servers {
		require.Equal(f.t, expected, server.Node.Alarms.Stats().OpenCount, server.Name())
	}
}

func TestStoredAlarmSurvivesRestartOfEveryServerAndLossOfItsSite(t *testing.T) {
	f := startRingWithHubs(t)
	sender := f.members[0]
	sender.RaiseAlarm("north")
	f.requireOwnState(time.Second, sender, alarm.StateStored)
	f.InjectHandsetFault(workload.ActionKill, sender)
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	f.requireOpenOnServers(5*time.Second, f.Servers, 1)
	f.RunFor(time.Second)

	site := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server.Site() != sender.Site() })
	crash := f.InjectServerFault(workload.ActionKill, f.Servers...)
	for _, server := range site {
		server.Disk = storage.NewMemoryDisk()
	}
	crash.End()
	f.requireOpenOnServers(5*time.Second, f.Servers, 1)
	f.requireOpenCount(0, f.addConsole(0), 1)
}

func TestServerWithFullDiskPassesAlarmOnWithoutClaimingToStoreIt(t *testing.T) {
	f := startSmallGroup(t)
	fault := f.InjectServerFault(sim.ActionFillDisk, f.Servers...)
	f.members[0].RaiseAlarm("north")
	f.RunFor(3 * time.Second)
	f.requireOwnState(0, f.members[0], alarm.StateNotSent)
	f.requireOpenCount(0, f.addConsole(0), 1)
	f.requireOwnState(0, f.members[0], alarm.StateShown)
	fault.End()
	f.RunFor(2 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, f.members[0])
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	f.requireOpenOnServers(0, f.Servers, 1)
}

// selectOriginAndHubs returns a server that is no hub, outside the first site, and the hubs of its site.
func (f *fixture) selectOriginAndHubs() (origin *sim.Server, hubs []*sim.Server) {
	hubs = f.listHubs()
	origin = f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool {
		return server.Site() != f.Servers[0].Site() && !slices.Contains(hubs, server)
	})]
	hubs = slices.DeleteFunc(hubs, func(hub *sim.Server) bool { return hub.Site() != origin.Site() })
	require.Len(f.t, hubs, 2)
	return origin, hubs
}

func TestAlarmReachesConsoleDespiteCrashOfHubs(t *testing.T) {
	for crashCount, timeout := range map[int]time.Duration{1: 100 * time.Millisecond, 2: 600 * time.Millisecond} {
		t.Run(fmt.Sprint(crashCount), func(t *testing.T) {
			f := startRingWithHubs(t)
			console := f.addConsole(0)
			origin, hubs := f.selectOriginAndHubs()
			f.InjectServerFault(workload.ActionKill, hubs[:crashCount]...)
			raiseAtServer(origin)
			f.requireOpenCount(timeout, console, 1)
		})
	}
}

func TestAlarmBypassesHubsThatAnswerOnlyPings(t *testing.T) {
	f := startRingWithHubs(t)
	console := f.addConsole(0)
	origin, hubs := f.selectOriginAndHubs()
	for _, hub := range hubs {
		ring, credentials := hub.Node.Overlay, hub.Node.Endpoint.Credentials()
		hub.Crash()
		environment := hub.Boot()
		endpoint := transport.NewEndpoint(environment, transport.Config{Credentials: credentials, AcceptInbound: true})
		_, err := overlay.New(environment, endpoint, overlay.Config{
			Name: hub.Name(), Site: hub.Site(), Address: hub.Address(), RangeCount: ring.RangeCount(), Members: ring.ListMembersToStore(),
		})
		require.NoError(t, err)
		hub.Attach(endpoint)
	}
	f.RunFor(10 * time.Second)
	raiseAtServer(origin)
	f.requireOpenCount(time.Second, console, 1)
}

func TestEachSideOfPartitionHandlesAlarmsAndBothMerge(t *testing.T) {
	f := startRingWithHubs(t)
	hubs := f.listHubs()
	// The smaller side spans all sites and has no hub.
	minority := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return slices.Contains(hubs, server) })[:5]
	majority := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return slices.Contains(minority, server) })
	partition := f.InjectServerFault(workload.ActionIsolate, minority...)
	raiseAtServer(majority[0])
	for _, server := range minority {
		raiseAtServer(server)
	}
	f.requireOpenOnServers(time.Second, majority, 1)
	f.requireOpenOnServers(time.Second, minority, len(minority))
	f.RunFor(2 * time.Minute)
	partition.End()
	f.requireOpenOnServers(10*time.Second, f.Servers, len(minority)+1)
}

func TestOldDiskDoesNotReopenAcknowledgedAlarm(t *testing.T) {
	f := startCluster(t, 3)
	raiseAtServer(f.Servers[0])
	console := f.addConsole(0)
	f.Servers[0].SaveDiskCopy()
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.requireOpenOnServers(time.Second, f.Servers, 0)
	f.InjectServerFault(workload.ActionRollback, f.Servers[0]).End()
	f.requireOpenOnServers(3*time.Second, f.Servers, 0)
	f.requireOpenCount(0, console, 0)
}

func TestAlarmTrafficOfServerThatIsNoHubIsBounded(t *testing.T) {
	f := startRingWithHubs(t)
	f.AddSiteDispatchers()
	f.RunFor(5 * time.Second)
	countUpdates := func(duration time.Duration) (counts []uint64) {
		for _, server := range f.Servers {
			counts = append(counts, -server.Node.Alarms.Stats().UpdatesSent)
		}
		f.RunFor(duration)
		for index, server := range f.Servers {
			counts[index] += server.Node.Alarms.Stats().UpdatesSent
		}
		return counts
	}
	require.LessOrEqual(t, slices.Min(countUpdates(time.Minute)), uint64(10))
	for index := range 100 {
		f.AfterFunc(time.Duration(index)*100*time.Millisecond, func() { f.members[0].RaiseAlarm("north") })
	}
	require.LessOrEqual(t, slices.Min(countUpdates(10*time.Second)), uint64(2))
	f.requireOpenOnServers(5*time.Second, f.Servers, 0)
	f.requirePromises()
}

func TestAcknowledgementAfterRevocationIsVoid(t *testing.T) {
	revocation := directory.HandsetChange{Name: "console", Mode: directory.ModeRevoke}
	demotion := directory.HandsetChange{Name: "console", Role: "crew"}
	// The acknowledgement follows the first change.
	for name, changes := range map[string][]directory.HandsetChange{
		"revoked":                {revocation},
		"demoted":                {demotion},
		"demoted, then revoked":  {demotion, revocation},
		"demoted, then deleted":  {demotion, {Name: "console", Mode: directory.ModeDelete}},
		"demoted, then promoted": {demotion, {Name: "console", Role: "dispatcher"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSmallGroup(t)
			changeConsole := func(change directory.HandsetChange) { f.changeHandsetAt(f.Servers[1], change) }
			changeConsole(directory.HandsetChange{Name: "console", Role: "dispatcher"})
			console, isolated := f.addConsole(0), f.Servers[0]
			for _, sender := range f.members[:2] {
				sender.RaiseAlarm("north")
				f.requireOwnState(time.Second, sender, alarm.StateShown)
			}
			f.acknowledgeAlarm(console, listAlarms(console)[0])
			f.requireOpenOnServers(time.Second, f.Servers, 1)

			partition := f.InjectPartition([]*sim.Server{isolated}, f.members[1:2])
			for _, server := range f.Servers[1:] {
				f.CutAccess(server, []*sim.Handset{console.Handset})
			}
			changeConsole(changes[0])
			f.RunFor(5 * time.Second)
			f.acknowledgeAlarm(console, listAlarms(console)[1])
			f.requireOwnState(15*time.Second, f.members[1], alarm.StateAcknowledged)
			for _, later := range changes[1:] {
				changeConsole(later)
			}

			partition.End()
			f.requireOpenOnServers(10*time.Second, f.Servers, 1)
			f.requireOwnState(20*time.Second, f.members[1], alarm.StateShown)
			f.requireOwnState(0, f.members[0], alarm.StateAcknowledged)
		})
	}
}

func TestAlarmCrossesPartitionThroughThirdSite(t *testing.T) {
	f := startCluster(t, 3)
	f.Block(f.Servers[0].Host, f.Servers[1].Host)
	f.Block(f.Servers[1].Host, f.Servers[0].Host)
	raiseAtServer(f.Servers[0])
	f.requireOpenOnServers(700*time.Millisecond, f.Servers, 1)
}

func TestConsoleSeesAlarmOfEachIsolatedSite(t *testing.T) {
	const siteCount = 5
	f := startConfiguredCluster(t, sim.Config{ServerCount: 2 * siteCount, SiteCount: siteCount})
	console := f.addConsole(0)
	// The console must return to a site whose servers were all down.
	outage := f.InjectServerFault(workload.ActionKill, f.Servers[1], f.Servers[1+siteCount])
	f.RunFor(10 * time.Second)
	outage.End()
	f.RunFor(15 * time.Second)
	for site := range siteCount {
		partition := f.InjectServerFault(workload.ActionIsolate, f.Servers[site], f.Servers[site+siteCount])
		raiseAtServer(f.Servers[site])
		f.requireOpenCount(200*time.Millisecond, console, site+1)
		partition.End()
	}
}

func TestAcknowledgedAlarmIsNotRaisedAgainOnServersThatNoLongerHaveIt(t *testing.T) {
	f := startSmallGroup(t)
	console, sender := f.addConsole(0), f.members[0]
	sender.RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.requireOwnState(time.Second, sender, alarm.StateAcknowledged)
	acknowledged := getOwnAlarm(sender)
	f.InjectServerFault(workload.ActionWipe, f.Servers...).End()
	f.members[1].CallAlarms(func(gateway *alarmclient.Sender) { require.NoError(t, gateway.ResumeAlarm(acknowledged)) })
	f.RunFor(time.Minute)
	f.requireOwnState(0, f.members[1], alarm.StateAcknowledged)
	f.requireOpenOnServers(0, f.Servers, 0)
}

func TestAlarmStaysOpenUntilItsAcknowledgementIsStored(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.members[0].RaiseAlarm("north")
	f.RunFor(3 * time.Second)
	fullDisks := f.InjectServerFault(sim.ActionFillDisk, f.Servers...)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.RunFor(3 * time.Second)
	f.requireOpenCount(0, console, 1)
	f.requireOwnState(0, f.members[0], alarm.StateShown)
	f.InjectHandsetFault(workload.ActionKill, f.members[0])
	crash := f.InjectServerFault(workload.ActionKill, f.Servers...)
	fullDisks.End()
	crash.End()
	f.RunFor(15 * time.Second)
	f.requireOpenOnServers(0, f.Servers, 0)
	f.requireOpenCount(0, console, 0)
}

func TestSuccessfulAcknowledgementSurvivesCrashOfEveryServer(t *testing.T) {
	for _, faultyCount := range []int{0, 1, 2} {
		for _, action := range []workload.Action{sim.ActionFillDisk, sim.ActionStallDisk} {
			t.Run(fmt.Sprint(action, faultyCount), func(t *testing.T) {
				f := startCluster(t, 3)
				server, isAcknowledged := f.Servers[0], false
				raiseAtServer(server)
				console := f.addConsole(0)
				open := listAlarms(console)[0]
				fault := f.InjectServerFault(action, f.Servers[:faultyCount]...)
				server.Call(func() {
					key := alarm.Key{Handset: open.Handset, ID: open.ID}
					server.Node.Alarms.AcknowledgeAlarm(console.Credentials.Identity, key, 1, func(info alarm.Info, err error) {
						require.NoError(t, err)
						isAcknowledged = info.State == alarm.StateAcknowledged
					})
				})
				require.True(t, f.RunUntil(func() bool { return isAcknowledged }, time.Second))
				crash := f.InjectServerFault(workload.ActionKill, f.Servers...)
				fault.End()
				crash.End()
				f.RunFor(5 * time.Second)
				f.requireOpenOnServers(0, f.Servers, 0)
			})
		}
	}
}
