package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// observeGroup returns a fixture on the same cluster that records the events of all members, and uses group.
func (f *fallbackFixture) observeGroup(group *sim.Group) *recordingFixture {
	copied := *f.fixture
	copied.group = group
	recordings := &recordingFixture{&copied, map[*sim.Handset][]handset.Event{}}
	recordings.observe(f.members...)
	return recordings
}

// removeServer revokes and removes a server that is down, and returns the earliest valid issue date.
func (f *fixture) removeServer(removed *sim.Server) time.Time {
	f.t.Helper()
	f.RunFor(5 * time.Second)
	server := f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)]
	validFrom, err := awaitCall(f, server.Call, func(done func(time.Time, error)) {
		server.Node.Drain.RemoveServer(removed.Name(), true, func() bool { return false }, done)
	})
	require.NoError(f.t, err)
	return validFrom
}

func (f *fixture) setDefaultRetention(retention time.Duration) {
	server := f.Servers[0]
	server.Call(func() { server.Node.Directory.OfferDefaultRetention(directory.NewRetention(retention)) })
	f.RunFor(2 * time.Second)
}

// loseSite destroys and removes the servers of site 0.
func (f *fallbackFixture) loseSite() {
	servers := f.ListSiteServers(0)
	f.InjectServerFault(workload.ActionKill, servers...)
	for _, server := range servers {
		f.removeServer(server)
		server.IsRemoved = true
	}
}

func TestCrewReplaysAFallbackBurstAfterItsSiteIsLost(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, cut := f.observeGroup(f.fallback), f.cutOffSite()
	press := f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
	recordings.requireDownload(f.crews[1], press)

	f.loseSite()
	recordings.flushCaches()
	recordings.requireDownload(f.crews[2], press)
	require.NotEmpty(t, recordings.fetchDelivery(press.Token, f.crews[1].Name()).Outcome)
}

func TestExpiredBurstOfALostFallbackGroupBlocksNoSearchOrDrain(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	f.setDefaultRetention(2 * time.Minute)
	cut := f.cutOffSite()
	f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
	f.loseSite()
	recordings := f.observeGroup(f.group)
	recordings.storeBurst(f.members[1])
	f.RunFor(6 * time.Minute)

	for _, group := range []string{"", f.group.Name, f.fallback.Name} {
		page, err := recordings.search(query.Request{Group: group})
		require.NoError(t, err)
		require.Empty(t, page.UnreachableServers, "group %q", group)
		require.Empty(t, page.Recordings, "group %q", group)
	}
	_, addition := f.AddServer(1)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.requireWithin(time.Minute, f.DrainServer(f.Servers[1]).IsEnded)
}

func TestRangeWithoutAMajorityBlocksNoExpiryInAnother(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6, RangeCount: 32})
	f.setDefaultRetention(time.Minute)
	blocked, voters := f.group, f.ListReplicas(f.group)
	for range 12 { // Each server that remains gets a record of the group.
		f.storeBurst(f.members[0])
	}
	for index := 0; f.group == blocked; index++ {
		candidate := &sim.Group{Name: workload.FormatSiteName(index)}
		isFailing := func(server *sim.Server) bool { return slices.Contains(voters[1:], server) }
		if replicas := f.ListReplicas(candidate); slices.Contains(replicas, voters[0]) &&
			len(slices.DeleteFunc(replicas, isFailing)) >= 2 {
			var err error
			f.group, err = f.CreateGroup(candidate.Name, false, f.members)
			require.NoError(t, err)
		}
	}
	for range 6 {
		f.storeBurst(f.members[0])
	}
	f.InjectServerFault(workload.ActionKill, voters[1:]...)
	f.RunFor(4 * time.Minute)
	f.storeBurst(f.members[0])
	f.storeBurst(f.members[0])
	f.RunFor(2 * time.Minute)

	page, err := f.search(query.Request{Group: f.group.Name})
	require.NoError(t, err)
	require.Empty(t, page.Recordings)
	require.NotContains(t, page.UnreachableServers, voters[0].Name())
	page, err = f.search(query.Request{Group: blocked.Name})
	require.NoError(t, err)
	require.Contains(t, page.UnreachableServers, voters[0].Name(), "a retention that may have been raised is not final")
}

