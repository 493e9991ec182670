package scenario

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var recordingServerCount = flag.Int(
	"recording-servers",
	30,
	"the larger ring of TestAbnormalHoldsCostFewCallsAndThenNone",
)

func TestEveryServerFindsBurstsAfterServersAreAdded(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, RangeCount: 32})
	talker, listener := f.members[0], f.members[5]
	var groups []*sim.Group
	for index := range 12 {
		group, err := f.CreateGroup(fmt.Sprint("crew-", index), false, f.members)
		require.NoError(t, err)
		groups = append(groups, group)
	}
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	presses := map[*sim.Group]*sim.Press{}
	for _, f.group = range groups {
		clear(f.events)
		presses[f.group] = f.storeBurst(talker)
	}
	for site := range 3 {
		f.AddServer(site)
	}
	f.RunFor(time.Minute)
	deadZone.End()
	f.requireWithin(30*time.Second, func() bool {
		return len(f.listEvents(listener, handset.EventBurstMissed, 1)) == len(groups)
	})
	for _, f.group = range groups {
		f.requireFetchThroughEveryServer(presses[f.group])
	}
	assert.Zero(t, f.countBroadcasts())
}

func TestIndexIsRebuiltAfterARestore(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	server, rangeID := f.Servers[0], f.GetRangeID(f.group)
	backup, err := awaitCall(
		f.fixture,
		server.Call,
		func(done func([]byte, error)) { server.Node.Host.ExportRange(rangeID, done) },
	)
	require.NoError(t, err)
	press := f.storeBurst(f.members[0])
	f.moveRange()
	_, err = awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	f.RunFor(500 * time.Millisecond)
	f.requireFetchThroughEveryServer(press)
	f.flushCaches()
	broadcastCount := f.countBroadcasts()
	f.requireFetchThroughEveryServer(press)
	assert.Equal(t, broadcastCount, f.countBroadcasts())
}

func TestDispatcherFetchesWithoutAnyReplica(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	f.moveRange()
	f.flushCaches()
	f.InjectServerFault(workload.ActionKill, f.ListReplicas(f.group)...)
	f.requireFetchThroughEveryServer(press)
}

func TestAbnormalHoldsCostFewCallsAndThenNone(t *testing.T) {
	for _, serverCount := range []int{6, *recordingServerCount} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			f := startRecordedGroup(
				t,
				sim.Config{ServerCount: serverCount, Acceleration: sim.Acceleration{StubsCryptography: true}},
			)
			f.RunFor(20 * time.Second)
			callCount := f.countCalls(func() {
				f.startTalking(f.members[0])
				f.RunFor(time.Second)
				f.InjectHandsetFault(workload.ActionKill, f.members[0])
				f.RunFor(10 * time.Second)
				cancelled := f.members[1].PressButton(f.group, sim.PressConfig{CancelAfter: 50 * time.Millisecond})
				f.RunFor(30 * time.Second)
				require.Equal(t, handset.ReasonCancelled, cancelled.Reason)
			})
			t.Logf("%d calls", callCount)
			// For each of two holds, a listener causes at most four queries of three replicas.
			assert.LessOrEqual(t, int(callCount), 2*len(f.members)*4*3)
			assert.Zero(t, f.countCalls(func() { f.RunFor(2 * time.Minute) }))
		})
	}
}

func TestExpiredBurstsAreNeitherListedNorSought(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(60))})
	listener := f.members[5]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.storeBurst(f.members[0])
	f.storeBurst(f.members[1])
	f.RunFor(2 * time.Minute)
	deadZone.End()
	f.RunFor(30 * time.Second)
	reply, err := awaitCall(f.fixture, listener.Call, func(done func(*wire.ListReply, error)) {
		listener.Core.Recordings().List(f.group.Name, 0, done)
	})
	require.NoError(t, err)
	assert.Empty(t, reply.Bursts)
	assert.Zero(t, f.countCalls(func() { f.RunFor(time.Minute) }))
	assert.Zero(t, f.countBroadcasts())
}

func TestUploadToAnUnknownGroupCostsNoCall(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	outsider := f.AddHandset(sim.HandsetConfig{Name: "outsider"})
	f.observe(outsider)
	f.RunFor(20 * time.Second)
	assert.Zero(t, f.countCalls(func() {
		outsider.Call(func() { outsider.Core.Recordings().Upload("nowhere", 1, nil, 0, slices.Repeat([][]byte{{1}}, 5)) })
		f.requireEvent(outsider, handset.EventBurstNotStored, 1, time.Second)
	}))
}
