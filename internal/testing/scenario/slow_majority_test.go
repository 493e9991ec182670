package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestPressesAreAcceptedWhileEveryMajorityHasASlowDisk(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{RangeCount: 16}, 20, 2)
	replicas := f.ListReplicas(f.groups[0])
	replicas[1].ExtraDiskLatency = 600 * time.Millisecond
	f.InjectServerFault(workload.ActionKill, replicas[0])
	f.RunFor(5 * time.Second)
	f.runPresses(20 * time.Second)
	assert.Zero(t, f.refusalCounts[handset.ReasonNoQuorum])
}

func TestUncommittedPressesOfOneHandsetTakeOnePositionInTheQueue(t *testing.T) {
	f := startSmallGroup(t)
	f.changeGroup(directory.GroupChange{QueueLimit: 2})
	f.startTalking(f.members[0])
	for _, server := range f.Servers {
		server.ExtraDiskLatency = 400 * time.Millisecond
	}
	for range 2 {
		cancelled := f.members[1].PressButton(f.group, sim.PressConfig{})
		f.RunFor(80 * time.Millisecond)
		cancelled.ReleaseButton()
	}
	repeated, other := f.members[1].PressButton(f.group, sim.PressConfig{}), f.members[2].PressButton(f.group, sim.PressConfig{})
	f.requireWithin(2*time.Second, func() bool { return repeated.IsQueued() && other.IsQueued() })
}
