package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// One of the three servers fails unnoticed, so it is the latest entry of about a third of the joins.
func TestJoinInADeadZoneSucceedsWhenCoverageReturns(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	second := &sim.Group{Name: "second", Members: f.group.Members}
	require.NoError(t, f.StoreGroups(second))
	outage := f.InjectPartition(nil, f.members)
	for _, member := range f.members {
		member.JoinGroup(second)
	}
	f.InjectServerFault(workload.ActionKill, f.Servers[0])
	f.RunFor(10 * time.Second)
	joinedCount := 0
	for _, member := range f.members {
		member.OnEvent = func(event handset.Event) {
			if event.Type == handset.EventJoined && event.Group == second.Name {
				joinedCount++
			}
		}
	}
	outage.End()
	f.RunFor(1500 * time.Millisecond)
	require.Equal(t, len(f.members), joinedCount)
}
