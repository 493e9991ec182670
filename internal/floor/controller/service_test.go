package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/grouptest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// enqueuePress returns a press of one second once it is queued.
func enqueuePress(s *grouptest.Simulation, requester *sim.Handset, priority handset.Priority) *sim.Press {
	press := requester.PressButton(s.Group, sim.PressConfig{Priority: priority, Duration: time.Second})
	s.RequireWithin(time.Second, press.IsQueued)
	return press
}

func TestQueueIsGrantedByPriorityAndThenByArrival(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{MemberCount: 4})
	holder := s.AcquireFloor(s.Members[0], sim.PressConfig{Duration: 2 * time.Second})
	earlier := enqueuePress(s, s.Members[1], handset.PriorityNormal)
	later := enqueuePress(s, s.Members[2], handset.PriorityNormal)
	high := enqueuePress(s, s.Members[3], handset.PriorityHigh)
	s.RequireWithin(10*time.Second, later.IsEnded)

	expectedOrder := []*sim.Press{holder, high, earlier, later}
	for index, previous := range expectedOrder[:3] {
		assert.Equal(t, handset.ReasonReleased, previous.Reason)
		assert.Equal(t, previous.Token+1, expectedOrder[index+1].Token)
		assert.Greater(t, expectedOrder[index+1].GrantTime, previous.EndTime)
	}
}

func TestFullQueueRefusesANormalPressButAnEmergencyPreemptsTheHolder(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	s.ChangeGroup(directory.GroupChange{QueueLimit: 1})
	holder := s.AcquireFloor(s.Members[0], sim.PressConfig{})
	queued := enqueuePress(s, s.Members[1], handset.PriorityNormal)

	refused := s.Members[2].PressButton(s.Group, sim.PressConfig{})
	s.RequireWithin(time.Second, refused.IsEnded)
	assert.Equal(t, handset.ReasonQueueFull, refused.Reason)

	emergency := s.AcquireFloor(s.Members[2], sim.PressConfig{Priority: handset.PriorityEmergency})
	assert.Equal(t, handset.ReasonPreempted, holder.Reason)
	assert.Greater(t, emergency.GrantTime, holder.EndTime)
	assert.False(t, queued.IsEnded())
}

func TestRenewalsExtendAHoldUntilTheLeaseOfADisconnectedHolderExpires(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	holder := s.AcquireFloor(s.Members[0], sim.PressConfig{})
	next := enqueuePress(s, s.Members[1], handset.PriorityNormal)
	s.RunFor(3 * floor.LeaseDuration)
	require.False(t, holder.IsEnded())

	s.InjectHandsetFault(sim.ActionDisconnect, s.Members[0])
	s.RequireWithin(floor.LeaseDuration+floor.MaxFrameLifetime, next.IsGranted)
	assert.Equal(t, handset.ReasonLeaseExpired, holder.Reason)
	assert.Greater(t, next.GrantTime, holder.EndTime)
	assert.EqualValues(t, 1, s.FindController(s.Group).Node.Controller.Stats().LeaseExpiries)
}

func TestHoldAndQueueSurviveACrashOfTheController(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	holder := s.AcquireFloor(s.Members[0], sim.PressConfig{Duration: 2 * floor.LeaseDuration})
	next := enqueuePress(s, s.Members[1], handset.PriorityNormal)
	s.InjectServerFault(workload.ActionKill, s.FindController(s.Group))
	s.RequireWithin(3*floor.LeaseDuration, next.IsGranted)
	assert.Equal(t, handset.ReasonReleased, holder.Reason)
	assert.Equal(t, holder.Token+1, next.Token)
}

func TestControllerWithoutAMajorityRenewsNoLease(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	holder := s.AcquireFloor(s.Members[0], sim.PressConfig{})
	next := enqueuePress(s, s.Members[1], handset.PriorityNormal)
	partitionTime := s.Now()
	s.InjectPartition([]*sim.Server{s.FindController(s.Group)}, s.Members[:1])
	s.RequireWithin(3*floor.LeaseDuration, next.IsGranted)
	assert.Equal(t, handset.ReasonLeaseExpired, holder.Reason)
	assert.LessOrEqual(t, holder.EndTime, partitionTime+floor.LeaseDuration)
	assert.Greater(t, next.GrantTime, holder.EndTime, "the new controller waits for the old controller's lease")
}

