package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestConnectedMemberIsNotOfflineAfterItsRegistrarsRestart(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3}, 30)
	stopped := f.members[0]
	f.InjectHandsetFault(workload.ActionKill, stopped)
	for _, member := range f.members[1:] {
		member.Call(func() { member.Core.Leave(f.group.Name) })
	}
	f.RunFor(30 * time.Second)
	for _, server := range []*sim.Server{f.Servers[1], f.Servers[0]} {
		f.InjectServerFault(workload.ActionKill, server).End()
		for range 20 {
			f.RunFor(500 * time.Millisecond)
			for name, member := range f.fetchPresence() {
				require.True(t, member.State != presence.Offline || name == stopped.Name(), name)
			}
		}
		f.RunFor(30 * time.Second)
		require.Equal(t, presence.Offline, f.fetchPresence()[stopped.Name()].State)
	}
}

func TestConnectedMemberIsNotOfflineBeforeItsRecordHasTheMembership(t *testing.T) {
	const rangeCount = 8
	f := startGroupOnLinks(t, sim.Config{ServerCount: 9, RangeCount: rangeCount}, 2)
	var added *sim.Handset
	var recordServers []*sim.Server
	for index := 0; added == nil; index++ {
		name := workload.FormatSiteName(index)
		record := f.LocateRange(wire.HandsetID(name).Range(rangeCount))
		recordServers = slices.DeleteFunc(f.listOtherServers(append(f.ListReplicas(f.group), f.Servers[0])...),
			func(server *sim.Server) bool { return !record.HasReplica(server.ID) })
		if len(recordServers) >= 2 {
			added = f.AddHandset(sim.HandsetConfig{Name: name})
		}
	}
	f.RunFor(5 * time.Second)
	f.InjectServerFault(sim.ActionFillDisk, recordServers...)
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(added.Name())})
	require.Equal(t, presence.OtherGroup, f.fetchPresence()[added.Name()].State)
}
