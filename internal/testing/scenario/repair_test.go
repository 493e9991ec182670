package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The talker may have moved to another replica, and a burst of losses may have hit the uplink too.
func TestLastRepairRoundsReachEveryReplica(t *testing.T) {
	f := startSmallGroup(t)
	talker, listener := f.members[0], f.members[3]
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	initialCounts := map[string]uint64{}
	for _, replica := range f.ListReplicas(f.group) {
		initialCounts[replica.Site()] = replica.Node.Forwarder.Stats().NacksReceived
	}
	listener.Downlink.Blocked = true
	f.RunFor(420 * time.Millisecond)
	var otherCounts []int
	for _, replica := range f.ListReplicas(f.group) {
		nackCount := int(replica.Node.Forwarder.Stats().NacksReceived - initialCounts[replica.Site()])
		if replica.Site() == talker.Site() {
			require.Equal(t, 14, nackCount, "two early attempts, the final phase and the backoff")
		} else {
			otherCounts = append(otherCounts, nackCount)
		}
	}
	require.ElementsMatch(t, []int{7, 7}, otherCounts, "the final phase and the backoff")
}

// A late talker or server makes every listener ask for frames that are already on their way.
func TestNackThatCrossesItsFramesGetsFewerCopies(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	nearest := f.findNearestReplica(talker)
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	initial := nearest.Node.Forwarder.Stats()
	for range 3 {
		nearest.Pause()
		f.RunFor(120 * time.Millisecond)
		nearest.Resume()
		f.RunFor(16 * time.Second)
	}
	final := nearest.Node.Forwarder.Stats()
	require.Greater(t, final.NacksReceived, initial.NacksReceived)
	require.Less(t, final.RepairsSent-initial.RepairsSent, 2*(final.NacksReceived-initial.NacksReceived))
	f.requireEveryFrame()
}
