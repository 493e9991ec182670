package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestBurstIsOnTwoDisksWhenItIsConfirmed(t *testing.T) {
	for name, test := range map[string]struct{ serverCount, siteCount, copyCount int }{
		"three sites": {6, 3, 2}, "one site": {3, 1, 2}, "one server": {1, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: test.serverCount, SiteCount: test.siteCount})
			press := f.storeBurst(f.members[0])
			assert.Len(t, f.listStorageServers(press), test.copyCount)
			assert.Equal(t, test.siteCount > 1, f.isInTwoSites(press))
			f.flushCaches()
			f.requireDownload(f.members[1], press)
			assert.Empty(t, f.listEvents(f.members[1], handset.EventBurstMissed, press.Token))
		})
	}
}

func TestStoredAudioStaysInMemoryOnlyOnceItIsFetched(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{})
	selectMemory := func(stats recording.Stats) uint64 { return uint64(stats.MemoryBytes) }
	press := f.storeBurst(f.members[0])
	f.RunFor(5 * time.Second)
	assert.Zero(t, f.sumStats(selectMemory))
	f.requireDownload(f.members[1], press)
	assert.Positive(t, f.sumStats(selectMemory))
	f.requireFetchThroughEveryServer(press)
}

func TestBurstIsNotConfirmedWhileOnlyOneSiteHasIt(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6, HoldDown: 5 * time.Second})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(time.Second)
	outage := f.InjectServerFault(
		workload.ActionKill,
		slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
			return server.Site() == talker.Site()
		})...)
	press.ReleaseButton()
	f.RunFor(20 * time.Second)
	require.Empty(t, f.listEvents(talker, handset.EventBurstStored, press.Token))
	outage.End()
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second)
	assert.True(t, f.isInTwoSites(press))
}

func (f *recordingFixture) isOnTwoHosts(press *sim.Press) bool {
	hosts := map[string]bool{}
	for _, server := range f.listStorageServers(press) {
		hosts[overlay.ParseHostName(server.Name())] = true
	}
	return len(hosts) > 1
}

func TestBurstIsNotConfirmedWhileOnlyOneHostHasIt(t *testing.T) {
	const serversPerHost = 6
	f := startRecordedGroup(t, sim.Config{ServerCount: 3 * serversPerHost, SiteCount: 1, ServersPerHost: serversPerHost})
	for _, server := range f.Servers[serversPerHost:] {
		server.Recordings.SetFull(true)
	}
	refusal := f.requireEvent(f.members[0], handset.EventBurstNotStored, f.talk(f.members[0]).Token, time.Minute)
	assert.EqualValues(t, recordingclient.ReasonDiskFull, refusal.Reason)

	f.Servers[len(f.Servers)-1].Recordings.SetFull(false)
	f.RunFor(10 * time.Second)
	press := f.talk(f.members[0])
	f.requireEvent(f.members[0], handset.EventBurstStored, press.Token, time.Minute)
	assert.True(t, f.isOnTwoHosts(press))
}

func TestCopiesSpreadWhenASecondHostJoins(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 2, SiteCount: 1, ServersPerHost: 2})
	press := f.storeBurst(f.members[0])
	require.Len(t, f.listStorageServers(press), 2)
	f.AddServer(0)
	f.requireWithin(20*time.Second, func() bool { return f.isOnTwoHosts(press) })
}

func TestRecordingSurvivesTheLossOfEitherSite(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("storageServer ", index), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 6, HoldDown: 5 * time.Second})
			press := f.storeBurst(f.members[0])
			lostSite := f.listStorageServers(press)[index].Site()
			f.InjectServerFault(workload.ActionKill, slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
				return server.Site() != lostSite
			})...)
			f.requireDownload(f.members[1], press)
			f.requireWithin(20*time.Second, func() bool { return f.isInTwoSites(press) })
		})
	}
}

func TestLostCopyIsRestored(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionWipe, workload.ActionRollback} {
		t.Run(string(action), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 6})
			press := f.storeBurst(f.members[0])
			for _, storageServer := range f.listStorageServers(press) {
				f.InjectServerFault(action, storageServer).EndAfter(time.Second)
				require.False(t, f.isInTwoSites(press))
				f.requireWithin(10*time.Second, func() bool { return f.isInTwoSites(press) && f.AreServersReady() })
			}
			f.flushCaches()
			f.requireDownload(f.members[1], press)
		})
	}
}

