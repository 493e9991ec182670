package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// recordFloorStatuses collects the statuses that are sent to receiver from now on. It needs StubsCryptography.
func (f *fixture) recordFloorStatuses(receiver *sim.Handset) *[]*wire.FloorStatus {
	var statuses []*wire.FloorStatus
	f.Filter = func(packet simnet.Packet) bool {
		transport.VisitMessages(packet.Datagram, func(kind wire.Kind, payload []byte) {
			if packet.Destination == receiver.Host && kind == wire.KindFloorStatus {
				status := &wire.FloorStatus{}
				require.NoError(f.t, proto.Unmarshal(payload, status))
				statuses = append(statuses, status)
			}
		})
		return true
	}
	return &statuses
}

func TestDelayedRefusalDoesNotEndAnAcknowledgedRequest(t *testing.T) {
	for reason, refusingChange := range map[handset.Reason]directory.GroupChange{
		handset.ReasonQueueFull:   {QueueLimit: 1},
		handset.ReasonReceiveOnly: {Members: []directory.MemberSpec{{Name: "handset-2", ReceiveOnly: true}}},
	} {
		t.Run(string(reason), func(t *testing.T) {
			f := startConfiguredCluster(t, sim.Config{Seed: *defaultSeed, ServerCount: 6, Acceleration: sim.Acceleration{StubsCryptography: true}})
			f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
			f.changeGroup(refusingChange)
			holder, first := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
			requester := f.members[2]
			requester.Downlink.Profile.Delay += time.Second
			statuses := f.recordFloorStatuses(requester)
			press := requester.PressButton(f.group, sim.PressConfig{})
			f.RunFor(150 * time.Millisecond) // The refusal of the first copy is under way.
			first.ReleaseButton()
			f.changeGroup(directory.GroupChange{Members: directory.NewMembers(requester.Name())})
			leader := f.FindController(f.group) // It repeats its refusal, so only its successor accepts a copy.
			leader.Call(func() { leader.Node.Overlay.SetState(overlay.StateStopping) })
			f.RunFor(150 * time.Millisecond)
			requester.SetLink(wideAreaLink)
			f.requireWithin(600*time.Millisecond, press.IsQueued)
			f.RunFor(2 * time.Second)
			// A leader of f440436 accepts the copy itself, so its refusal has the present epoch.
			refusal, sentCount := (*statuses)[0], len(*statuses)
			require.Equal(t, wire.FloorPhase_FLOOR_PHASE_ENDED, refusal.Phase)
			refusal.Epoch = (*statuses)[sentCount-1].Epoch
			for _, proxy := range f.Servers {
				leader.Call(func() { leader.Node.Overlay.SendProto(proxy.ID, wire.KindFloorStatus, refusal) })
			}
			f.RunFor(500 * time.Millisecond)
			require.True(t, slices.ContainsFunc((*statuses)[sentCount:], func(sent *wire.FloorStatus) bool { return proto.Equal(sent, refusal) }))
			require.Empty(t, press.Reason)
			holder.ReleaseButton()
			f.requireWithin(time.Second, press.IsGranted)
		})
	}
}

func TestHolderLearnsThatARestoreHasReturnedItToTheQueue(t *testing.T) {
	f := startSmallGroup(t)
	first := f.startTalking(f.members[0])
	second := f.members[1].PressButton(f.group, sim.PressConfig{})
	f.requireWithin(time.Second, second.IsQueued)
	restore := f.backUpRange()
	first.ReleaseButton()
	f.requireWithin(time.Second, second.IsGranted)
	restore()
	f.requireWithin(1500*time.Millisecond, second.IsEnded)
	require.Equal(t, handset.ReasonRestored, second.Reason)
}

func TestGrantAfterRestoreWaitsForTheHoldThatTheBackupLacks(t *testing.T) {
	f := startSmallGroup(t)
	restore := f.backUpRange()
	holder := f.startTalking(f.members[0])
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[0])
	restore()
	next := f.members[1].PressButton(f.group, sim.PressConfig{})
	f.requireWithin(5*time.Second, next.IsGranted)
	require.True(t, holder.IsEnded())
	require.Less(t, holder.EndTime, next.GrantTime)
}

func TestControllerEndsAHoldThatExceedsALoweredMaximumBurst(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	f.changeGroup(directory.GroupChange{MaxBurstMillis: 1000})
	f.requireWithin(5*time.Second, holder.IsEnded)
	require.Equal(t, handset.ReasonMaxBurst, holder.Reason)
}

// backUpRange exports the range of the group, and returns the function that imports that backup.
func (f *fixture) backUpRange() (restore func()) {
	server, rangeID := f.Servers[0], f.GetRangeID(f.group)
	var backup []byte
	server.Call(func() { server.Node.Host.ExportRange(rangeID, func(snapshot []byte, _ error) { backup = snapshot }) })
	f.requireWithin(time.Second, func() bool { return backup != nil })
	return func() {
		isRestored := false
		server.Call(func() { server.Node.Host.ImportRange(rangeID, backup, func(err error) { isRestored = err == nil }) })
		f.requireWithin(time.Second, func() bool { return isRestored })
	}
}
