package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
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
	f := startRefusalFixture(t, sim.Config{RangeCount: 1}, 10, 2)
	replicas := f.ListReplicas(f.groups[0])
	startStalls(replicas[1], 400*time.Millisecond)
	f.RunFor(3 * time.Second)
	f.InjectServerFault(workload.ActionIsolate, replicas[0])
	f.runPresses(5 * time.Second)
	knownissue.ExpectFailure(t, "stall-2", func(t knownissue.T) { assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum]) })
}
