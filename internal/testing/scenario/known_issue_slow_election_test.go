package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func countRefusalsInElectionWithSlowDisk(t *testing.T, slowIndex int, latency time.Duration) int {
	f := startRefusalFixture(t, sim.Config{RangeCount: 16}, 20, 2)
	replicas := f.ListReplicas(f.groups[0])
	replicas[slowIndex].ExtraDiskLatency = latency
	f.InjectServerFault(workload.ActionKill, replicas[0])
	f.runPresses(5 * time.Second)
	return f.refusalCounts[handset.ReasonNoQuorum]
}

func TestPressesAreAcceptedDuringAnElectionThatNeedsWritesOf400Milliseconds(t *testing.T) {
	for slowIndex := 1; slowIndex <= 2; slowIndex++ {
		t.Run(fmt.Sprint("rank ", slowIndex), func(t *testing.T) {
			assert.Zero(t, countRefusalsInElectionWithSlowDisk(t, slowIndex, 400*time.Millisecond))
		})
	}
}

// The detection, a write in progress, the vote and the press take longer than the handset may wait.
func TestPressesAreAcceptedDuringAnElectionThatNeedsASlowDisk(t *testing.T) {
	refusalCount := countRefusalsInElectionWithSlowDisk(t, 1, 600*time.Millisecond)
	knownissue.ExpectFailure(t, "core-51", func(t knownissue.T) { assert.Zero(t, refusalCount) })
}
