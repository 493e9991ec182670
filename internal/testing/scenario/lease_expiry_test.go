package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/floor"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startHoldOnThreeServers returns a group whose only member has held the floor for 1.2 s.
func startHoldOnThreeServers(t *testing.T, seed uint64, diskLatency time.Duration) (*fixture, *sim.Press) {
	cluster, err := sim.NewCluster(sim.Config{
		Seed: seed, ServerCount: 3, RangeCount: 1, SiteDelay: 15 * time.Millisecond, DiskLatency: diskLatency,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(1, handset.RelayConfig{}))
	press := f.startTalking(f.members[0])
	f.RunFor(1200 * time.Millisecond)
	return f, press
}

// isHoldExpiredByLoss reports whether a hold ends when its controller's link and then its talker's lose lossPercent.
func isHoldExpiredByLoss(t *testing.T, seed uint64, lossPercent float64) bool {
	lossyLink := netem.Profile{Jitter: 200 * time.Millisecond, LossPercent: lossPercent, LossBurst: 3}
	f, press := startHoldOnThreeServers(t, seed, 20*time.Millisecond)
	f.FindController(f.group).SetLink(lossyLink)
	f.RunFor(time.Second)
	f.members[0].SetLink(lossyLink)
	f.RunFor(floor.LeaseDuration)
	if press.Reason != "" {
		require.Equal(t, handset.ReasonLeaseExpired, press.Reason)
	}
	return press.Reason != ""
}

// Renewals that back off regardless of the remaining lease lose about one hold in ten. With a renewal every 80 ms
// one in 50 expires. No lease survives every run of losses.
func TestMostHoldsSurviveLossyLinksOfTheirControllerAndTheirTalker(t *testing.T) {
	t.Parallel()
	const maxSeed = 300
	expiredCount := 0
	for seed := uint64(1); seed <= maxSeed; seed++ {
		if isHoldExpiredByLoss(t, seed, 55) {
			expiredCount++
		}
	}
	t.Log("expired holds:", expiredCount)
	require.LessOrEqual(t, expiredCount, maxSeed/150)
}

// No hold survives a pause of two leases, although only a small part of it precedes the lease's deadline.
func TestCheckerPermitsExpiryInALongPauseThatBeginsDuringAFailover(t *testing.T) {
	t.Parallel()
	const maxSeed = 100
	violationCount := 0
	for seed := uint64(1); seed <= maxSeed && violationCount == 0; seed++ {
		f, press := startHoldOnThreeServers(t, seed, 150*time.Millisecond)
		f.InjectServerFault(workload.ActionIsolate, f.FindController(f.group))
		f.RunFor(time.Second)
		require.Empty(t, press.Reason)
		f.InjectHandsetFault(workload.ActionPause, f.members[0]).EndAfter(2 * floor.LeaseDuration)
		f.RunFor(3 * floor.LeaseDuration)
		require.Equal(t, handset.ReasonLeaseExpired, press.Reason)
		violationCount = f.checkHistory().ViolationsByRule["call_ended"]
	}
	require.Zero(t, violationCount)
}
