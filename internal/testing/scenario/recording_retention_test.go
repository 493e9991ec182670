package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

const raisedRetention = 90 * clock.Day

// raiseRetention does what `ringtalk group set --retention` does.
func (f *recordingFixture) raiseRetention() {
	f.t.Helper()
	retention, server := directory.NewRetention(raisedRetention), f.Servers[0]
	f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: &retention})
	_, err := awaitCall(f.fixture, server.Call, func(done func([]string, error)) {
		server.Node.Recordings.Store.ExtendRetention(f.group.Name, done)
	})
	require.NoError(f.t, err)
}

func (f *recordingFixture) requireRaisedRetention(burstCount int) {
	f.t.Helper()
	page, err := f.search(query.Request{})
	require.NoError(f.t, err)
	require.Len(f.t, page.Recordings, burstCount)
	for _, entry := range page.Recordings {
		require.Equal(f.t, raisedRetention, entry.ExpiresAt.Sub(entry.StartedAt), "token %d", entry.Token)
	}
}

func TestConfiguredRetentionExtendsEarlierAndConcurrentBursts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	f.storeBurst(f.members[0])
	server := f.Servers[5]
	server.Call(func() { server.Node.Directory.OfferDefaultRetention(directory.NewRetention(raisedRetention)) })
	f.storeBursts(3)
	f.requireRaisedRetention(4)
}

func TestStoresThatWereDownApplyARaiseOfTheOverlaysRetention(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	outage := f.InjectServerFault(workload.ActionKill, f.listStorageServers(f.storeBurst(f.members[0]))...)
	for _, server := range f.Servers {
		if server.IsHealthy() {
			server.Call(func() { server.Node.Directory.OfferDefaultRetention(directory.NewRetention(raisedRetention)) })
		}
	}
	outage.End()
	f.RunFor(15 * time.Second)
	f.requireRaisedRetention(1)
}

func TestRaiseExtendsABurstAtEveryStepOfItsStorage(t *testing.T) {
	for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 25 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
			f.storeBurst(f.members[0]) // The next burst waits for the stores' commit interval.
			press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 100 * time.Millisecond})
			f.requireWithin(time.Second, press.IsEnded)
			f.RunFor(delay)
			f.raiseRetention()
			f.RunFor(3 * time.Second)
			f.requireRaisedRetention(2)
		})
	}
}

func TestRaiseForADeletedGroupAppliesToALateUpload(t *testing.T) {
	for name, delay := range map[string]time.Duration{"valid ticket": time.Second, "expired ticket": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(time.Minute))})
			press, deadZone := f.talkIntoDeadZone(f.members[0])
			f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
			f.eraseEveryStore()
			f.raiseRetention()
			f.RunFor(delay)
			deadZone.End()
			f.requireEvent(f.members[0], handset.EventBurstStored, press.Token, 30*time.Second)
			f.RunFor(time.Second)
			f.requireRaisedRetention(1)
		})
	}
}

func TestBurstStaysListedIfNoStoreWasToldOfARaise(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(5 * time.Minute))})
	f.storeBurst(f.members[0])
	f.RunFor(time.Second)
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(raisedRetention))})
	f.RunFor(5 * time.Minute)
	f.requireRaisedRetention(1)
}

func TestBurstIsNotDeniedByStoresThatWereDownDuringARaise(t *testing.T) {
	for name, outageDuration := range map[string]time.Duration{"before its expiry": time.Second, "after its expiry": 11 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
			f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(600))})
			press := f.storeBurst(f.members[0])
			f.talk(f.members[0])
			f.flushCaches()
			f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(7200))})
			outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
			f.RunFor(outageDuration)
			outage.End()
			for range 90 {
				if _, err := f.fetch(f.Servers[0], press.Token); err != nil {
					require.NotContains(t, err.Error(), "has no recording")
				}
				f.RunFor(time.Second)
			}
			f.flushCaches()
			fetched, err := f.fetch(f.Servers[0], press.Token)
			require.NoError(t, err)
			require.Equal(t, 2*time.Hour, fetched.ExpiresAt.Sub(fetched.StartedAt))
		})
	}
}

func TestSearchReportsABurstThatExpiredWhileItsStoresWereDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	retention := directory.NewRetention(time.Minute)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: &retention})
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Zero(t, page.LatestExpiry)
	entry := page.Recordings[0]
	f.InjectHandsetFault(workload.ActionKill, f.members...)
	f.InjectServerFault(workload.ActionKill, stores...).EndAfter(70 * time.Second)
	for _, delay := range []time.Duration{90 * time.Second, time.Hour + 2*time.Minute} {
		f.RunFor(delay)
		for from, expected := range map[time.Time]time.Time{entry.StartedAt: entry.ExpiresAt, entry.StartedAt.Add(time.Second): {}} {
			page, err = f.search(query.Request{From: from})
			require.NoError(t, err)
			require.Empty(t, page.Recordings)
			require.Equal(t, expected, page.LatestExpiry)
		}
	}
	require.True(t, stores[0].Recordings.HasNoAudio())
}

// raiseAndShortenOnFullDisks stores a burst, and then raises and shortens its retention while no store can write.
func raiseAndShortenOnFullDisks(t *testing.T) *recordingFixture {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.storeBurst(f.members[0])
	f.flushCaches()
	f.setStoresReadOnly(true)
	f.raiseRetention()
	f.requireRaisedRetention(1)
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(2 * clock.Day))})
	f.RunFor(2 * time.Minute)
	return f
}

func (f *recordingFixture) setStoresReadOnly(isReadOnly bool) {
	for _, server := range f.Servers {
		server.Recordings.SetReadOnly(isReadOnly)
	}
}

func TestShorteningKeepsARaiseThatFullDisksRefused(t *testing.T) {
	f := raiseAndShortenOnFullDisks(t)
	f.requireRaisedRetention(1)
	f.setStoresReadOnly(false)
	f.storeBurst(f.members[0])
	f.RunFor(2 * time.Minute)
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 2)
	for index, expected := range []time.Duration{2 * clock.Day, raisedRetention} {
		require.Equal(t, expected, page.Recordings[index].ExpiresAt.Sub(page.Recordings[index].StartedAt))
	}
}
