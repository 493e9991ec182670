package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// A follower that is cut off only from its leader gets copies from other servers, but no log entries.
func TestStoreThatAppliesAGrantAfterItsCopyStillServesTheBurst(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	follower := f.Servers[(slices.Index(f.Servers, f.FindController(f.group))+1)%3]
	isolation := f.InjectServerFault(workload.ActionIsolate, follower)
	f.CutAccess(follower, f.members)
	press := f.talk(f.members[0])
	f.requireWithin(5*time.Second, func() bool { return f.isInTwoSites(press) })
	stores := f.listStorageServers(press)
	record, audio, err := archive.New(stores[0].Recordings).Read(wire.GroupID(f.group.Name), press.Token, f.WallClock().UnixMilli())
	require.NoError(t, err)
	offer := &wire.ArchiveCall_Copy{Info: record.Info, Audio: audio, Partner: record.Partner, IsUrgent: true}
	follower.Call(func() {
		call := &wire.ArchiveCall{Id: 1, Method: &wire.ArchiveCall_Copy_{Copy: offer}}
		follower.Node.Overlay.SendProto(follower.ID, wire.KindArchiveCall, call)
	})
	f.requireWithin(time.Second, func() bool { return slices.Contains(f.listStorageServers(press), follower) })
	isolation.End()
	f.RunFor(3 * time.Second)

	f.InjectServerFault(workload.ActionKill, stores...)
	f.requireFetchThroughEveryServer(press)
}