func TestFallbackBurstIsUploadedAfterTheLossOfItsRange(t *testing.T) {
	for name, loseRange := range map[string]func(*fallbackFixture){
		"the site is lost":    (*fallbackFixture).loseSite,
		"the disks are empty": func(f *fallbackFixture) { f.InjectServerFault(workload.ActionWipe, f.ListSiteServers(0)...).End() },
	} {
		for _, serverCount := range []int{3, 6} {
			t.Run(fmt.Sprint(name, ", ", serverCount, " servers"), func(t *testing.T) {
				f := startFallbackFixture(t, sim.Config{ServerCount: serverCount, RangeCount: 16, HasFallbackGroups: true})
				recordings, talker, cut := f.observeGroup(f.fallback), f.crews[0], f.cutOffSite()
				press := f.requireBurst(time.Second)
				spoken := recordings.speakMessage(talker, handset.PriorityNormal, 50)
				f.RunFor(2 * time.Second)
				deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
				loseRange(f)
				cut.End()
				f.RunFor(time.Minute)
				deadZone.End()

				recordings.requireEvent(talker, handset.EventBurstStored, press.Token, time.Minute)
				recordings.waitUntilSent(time.Minute, talker)
				stored := recordings.listEventsOfType(talker, handset.EventVoiceMessageStored)
				require.Len(t, stored, 1)
				recordings.flushCaches()
				recordings.requireDownload(f.members[1], press)
				frames, err := recordings.download(f.members[1], stored[0].Token)
				require.NoError(t, err)
				require.Equal(t, spoken.frames, frames)
			})
		}
	}
}

// Protocol version 4 signs no ticket.
func TestTalkerLearnsThatTheTicketOfALostFallbackGroupIsRefused(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true, ProtocolVersion: wire.ProtocolVersion4})
	recordings, cut := f.observeGroup(f.fallback), f.cutOffSite()
	press := f.requireBurst(time.Second)
	f.loseSite()
	cut.End()
	recordings.requireEvent(f.crews[0], handset.EventBurstNotStored, press.Token, time.Minute)
}

func TestDrainedServersFallbackGroupHasNoReplicaAndRefusesMessages(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, talker := f.observeGroup(f.fallback), f.crews[0]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	spoken := recordings.speakMessage(talker, handset.PriorityEmergency, 50)
	_, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.requireWithin(time.Minute, f.DrainServer(f.Servers[0]).IsEnded)
	deadZone.End()
	recordings.waitUntilSent(time.Minute, talker)
	refused := recordings.listEventsOfType(talker, handset.EventVoiceMessageRefused)
	require.Len(t, refused, 1)
	require.Equal(t, spoken.frames, refused[0].VoiceMessage.Frames)
	for _, server := range f.Servers[1:] {
		require.Nil(t, server.Node.Host.GetRange(f.GetRangeID(f.fallback)), server.Name())
	}
	f.requireServiceInACut()
}

func TestReplacedServerHasAnotherFallbackGroup(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	replaced := f.Servers[0]
	for range 2 {
		earlierRange := f.GetRangeID(f.fallback)
		f.OnRangeChange = func(_ *sim.Server, rangeID wire.RangeID) { require.NotEqual(t, earlierRange, rangeID) }
		outage := f.InjectServerFault(workload.ActionWipe, replaced)
		validFrom := f.removeServer(replaced)
		replaced.ReplaceCredentials(validFrom)
		f.RunFor(2 * time.Second)
		outage.End()
		f.RunFor(30 * time.Second)

		f.fallback = &sim.Group{Name: wire.FormatReplacementFallbackGroup(replaced.Name(), validFrom.Unix())}
		cut := f.cutOffSite()
		require.Equal(t, f.fallback.Name, f.crews[0].Core.Fallback().Group)
		first := f.requireBurst(time.Second)
		f.InjectServerFault(sim.ActionPowerLoss, replaced).End()
		f.RunFor(fallbackTimeout)
		require.Greater(t, f.requireBurst(newGenerationTimeout).Token, first.Token)
		cut.End()
		f.RunFor(30 * time.Second)
	}
}

func TestSiteOfTwoServersKeepsAFallbackGroupAndDrainsAfterAnErasedDisk(t *testing.T) {
	for wipedIndex := range 2 {
		for drainedIndex := range 2 {
			t.Run(fmt.Sprintf("server %d is erased, and %d drained", wipedIndex, drainedIndex), func(t *testing.T) {
				f := startFallbackFixture(t, sim.Config{ServerCount: 6, RangeCount: 16, HasFallbackGroups: true})
				servers := f.ListSiteServers(0)
				f.InjectServerFault(workload.ActionWipe, servers[wipedIndex]).End()
				f.RunFor(30 * time.Second)
				f.requireServiceInOfferedGroup()
				f.requireWithin(time.Minute, f.DrainServer(servers[drainedIndex]).IsEnded)
				f.requireServiceInOfferedGroup()
			})
		}
	}
}

