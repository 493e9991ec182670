package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// remoteUser is the user of a gateway's handset.
type remoteUser struct{ silence time.Duration }

func (*remoteUser) ConfirmFrames(string, uint64, uint32) {}
func (u *remoteUser) GetSilence() time.Duration          { return u.silence }

func TestGatewayHandsetFollowsItsUser(t *testing.T) {
	const group = "north"
	f := startSmallGroup(t)
	gateway, user, latest := f.members[0], &remoteUser{}, map[handset.EventType]handset.Event{}
	gateway.OnEvent = func(event handset.Event) { latest[event.Type] = event }
	startHold := func(request handset.RequestID) handset.Event {
		user.silence = 0
		gateway.Call(func() {
			gateway.Core.SetRemoteUser(user)
			require.NoError(t, gateway.Core.Resume(group, request, handset.PriorityNormal, 0))
		})
		f.requireWithin(time.Minute, func() bool { return latest[handset.EventGranted].Request == request })
		return latest[handset.EventGranted]
	}

	// The user's upload completes a burst that was pre-empted while the gateway had only its start.
	grant := startHold(1)
	for range 10 {
		gateway.Call(func() { require.NoError(t, gateway.Core.SendFrame(group, []byte{1})) })
		f.RunFor(wire.FrameDuration)
	}
	next := f.members[1].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
	f.requireWithin(4*time.Second, next.IsGranted)
	f.RunFor(5 * time.Second)
	require.NotContains(t, latest, handset.EventBurstStored)
	gateway.Call(func() {
		gateway.Core.Recordings().Upload(group, grant.Token, grant.Ticket, 0, slices.Repeat([][]byte{{1}}, 30))
	})
	f.requireWithin(5*time.Second, func() bool { return latest[handset.EventBurstStored].FrameCount == 30 })

	// A short silence costs nothing, and a lasting one costs the floor.
	startHold(2)
	next = f.members[1].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	user.silence = time.Second
	f.RunFor(1500 * time.Millisecond)
	user.silence = 0
	f.RunFor(5 * time.Second)
	require.False(t, next.IsGranted())
	user.silence = time.Second
	f.requireWithin(4*time.Second, next.IsGranted)

	// A handset that does not know a request can release it.
	startHold(3)
	next = f.members[1].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	gateway.Call(func() {
		gateway.Core.Abandon(group)
		gateway.Core.ReleaseRequest(group, 3)
	})
	f.requireWithin(time.Second, next.IsGranted)
}

func TestRemoteUserReturnsToTheQueueByDecliningAPreemptedGrant(t *testing.T) {
	const group = "north"
	f := startSmallGroup(t)
	gateway, latest := f.members[0], map[handset.EventType]handset.Event{}
	gateway.OnEvent = func(event handset.Event) { latest[event.Type] = event }
	resume := func() { require.NoError(t, gateway.Core.Resume(group, 1, handset.PriorityNormal, 0)) }

	// The first gateway fails with the grant, so that the pre-emption is the first that the second one hears.
	gateway.Call(resume)
	f.requireWithin(time.Second, func() bool { return latest[handset.EventGranted].Token != 0 })
	lostToken := latest[handset.EventGranted].Token
	gateway.Call(func() { gateway.Core.Abandon(group) })
	emergency := f.members[1].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
	f.RunFor(300 * time.Millisecond)
	gateway.Call(resume)
	f.requireWithin(time.Second, func() bool { return latest[handset.EventRefused].Reason == handset.ReasonPreempted })
	require.Equal(t, lostToken, latest[handset.EventRefused].Token)
	f.RunFor(300 * time.Millisecond)
	require.False(t, emergency.IsGranted(), "the user may still hold the floor")

	gateway.Call(func() {
		gateway.Core.DeclineGrant(group, 1, lostToken)
		resume()
	})
	f.requireWithin(time.Second, emergency.IsGranted)
	f.requireWithin(3*time.Second, func() bool { return latest[handset.EventGranted].Token == lostToken+2 })
}
