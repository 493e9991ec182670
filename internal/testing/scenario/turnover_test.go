package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestTurnoverWaitsOnlyUntilTheForwardedFramesExpire(t *testing.T) {
	f := startSmallGroup(t)
	f.InjectHandsetFault(workload.ActionPause, f.members[5]) // It confirms no end.
	f.members = f.members[:5]
	hold := f.startTalking(f.members[0])
	for index := range 24 {
		next := f.members[(index+1)%len(f.members)].PressButton(f.group, sim.PressConfig{})
		f.RunFor(time.Second + time.Duration(index)*7*time.Millisecond)
		hold.ReleaseButton()
		f.requireWithin(time.Second, next.IsGranted)
		hold = next
	}
	require.Less(t, f.requireEveryFrame().ReleaseToGrant.P50, 480.0)
}

func TestPreemptionWaitsForOnlyOneCommit(t *testing.T) {
	f := startSmallGroup(t)
	for index := range 12 {
		f.startTalking(f.members[index%len(f.members)])
		f.RunFor(time.Second + time.Duration(index)*7*time.Millisecond)
		config := sim.PressConfig{Priority: handset.PriorityEmergency, Duration: 200 * time.Millisecond}
		f.requireWithin(2*time.Second, f.members[(index+1)%len(f.members)].PressButton(f.group, config).IsEnded)
		f.RunFor(time.Second)
	}
	require.Less(t, f.requireEveryFrame().EmergencyToGrant.P50, 470.0)
}

func TestReplicaCrashAtTheReleaseLosesNoFrame(t *testing.T) {
	for delay := time.Duration(0); delay <= 100*time.Millisecond; delay += 20 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := startSmallGroup(t)
			hold := f.startTalking(f.members[0])
			f.enqueuePress(f.members[1])
			f.RunFor(time.Second)
			f.InjectServerFault(workload.ActionKill, f.findNearestReplica(f.members[0]))
			f.RunFor(delay)
			hold.ReleaseButton()
			f.RunFor(4 * time.Second)
			f.requireEveryFrame()
		})
	}
}

// A talker of a large group keeps its fan-out server, which must not hold back frames when it gets a replica.
func TestFanoutServerThatBecomesAReplicaKeepsAcceptingFrames(t *testing.T) {
	f := startCluster(t, 6)
	f.createGroup(false, f.AddHandsets(210, handset.RelayConfig{}))
	talker := f.members[0]
	draining := f.findNearestReplica(talker)
	f.startTalking(talker)
	f.RunFor(time.Second)
	f.requireWithin(20*time.Second, f.DrainServer(draining).IsEnded)
	f.RunFor(2 * time.Second)
	require.Zero(t, f.findNearestReplica(talker).Node.Endpoint.Stats().Drops[transport.DropUnauthorized])
	f.requireEveryFrame()
}