func TestFollowerForwardsRequestsToTheController(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	replicas := s.ListReplicas(s.Group)
	s.CutAccess(replicas[0], s.Members[:1])
	s.AcquireFloor(s.Members[0], sim.PressConfig{})
	var forwardedCount uint64
	for _, follower := range replicas[1:] {
		forwardedCount += follower.Node.Controller.Stats().RequestsForwarded
		assert.Zero(t, follower.Node.Controller.Stats().Grants)
	}
	assert.Positive(t, forwardedCount)
	assert.EqualValues(t, 1, replicas[0].Node.Controller.Stats().Grants)
}

func TestNextHoldWaitsForFrameExpiryUnlessEveryListenerConfirmsTheEnd(t *testing.T) {
	measureTurnover := func(isListenerDisconnected bool) (turnover time.Duration, confirmedEndCount uint64) {
		s := grouptest.Start(t, grouptest.Config{})
		holder := s.AcquireFloor(s.Members[0], sim.PressConfig{Duration: time.Second})
		next := enqueuePress(s, s.Members[1], handset.PriorityNormal)
		if isListenerDisconnected {
			s.InjectHandsetFault(sim.ActionDisconnect, s.Members[2])
		}
		s.RequireWithin(3*time.Second, next.IsGranted)
		return next.GrantTime - holder.EndTime, s.FindController(s.Group).Node.Controller.Stats().ConfirmedEnds
	}
	const playoutLimit = 400 * time.Millisecond

	turnover, confirmedEndCount := measureTurnover(false)
	assert.Less(t, turnover, playoutLimit)
	assert.EqualValues(t, 1, confirmedEndCount)

	turnover, confirmedEndCount = measureTurnover(true)
	assert.GreaterOrEqual(t, turnover, playoutLimit)
	assert.Zero(t, confirmedEndCount)
}

func TestRevokeHolderEndsOnlyTheHoldWithTheGivenToken(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	earlier := s.AcquireFloor(s.Members[0], sim.PressConfig{Duration: time.Second})
	current := enqueuePress(s, s.Members[1], handset.PriorityNormal)
	s.RequireWithin(3*time.Second, current.IsGranted)
	follower := s.ListReplicas(s.Group)[1]
	revokeHolder := func(token uint64) string {
		holder, err := grouptest.Call(s, follower, func(done func(string, error)) {
			follower.Node.Controller.RevokeHolder(grouptest.GroupID, token, done)
		})
		require.NoError(t, err)
		s.RunFor(200 * time.Millisecond)
		return holder
	}
	assert.Empty(t, revokeHolder(earlier.Token))
	assert.False(t, current.IsEnded())
	assert.Equal(t, s.Members[1].Name(), revokeHolder(current.Token))
	assert.Equal(t, handset.ReasonRevoked, current.Reason)
}

func TestStampFramesAcceptsOnlyTheGranteeAndLimitsTheExpiry(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	token := s.AcquireFloor(s.Members[0], sim.PressConfig{}).Token
	replica := s.ListReplicas(s.Group)[1]
	stampFrame := func(talker *sim.Handset, token uint64) (grantee *wire.FloorEntry, lifetime time.Duration) {
		batch := &wire.FrameBatch{
			Group: grouptest.GroupID, Token: token, Talker: []byte(talker.Name()),
			Frames: []wire.Frame{{Expiry: replica.Now().Add(time.Hour)}},
		}
		replica.Call(func() { grantee = replica.Node.Controller.StampFrames(batch) })
		return grantee, batch.Frames[0].Expiry.Sub(replica.Now())
	}
	grantee, lifetime := stampFrame(s.Members[0], token)
	assert.Equal(t, s.Members[0].Name(), grantee.GetHandset())
	assert.LessOrEqual(t, lifetime, floor.MaxFrameLifetime)

	grantee, _ = stampFrame(s.Members[1], token)
	assert.Nil(t, grantee, "another talker")
	grantee, _ = stampFrame(s.Members[0], token+1)
	assert.Nil(t, grantee, "another token")
}
