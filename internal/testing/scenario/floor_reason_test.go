package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestSimultaneousPressesAtAnIdleFloorFillTheWholeQueue(t *testing.T) {
	f := startSmallGroup(t)
	f.changeGroup(directory.GroupChange{QueueLimit: 4})
	reasons := recordReasons(f.members...)
	for _, member := range f.members {
		member.PressButton(f.group, sim.PressConfig{})
	}
	f.RunFor(time.Second)
	require.Equal(t, []handset.Reason{handset.ReasonQueueFull}, *reasons)
}

func TestEmergencyWithoutAMajorityPreemptsNobody(t *testing.T) {
	f := startSmallGroup(t)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	reasons := recordReasons(f.members[0])
	f.InjectServerFault(workload.ActionKill, f.ListReplicas(f.group)[1:]...)
	f.members[1].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
	f.RunFor(4 * time.Second)
	require.Equal(t, []handset.Reason{handset.ReasonLeaseExpired}, *reasons)
}

// A copy of a refused press enters the queue, and the handset does not learn of that.
func TestOwnRefusedRequestDoesNotFillTheQueue(t *testing.T) {
	f := startSmallGroup(t)
	f.changeGroup(directory.GroupChange{QueueLimit: 1})
	f.startTalking(f.members[0])
	first, requester := f.enqueuePress(f.members[1]), f.members[2]
	refused := requester.PressButton(f.group, sim.PressConfig{})
	f.RunFor(time.Millisecond)
	requester.Uplink.Profile.Delay += 500 * time.Millisecond
	f.requireWithin(200*time.Millisecond, refused.IsEnded)
	first.ReleaseButton()
	requester.Downlink.Profile.Delay = time.Hour
	f.RunFor(time.Second)
	requester.SetLink(wideAreaLink)
	f.enqueuePress(requester)
}
