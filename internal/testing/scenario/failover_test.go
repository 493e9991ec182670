package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/floor"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestControllerFaultKeepsHolderQueueAndEveryFrame(t *testing.T) {
	actions := []workload.Action{
		workload.ActionKill, workload.ActionPause, workload.ActionIsolate, workload.ActionWipe, workload.ActionRollback,
		sim.ActionIsolateInbound, sim.ActionIsolateOutbound, sim.ActionStallDisk, sim.ActionFillDisk, sim.ActionRestart,
	}
	for _, action := range actions {
		for site := range 3 {
			t.Run(fmt.Sprintf("%s/talker_site_%d", action, site), func(t *testing.T) {
				f := startSmallGroup(t)
				holder, queued := f.startTalking(f.members[site]), f.enqueuePress(f.members[3])
				f.RunFor(2 * time.Second)
				f.InjectServerFault(action, f.FindController(f.group)).EndAfter(4 * time.Second)
				f.RunFor(12 * time.Second)
				require.False(t, holder.IsEnded() || queued.IsEnded())
				holder.ReleaseButton()
				f.requireWithin(700*time.Millisecond, queued.IsGranted)
				require.Equal(t, holder.Token+1, queued.Token)
				f.requireEveryFrame()
			})
		}
	}
}

func TestGrantsResumeWithinOneSecond(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionIsolate} {
		t.Run(string(action), func(t *testing.T) {
			f := startSmallGroup(t)
			f.InjectServerFault(action, f.FindController(f.group))
			f.startTalking(f.members[0])
			f.RunFor(time.Second)
			f.requireEveryFrame()
		})
	}
}

func TestDrainOfEveryReplicaLosesNoFrame(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	var drains []*sim.Fault
	for _, replica := range f.ListReplicas(f.group) {
		drains = append(drains, f.DrainServer(replica))
	}
	for _, drain := range drains {
		f.requireWithin(20*time.Second, drain.IsEnded)
	}
	f.RunFor(time.Second)
	require.False(t, holder.IsEnded())
	f.requireEveryFrame()
}

func TestAddressChangesKeepTheCall(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	for _, moved := range f.members[:2] {
		f.RunFor(2 * time.Second)
		moved.ChangeAddress() // As by a NAT: the handset is not told.
	}
	f.RunFor(4 * time.Second)
	require.False(t, holder.IsEnded())
	f.requireEveryFrame()
}

func TestFirstFrameIsPlayedAfterAnIdleHour(t *testing.T) {
	f := startSmallGroup(t)
	f.RunFor(time.Hour)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	require.Less(t, f.requireEveryFrame().PressToEar.Max, 400.0)
}

func TestListenerUsesAnotherPathWhenTheTalkersReplicaCannotReachIt(t *testing.T) {
	f := startSmallGroup(t)
	for _, replica := range f.ListReplicas(f.group) {
		if replica.Site() == f.members[0].Site() {
			f.Block(replica.Host, f.members[1].Host)
		}
	}
	f.RunFor(17 * time.Second)
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.requireEveryFrame()
}

func TestListenerWithoutDownlinkReportsTheFailure(t *testing.T) {
	f := startSmallGroup(t)
	var events []handset.EventType
	f.members[0].OnEvent = func(event handset.Event) { events = append(events, event.Type) }
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[0]).EndAfter(20 * time.Second)
	f.RunFor(22 * time.Second)
	require.Equal(t, []handset.EventType{handset.EventInterrupted, handset.EventDisconnected}, events[:2])
	require.ElementsMatch(t, []handset.EventType{handset.EventJoined, handset.EventConnected}, events[2:])
}

func TestPressBypassesBothFailedFanoutServers(t *testing.T) {
	f := startCluster(t, 18)
	f.createGroup(false, f.AddHandsets(100, handset.RelayConfig{}))
	failed := slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool {
		return slices.Contains(f.ListReplicas(f.group), server)
	})
	require.GreaterOrEqual(t, len(failed), 2)
	f.InjectServerFault(workload.ActionKill, failed...)
	var presses []*sim.Press
	for _, member := range f.members[:12] {
		presses = append(presses, member.PressButton(f.group, sim.PressConfig{}))
	}
	f.RunFor(2 * time.Second)
	for _, press := range presses {
		require.NotEqual(t, handset.ReasonNoQuorum, press.Reason)
	}
}

func TestNewControllerSkipsQueuedHandsetsThatItNeverHeard(t *testing.T) {
	f := startSmallGroup(t)
	hold := f.startTalking(f.members[0])
	f.enqueuePress(f.members[1])
	f.enqueuePress(f.members[2])
	f.InjectHandsetFault(workload.ActionKill, f.members[1], f.members[2])
	f.InjectServerFault(workload.ActionKill, f.FindController(f.group))
	f.RunFor(5 * time.Second)
	hold.ReleaseButton()
	f.RunFor(500 * time.Millisecond)
	// The leadership has just moved again, so the first handset still has its turn.
	f.requireWithin(floor.LeaseDuration+time.Second, f.members[3].PressButton(f.group, sim.PressConfig{}).IsGranted)
	f.requirePromises()
}

// A retransmitted handshake leaves the talker's clock bounds wide for one round trip.
func TestRetransmittedHandshakeWithTheTalkersReplicaLosesNoFrame(t *testing.T) {
	for lossDuration := 100 * time.Millisecond; lossDuration < 400*time.Millisecond; lossDuration += 30 * time.Millisecond {
		t.Run(lossDuration.String(), func(t *testing.T) {
			f := startSmallGroup(t)
			controller := f.FindController(f.group)
			talker := f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() == controller.Site() })]
			f.startTalking(talker)
			f.RunFor(3 * time.Second)
			outage := f.InjectServerFault(workload.ActionKill, controller)
			f.RunFor(2 * time.Second)
			f.Block(controller.Host, talker.Host)
			outage.End()
			f.RunFor(time.Second) // The listeners subscribe again.
			f.Unblock(controller.Host, talker.Host)
			f.RunFor(30 * time.Millisecond) // The talker learns of the restart, but gets no handshake response.
			f.Block(controller.Host, talker.Host)
			f.RunFor(lossDuration)
			f.Unblock(controller.Host, talker.Host)
			f.RunFor(3 * time.Second)
			f.requireEveryFrame()
		})
	}
}
