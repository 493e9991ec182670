package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// The listener's primary cannot connect to the restarted replica, so its route still omits that one.
func TestListenerWhosePrimaryMissedARestartHearsTheRestartedReplica(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink}, 3)
	replicas := f.ListReplicas(f.group)
	f.InjectServerFault(sim.ActionIsolateOutbound, replicas[1])
	f.RunFor(3 * time.Second)
	f.InjectServerFault(sim.ActionRestart, replicas[2]).EndAfter(30 * time.Millisecond)
	f.RunFor(2 * time.Second)
	f.startTalking(f.findMemberInSite(replicas[2].Site()))
	f.RunFor(500 * time.Millisecond)
	pause := f.measureLongestPause(f.findMemberInSite(replicas[1].Site()), 4*time.Second)
	assert.LessOrEqual(t, pause, 200*time.Millisecond)
}

// The talker cannot reach one of the remaining replicas, and the listeners cannot reach the other.
func TestRestartWhileListenersCannotReachAReplicaKeepsThePlannedGap(t *testing.T) {
	t.Parallel()
	link := netem.Profile{Delay: 90 * time.Millisecond, Jitter: 30 * time.Millisecond}
	seed := findFailingSeed(60, func(seed uint64) bool {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 6, HandsetLink: link, SiteDelay: 15 * time.Millisecond})
		replicas := f.ListReplicas(f.group)
		talker, listener := f.findMemberInSite(replicas[2].Site()), f.findMemberInSite(replicas[1].Site())
		f.startTalking(talker)
		f.RunFor(time.Second)
		f.CutAccess(replicas[0], []*sim.Handset{talker})
		f.CutAccess(replicas[1], []*sim.Handset{listener, f.findMemberInSite(replicas[0].Site())})
		require.Less(t, f.measureLongestPause(listener, time.Second), 200*time.Millisecond)
		f.InjectServerFault(sim.ActionRestart, replicas[2]).EndAfter(time.Second)
		return f.measureLongestPause(listener, 3*time.Second) > 200*time.Millisecond
	})
	assert.Zero(t, seed, "the seed with a gap above 200 ms")
}
