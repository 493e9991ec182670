package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
)

// recordingFixture is a small group whose handsets' recording events are kept.
type recordingFixture struct {
	*fixture
	events map[*sim.Handset][]handset.Event
}

func startRecordedGroup(t *testing.T, config sim.Config) *recordingFixture {
	f := &recordingFixture{fixture: startConfiguredCluster(t, config), events: map[*sim.Handset][]handset.Event{}}
	f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
	f.observe(f.members...)
	return f
}

func (f *recordingFixture) observe(handsets ...*sim.Handset) {
	for _, observed := range handsets {
		observed.OnEvent = func(event handset.Event) { f.events[observed] = append(f.events[observed], event) }
	}
}

func (f *recordingFixture) listEvents(source *sim.Handset, eventType handset.EventType, token uint64) []handset.Event {
	return slices.DeleteFunc(slices.Clone(f.events[source]), func(event handset.Event) bool {
		return event.Type != eventType || event.Token != token
	})
}

// requireEvent returns the latest event of a type about token, once there is one.
func (f *recordingFixture) requireEvent(
	source *sim.Handset, eventType handset.EventType, token uint64, timeout time.Duration,
) handset.Event {
	f.t.Helper()
	f.requireWithin(timeout, func() bool { return len(f.listEvents(source, eventType, token)) > 0 })
	events := f.listEvents(source, eventType, token)
	return events[len(events)-1]
}

// talk returns when a burst of one second has ended.
func (f *recordingFixture) talk(talker *sim.Handset) *sim.Press {
	f.t.Helper()
	press := talker.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(6*time.Second, press.IsEnded)
	require.True(f.t, press.IsGranted(), press.Reason)
	return press
}

// storeBurst returns when a burst is confirmed as stored.
func (f *recordingFixture) storeBurst(talker *sim.Handset) *sim.Press {
	f.t.Helper()
	press := f.talk(talker)
	require.Equal(
		f.t,
		press.FrameCount,
		f.requireEvent(talker, handset.EventBurstStored, press.Token, 3*time.Second).FrameCount,
	)
	return press
}

func awaitCall[T any](f *fixture, call func(func()), start func(done func(T, error))) (value T, err error) {
	f.t.Helper()
	isDone := false
	call(func() { start(func(result T, failure error) { value, err, isDone = result, failure, true }) })
	f.requireWithin(10*time.Second, func() bool { return isDone })
	return value, err
}

func (f *recordingFixture) download(listener *sim.Handset, token uint64) ([][]byte, error) {
	f.t.Helper()
	return awaitCall(f.fixture, listener.Call, func(done func([][]byte, error)) {
		listener.Core.Recordings().Download(f.group.Name, token, func(_ *wire.BurstInfo, frames [][]byte, err error) {
			done(frames, err)
		})
	})
}

func (f *recordingFixture) requireDownload(listener *sim.Handset, press *sim.Press) [][]byte {
	f.t.Helper()
	frames, err := f.download(listener, press.Token)
	require.NoError(f.t, err)
	require.Len(f.t, frames, press.FrameCount)
	require.True(f.t, listener.VerifyRecording(f.group.Name, press.Token, frames), "a payload is not the talker's")
	return frames
}

func (f *recordingFixture) findRunningServer() *sim.Server {
	return f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)]
}

func (f *recordingFixture) search(search query.Request) (query.Page, error) {
	f.t.Helper()
	server := f.findRunningServer()
	return awaitCall(
		f.fixture,
		server.Call,
		func(done func(query.Page, error)) { server.Node.Recordings.Queries.Search(search, done) },
	)
}

func (f *recordingFixture) fetchDelivery(token uint64, name string) receipt.Delivery {
	f.t.Helper()
	server := f.findRunningServer()
	delivery, err := awaitCall(f.fixture, server.Call, func(done func(receipt.Delivery, error)) {
		server.Node.Recordings.Receipts.FetchDelivery(f.group.Name, token, name, done)
	})
	require.NoError(f.t, err)
	return delivery
}

func (f *recordingFixture) listStorageServers(press *sim.Press) []*sim.Server {
	return f.ListStorageServers(f.group.Name, press.Token, press.FrameCount)
}

// isInTwoSites reports whether running servers of two sites keep each of presses.
func (f *recordingFixture) isInTwoSites(presses ...*sim.Press) bool {
	return !slices.ContainsFunc(presses, func(press *sim.Press) bool {
		sites := map[string]bool{}
		for _, storageServer := range f.listStorageServers(press) {
			if storageServer.IsRunning() {
				sites[storageServer.Site()] = true
			}
		}
		return len(sites) < 2
	})
}

// flushCaches runs until no server has an earlier burst in memory.
func (f *recordingFixture) flushCaches() { f.RunFor(40 * time.Second) }

func (f *recordingFixture) fetch(server *sim.Server, token uint64) (query.Recording, error) {
	f.t.Helper()
	return awaitCall(f.fixture, server.Call, func(done func(query.Recording, error)) {
		server.Node.Recordings.Queries.Fetch(f.group.Name, token, done)
	})
}

func (f *recordingFixture) requireFetchThroughEveryServer(presses ...*sim.Press) {
	f.t.Helper()
	for _, server := range f.Servers {
		for _, press := range presses {
			if server.IsHealthy() {
				fetched, err := f.fetch(server, press.Token)
				require.NoError(f.t, err, "through %s", server.Name())
				require.Len(f.t, fetched.Frames, press.FrameCount)
				require.True(f.t, f.members[1].VerifyRecording(f.group.Name, press.Token, fetched.Frames))
			}
		}
	}
}

func (f *recordingFixture) sumStats(selectCounter func(recording.Stats) uint64) (sum uint64) {
	for _, server := range f.Servers {
		sum += selectCounter(server.Node.Recordings.Stats())
	}
	return sum
}

func (f *recordingFixture) countBroadcasts() uint64 {
	return f.sumStats(func(stats recording.Stats) uint64 { return stats.Broadcasts })
}

// countCalls returns the calls about recordings that the servers make during run.
func (f *recordingFixture) countCalls(run func()) uint64 {
	selectCalls := func(stats recording.Stats) uint64 { return stats.Calls }
	initialCount := f.sumStats(selectCalls)
	run()
	return f.sumStats(selectCalls) - initialCount
}

// moveRange adds servers until the group's range has none of its present replicas.
func (f *recordingFixture) moveRange() {
	f.t.Helper()
	original := f.ListReplicas(f.group)
	isOriginal := func(replica *sim.Server) bool { return slices.Contains(original, replica) }
	for index := 0; slices.ContainsFunc(f.ListReplicas(f.group), isOriginal); index++ {
		require.Less(f.t, index, 60, "the range does not leave its replicas")
		f.AddServer(index % 3)
		f.RunFor(3 * time.Second)
	}
}

// talkIntoDeadZone disconnects talker at its grant, and returns when its lease has ended at the servers too.
func (f *recordingFixture) talkIntoDeadZone(talker *sim.Handset) (*sim.Press, *sim.Fault) {
	press := f.startTalking(talker)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	f.requireWithin(5*time.Second, press.IsEnded)
	f.RunFor(2 * time.Second)
	return press, deadZone
}
