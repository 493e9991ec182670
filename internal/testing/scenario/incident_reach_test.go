package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

func (f *fixture) fetchUnreachedMembers() (names []string) {
	server, isDone := f.Servers[0], false
	server.Call(func() {
		server.Node.Directory.FetchIncident(f.group.Name, func(incident directory.IncidentInfo, err error) {
			require.NoError(f.t, err)
			names, isDone = incident.NotReached, true
		})
	})
	f.requireWithin(3*time.Second, func() bool { return isDone })
	return names
}

func TestMemberIsNotReachedOnceItsRefreshesAreOverdue(t *testing.T) {
	for name, memberCount := range map[string]int{"replicas": 6, "fan-out servers": 100} {
		t.Run(name, func(t *testing.T) {
			link := netem.Profile{Delay: 30 * time.Millisecond, LossPercent: 5}
			f := startConfiguredCluster(t, sim.Config{ServerCount: 6, HandsetLink: link})
			f.createGroup(true, f.AddHandsets(memberCount, handset.RelayConfig{}))
			for range 60 {
				f.RunFor(time.Second)
				require.Empty(t, f.fetchUnreachedMembers())
			}
			f.InjectHandsetFault(sim.ActionDisconnect, f.members[0])
			f.RunFor(16 * time.Second)
			require.Equal(t, []string{f.members[0].Name()}, f.fetchUnreachedMembers())
		})
	}
}
