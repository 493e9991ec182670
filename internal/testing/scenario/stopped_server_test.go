package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// The handsets are in no group when the server stops, so no route tells them to leave it.
func TestJoinDoesNotWaitForAServerThatStoppedAsPlanned(t *testing.T) {
	for name, stopServer := range map[string]func(*fixture){
		"restart": func(f *fixture) { f.InjectServerFault(sim.ActionRestart, f.Servers[0]) },
		"drain":   func(f *fixture) { f.DrainServer(f.Servers[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, 4)
			f.members, f.group = f.AddHandsets(20, handset.RelayConfig{}), &sim.Group{Name: "north"}
			for _, member := range f.members {
				f.group.Members = append(f.group.Members, member.Name())
			}
			require.NoError(t, f.StoreGroups(f.group))
			f.RunFor(time.Second)
			stopServer(f)
			f.requireWithin(time.Minute, func() bool { return !f.Servers[0].IsRunning() })
			f.RunFor(time.Second)
			for _, member := range f.members {
				member.JoinGroup(f.group)
			}
			f.RunFor(500 * time.Millisecond)
			for _, member := range f.members {
				require.True(t, member.IsReceiving(), member.Name())
			}
		})
	}
}
