package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *fixture) revokeAtController(name string) {
	server, isDone := f.FindController(f.group), false
	changes := []directory.HandsetChange{{Name: name}, {Mode: directory.ModeRevoke, Name: name}}
	server.Call(func() {
		server.Node.Directory.ChangeHandsets("test", changes, func(outcomes []directory.Outcome) {
			require.NoError(f.t, directory.FindError(outcomes))
			isDone = true
		})
	})
	f.requireWithin(5*time.Second, func() bool { return isDone })
}

// keepSubscribed refreshes the subscription of raw at server for duration.
func (f *fixture) keepSubscribed(raw *rawClient, server *sim.Server, duration time.Duration) {
	const refreshInterval = 100 * time.Millisecond
	for range duration / refreshInterval {
		f.subscribeAt(raw, server)
		f.RunFor(refreshInterval)
	}
}

func TestServerThatMissedARevocationDeliversNoFrameAfterItsOutage(t *testing.T) {
	const serverCount = 6
	for _, action := range []workload.Action{workload.ActionIsolate, workload.ActionPause} {
		for index := range serverCount - 1 {
			t.Run(fmt.Sprint(action, index), func(t *testing.T) {
				f := startCluster(t, serverCount)
				f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
				isController := func(server *sim.Server) bool { return server == f.FindController(f.group) }
				server := slices.DeleteFunc(slices.Clone(f.Servers), isController)[index]
				revoked, member := f.replaceWithRawClient(f.members[1]), f.replaceWithRawClient(f.members[2])
				f.startTalking(f.members[0])
				f.keepSubscribed(revoked, server, time.Second)
				require.Positive(t, revoked.frameCount)

				outage := f.InjectServerFault(action, server)
				f.revokeAtController(revoked.Name())
				f.keepSubscribed(revoked, server, 5*time.Second)
				revoked.frameCount = 0
				outage.End()
				f.keepSubscribed(revoked, server, 3*time.Second)
				require.Zero(t, revoked.frameCount)
				f.keepSubscribed(member, server, time.Second)
				require.Positive(t, member.frameCount)
			})
		}
	}
}

func TestRevocationsDuringServerStallsCostTheOtherMembersNoFrame(t *testing.T) {
	f := startSmallGroup(t)
	press := f.startTalking(f.members[0])
	for index, server := range f.Servers {
		f.revokeAtController(fmt.Sprint("lost-", index))
		f.InjectServerFault(workload.ActionPause, server).EndAfter(120 * time.Millisecond)
		f.RunFor(time.Second)
	}
	press.ReleaseButton()
	f.RunFor(time.Second)
	require.Equal(t, press.FrameCount*(len(f.members)-1), countPlayedFrames(f.members))
}