func TestServersWithoutAReplicaOfferTheSitesGroupOnlyWithAMajority(t *testing.T) {
	for wipedCount := 1; wipedCount <= 2; wipedCount++ {
		t.Run(fmt.Sprint(wipedCount, " erased voters"), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 15, RangeCount: 16, HasFallbackGroups: true})
			siteGroup := f.fallback.Name
			f.InjectServerFault(workload.ActionWipe, f.ListReplicas(f.fallback)[:wipedCount]...).End()
			f.RunFor(30 * time.Second)
			f.requireServiceInOfferedGroup()
			require.Equal(t, wipedCount == 1, f.fallback.Name == siteGroup)
		})
	}
}

// requireServiceInOfferedGroup requires that all crews talk in one group during a cut.
func (f *fallbackFixture) requireServiceInOfferedGroup() {
	f.t.Helper()
	cut := f.cutOffSite()
	f.fallback = &sim.Group{Name: f.crews[0].Core.Fallback().Group}
	f.requireBurst(time.Second)
	cut.End()
	f.RunFor(30 * time.Second)
}

func TestFoundedFallbackGroupHasOneReplicaOnEachHost(t *testing.T) {
	for portCount := 2; portCount <= 6; portCount++ {
		t.Run(fmt.Sprint(portCount, " ports"), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 2 * portCount, ServersPerHost: portCount, SiteCount: 1, RangeCount: 16})
			require.NoError(t, f.pinRange(f.Servers[0]))
			f.RunFor(30 * time.Second)
			require.Len(t, f.listVoters(), 2)
		})
	}
}

func TestSiteOfTwoServersKeepsAFallbackGroupIfOneFailsDuringTheCut(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionWipe, workload.ActionKill} {
		for failedIndex := range 2 {
			t.Run(fmt.Sprint(action, " of server ", failedIndex), func(t *testing.T) {
				f := startFallbackFixture(t, sim.Config{ServerCount: 6, RangeCount: 16, HasFallbackGroups: true})
				cut, siteGroup := f.cutOffSite(), f.fallback
				earlier := f.requireBurst(time.Second)
				outage := f.InjectServerFault(action, f.ListSiteServers(0)[failedIndex])
				if action == workload.ActionWipe {
					outage.End()
				}
				f.RunFor(20 * time.Second)
				f.fallback = &sim.Group{Name: f.crews[0].Core.Fallback().Group}
				f.requireBurst(3 * time.Second)

				cut.End()
				if f.fallback = siteGroup; action == workload.ActionKill {
					outage.End()
				}
				f.requireWithin(time.Minute, f.AreServersReady)
				if action == workload.ActionWipe {
					require.NoError(t, f.recoverRange())
				}
				f.waitForPlacement()
				f.RunFor(20 * time.Second)
				f.cutOffSite()
				require.Equal(t, siteGroup.Name, f.crews[0].Core.Fallback().Group)
				require.Greater(t, f.requireBurst(time.Second).Token, earlier.Token)
			})
		}
	}
}

func TestCrewsStayInTheSitesFallbackGroupBesideAnIsolatedServer(t *testing.T) {
	for isolatedIndex := range 3 {
		t.Run(fmt.Sprint("server ", isolatedIndex), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 16, HasFallbackGroups: true})
			f.cutOffSite()
			f.InjectServerFault(workload.ActionIsolate, f.ListSiteServers(0)[isolatedIndex])
			f.RunFor(30 * time.Second)
			for _, crew := range f.crews {
				require.Equal(t, f.fallback.Name, crew.Core.Fallback().Group, crew.Name())
			}
			f.requireBurst(2 * time.Second)
		})
	}
}

func TestUpgradeDeletesTheMovedRangeOfADrainedServer(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true, ProtocolVersion: wire.ProtocolVersion4})
	drained, rangeID := f.Servers[0], f.GetRangeID(f.fallback)
	_, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	drained.Call(func() { drained.Node.Overlay.RequestDrain(true) })
	f.requireWithin(time.Minute, func() bool { return drained.Node.Host.GetRange(rangeID) == nil })
	f.requireWithin(time.Minute, f.DrainServer(drained).IsEnded)
	hasReplica := func(server *sim.Server) bool { return server.Node.Host.GetRange(rangeID) != nil }
	require.True(t, slices.ContainsFunc(f.Servers[1:], hasReplica))

	for _, server := range f.Servers[1:] {
		server.ProtocolVersion = wire.ProtocolVersion5
		f.InjectServerFault(workload.ActionKill, server).End()
		f.requireWithin(time.Minute, f.AreServersReady)
	}
	f.requireWithin(time.Minute, func() bool { return !slices.ContainsFunc(f.Servers[1:], hasReplica) })
	f.requireServiceInACut()
}
