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

func TestPressesAreAcceptedDuringAnElectionThatNeedsASlowDisk(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{RangeCount: 16}, 20, 2)
	replicas := f.ListReplicas(f.groups[0])
	replicas[1].ExtraDiskLatency = 600 * time.Millisecond
	f.InjectServerFault(workload.ActionKill, replicas[0])
	f.runPresses(5 * time.Second)
	knownissue.ExpectFailure(t, "core-51", func(t knownissue.T) { assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum]) })
}
