package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
