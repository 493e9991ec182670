package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startStalls repeatedly stalls server for stallDuration, with 20 ms between two stalls.
func startStalls(server *sim.Server, stallDuration time.Duration) {
	server.Stall(stallDuration)
	server.CallAfter(stallDuration+20*time.Millisecond, func() { startStalls(server, stallDuration) })
}

// countRefusalsAfterIsolation isolates one follower for 10 s, and stalls the other from the last second of that on.
// It counts only presses that follow the isolation, when the leader and the first follower could form a majority.
func countRefusalsAfterIsolation(t *testing.T, durableMarkerCount int) int {
	f := startRefusalFixture(t, sim.Config{RangeCount: 1, DurableMarkerCount: durableMarkerCount}, 10, 2)
	replicas := f.ListReplicas(f.groups[0])
	f.InjectServerFault(workload.ActionIsolate, replicas[1]).EndAfter(10 * time.Second)
	f.RunFor(9 * time.Second)
	startStalls(replicas[2], 1500*time.Millisecond)
	f.RunFor(3 * time.Second)
	f.runPresses(8 * time.Second)
	return f.refusalCounts[handset.ReasonNoQuorum]
}

func TestStallingVoterCausesNoRefusalAfterAnIsolationWithDurableMarkers(t *testing.T) {
	assert.Zero(t, countRefusalsAfterIsolation(t, 3))
}

func TestStallingVoterCausesNoRefusalAfterAnIsolationWithoutDurableMarkers(t *testing.T) {
	assert.Zero(t, countRefusalsAfterIsolation(t, 0))
}

func TestPressesAreAcceptedDuringAnElectionThatNeedsAStallingVoter(t *testing.T) {
	for stallingIndex := 1; stallingIndex <= 2; stallingIndex++ {
		for phase := time.Duration(0); phase < 400*time.Millisecond; phase += 100 * time.Millisecond {
			t.Run(fmt.Sprint("rank ", stallingIndex, " at ", phase), func(t *testing.T) {
				f := startRefusalFixture(t, sim.Config{RangeCount: 1}, 10, 2)
				replicas := f.ListReplicas(f.groups[0])
				hold := f.startTalking(f.members[0])
				startStalls(replicas[stallingIndex], 400*time.Millisecond)
				f.RunFor(3*time.Second + phase)
				f.InjectServerFault(workload.ActionIsolate, replicas[0])
				f.runPresses(5 * time.Second)
				f.RunFor(2 * time.Second)
				assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum])
				assert.Empty(t, hold.Reason)
			})
		}
	}
}

// Its stalls exceed the least time for which a leader waits, and a transfer to it would need three of them.
func TestLeaderStaysWhileItsOnlyFollowerKeepsStalling(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{RangeCount: 1}, 10, 2)
	replicas := f.ListReplicas(f.groups[0])
	startStalls(replicas[0], 1300*time.Millisecond)
	f.runPresses(5 * time.Second)
	leader := f.FindController(f.groups[0])
	require.NotEqual(t, replicas[0].Name(), leader.Name())
	term := leader.Node.Host.GetRange(0).Term()
	f.InjectServerFault(workload.ActionKill, replicas[3-slices.Index(replicas, leader)])
	f.runPresses(20 * time.Second)
	assert.Equal(t, term, leader.Node.Host.GetRange(0).Term())
	assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum])
}