func TestDamagedCopyIsNeverServedAndIsReplaced(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	f.flushCaches()
	for _, storageServer := range f.listStorageServers(press) {
		storageServer.Recordings.DamageSegments()
		require.False(t, f.isInTwoSites(press))
		fetched, err := awaitCall(f.fixture, storageServer.Call, func(done func(query.Recording, error)) {
			storageServer.Node.Recordings.Queries.Fetch(f.group.Name, press.Token, done)
		})
		require.NoError(t, err)
		require.True(t, f.members[1].VerifyRecording(f.group.Name, press.Token, fetched.Frames))
		f.requireWithin(10*time.Second, func() bool { return f.isInTwoSites(press) })
		f.flushCaches()
	}
}

func TestRecordingsOutliveEveryServerThatStoredThem(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	presses := []*sim.Press{f.storeBurst(f.members[0]), f.storeBurst(f.members[1]), f.storeBurst(f.members[2])}
	for site, founder := range slices.Clone(f.Servers) {
		_, addition := f.AddServer(site)
		f.requireWithin(time.Minute, addition.IsEnded)
		f.requireWithin(time.Minute, f.DrainServer(founder).IsEnded)
		require.True(t, f.isInTwoSites(presses...), "after the drain of %s", founder.Name())
	}
	for _, press := range presses {
		f.requireDownload(f.members[5], press)
	}
}

func TestRecordingIsFoundAfterItsRangeHasMoved(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	storageServers := f.listStorageServers(press)
	isStorageServer := func(replica *sim.Server) bool { return slices.Contains(storageServers, replica) }
	for index := 0; slices.ContainsFunc(f.ListReplicas(f.group), isStorageServer); index++ {
		require.Less(t, index, 60, "the range does not leave the storageServers")
		f.AddServer(index % 3)
		f.RunFor(3 * time.Second)
	}
	f.flushCaches()
	f.requireDownload(f.members[1], press)
}

func TestPowerLossEverywhereLosesNoBurst(t *testing.T) {
	for delay := time.Duration(0); delay <= 240*time.Millisecond; delay += 30 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, DiskLatency: 30 * time.Millisecond})
			talker := f.members[0]
			press := f.talk(talker)
			f.RunFor(delay)
			wasConfirmed := len(f.listEvents(talker, handset.EventBurstStored, press.Token)) > 0
			outage := f.InjectServerFault(sim.ActionPowerLoss, f.Servers...)
			require.True(t, !wasConfirmed || len(f.listStorageServers(press)) == 2)
			outage.EndAfter(time.Second)
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second)
			f.requireDownload(f.members[1], press)
		})
	}
}

func TestFullDisksRefuseOnlyNewRecordings(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker := f.members[0]
	first := f.storeBurst(talker)
	for _, storageServer := range f.listStorageServers(first) {
		storageServer.Recordings.SetFull(true)
	}
	second := f.storeBurst(talker)
	assert.True(t, f.isInTwoSites(second))
	for _, server := range f.Servers {
		server.Recordings.SetFull(true)
	}
	third := f.talk(talker)
	event := f.requireEvent(talker, handset.EventBurstNotStored, third.Token, 3*time.Second)
	assert.EqualValues(t, recordingclient.ReasonDiskFull, event.Reason)
	assert.True(t, f.listStorageServers(first)[0].Node.Recordings.Stats().IsDiskFull)
	f.flushCaches()
	f.requireDownload(f.members[1], first)
	for _, server := range f.Servers {
		server.Recordings.SetFull(false)
	}
	f.storeBurst(talker)
	f.requireEveryFrame()
}

func TestStalledRecordingsDelayNeitherGrantsNorCatchUp(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	for _, server := range f.Servers {
		server.Recordings.SetStalled(true)
	}
	var presses []*sim.Press
	for range 3 {
		press := f.talk(talker)
		assert.Less(t, press.GrantTime-press.PressTime, 200*time.Millisecond)
		f.requireDownload(f.members[1], press)
		f.RunFor(time.Second)
		require.Empty(t, f.listEvents(talker, handset.EventBurstStored, press.Token))
		presses = append(presses, press)
	}
	for _, server := range f.Servers {
		server.Call(func() { server.Recordings.SetStalled(false) })
	}
	for _, press := range presses {
		f.requireEvent(talker, handset.EventBurstStored, press.Token, 10*time.Second)
	}
	f.requireEveryFrame()
}

