package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