func TestRetentionIsFixedWhenABurstIsStored(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	kept := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(60))})
	expiring := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Retention: new(directory.RetentionOff)})
	unrecorded := f.talk(f.members[0])
	event := f.requireEvent(f.members[0], handset.EventBurstNotStored, unrecorded.Token, time.Second)
	assert.EqualValues(t, recordingclient.ReasonRecordingOff, event.Reason)
	_, err := f.download(f.members[1], unrecorded.Token)
	assert.ErrorIs(t, err, recordingclient.ErrNoRecording)
	f.requireDownload(f.members[1], expiring)

	f.RunFor(time.Minute)
	_, err = f.download(f.members[1], expiring.Token)
	assert.ErrorIs(t, err, recordingclient.ErrNoRecording)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
	assert.Equal(t, kept.Token, page.Recordings[0].Token)
	assert.Equal(t, 24*time.Hour, page.Recordings[0].ExpiresAt.Sub(page.Recordings[0].StartedAt))
}

func TestSearchPagesThroughEachBurstOnce(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	for index := range 7 {
		f.storeBurst(f.members[index%3])
	}
	listTokens := func(search query.Request) (tokens []uint64, entries []query.Entry) {
		for search.Limit = 2; ; {
			page, err := f.search(search)
			require.NoError(t, err)
			for _, entry := range page.Recordings {
				tokens, entries = append(tokens, entry.Token), append(entries, entry)
			}
			if search.Cursor = page.NextCursor; search.Cursor == "" {
				return tokens, entries
			}
		}
	}
	tokens, entries := listTokens(query.Request{Group: f.group.Name})
	require.Equal(t, []uint64{7, 6, 5, 4, 3, 2, 1}, tokens)
	tokens, _ = listTokens(query.Request{Talker: f.members[0].Name()})
	assert.Equal(t, []uint64{7, 4, 1}, tokens)
	tokens, _ = listTokens(query.Request{From: entries[4].StartedAt, To: entries[1].StartedAt})
	assert.Equal(t, []uint64{6, 5, 4, 3}, tokens)
	tokens, _ = listTokens(query.Request{Group: "south"})
	assert.Empty(t, tokens)

	f.InjectServerFault(workload.ActionKill, f.Servers[0])
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	assert.Len(t, page.Recordings, 7)
	assert.Equal(t, []string{f.Servers[0].Name()}, page.UnreachableServers)
	for _, search := range []query.Request{
		{Limit: -1}, {Limit: 1001}, {Cursor: "00"}, {Group: "a,b"}, {From: time.Unix(9, 0), To: time.Unix(8, 0)},
	} {
		_, err := f.search(search)
		assert.True(t, apierror.IsRefusal(err), "%+v", search)
	}
}

func TestCopiesSpreadWhenTheOverlayGrows(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 1, SiteCount: 1})
	press := f.storeBurst(f.members[0])
	f.AddServer(0)
	f.requireWithin(10*time.Second, func() bool { return len(f.listStorageServers(press)) == 2 })
	f.RunFor(10 * time.Second)
	f.AddServer(1)
	f.requireWithin(10*time.Second, func() bool { return f.isInTwoSites(press) })
}

func TestClosingHandsetGetsItsConfirmation(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} { // Before and after the copies are sent.
		t.Run(delay.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker := f.members[0]
			other, err := f.CreateGroup("south", false, f.members)
			require.NoError(t, err)
			f.RunFor(5 * time.Second)
			// A slightly earlier burst on each server makes the talker's wait for a whole commit interval.
			f.members[3].PressButton(other, sim.PressConfig{Duration: 950 * time.Millisecond})
			press := f.talk(talker)
			f.RunFor(delay)
			f.InjectHandsetFault(workload.ActionDrain, talker)
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 400*time.Millisecond)
		})
	}
}

func TestCopyIsRestoredAfterADrainingServerIsWiped(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press := f.storeBurst(f.members[0])
	f.RunFor(5 * time.Second)
	draining := f.listStorageServers(press)[0]
	f.DrainServer(draining)
	// By then the other storage server has been told of a new partner, which has no audio yet.
	f.RunFor(30 * time.Millisecond)
	f.InjectServerFault(workload.ActionWipe, draining).EndAfter(time.Second)
	require.False(t, f.isInTwoSites(press))
	f.requireWithin(30*time.Second, func() bool { return f.isInTwoSites(press) })
}
