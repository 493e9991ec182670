package drain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f fixture) restartWithVersion(server *sim.Server, version wire.ProtocolVersion) {
	outage := f.InjectServerFault(workload.ActionKill, server)
	server.ProtocolVersion = version
	outage.End()
	f.RunFor(5 * time.Second)
}

func (f fixture) listRanges(server *sim.Server) (rangeIDs []wire.RangeID) {
	for rangeID := range wire.RangeID(server.Node.Overlay.RangeCount()) {
		if slices.Contains(f.LocateRange(rangeID).ListServers(), server.ID) {
			rangeIDs = append(rangeIDs, rangeID)
		}
	}
	return rangeIDs
}

// drainOutdatedServer drains server under protocol version 3.
func (f fixture) drainOutdatedServer(server *sim.Server) {
	f.restartWithVersion(server, wire.ProtocolVersion3)
	server.Call(func() { require.NoError(f.t, server.Node.Drain.BeginDrain()) })
	require.True(f.t, f.WaitUntil(func() bool { return server.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	f.RunFor(5 * time.Second)
}

func (f fixture) cancelOwnDrain(server *sim.Server) {
	server.Call(func() {
		server.Node.Drain.SetDraining(server.Name(), drain.Request{}, func(_ status.Server, err error) { require.NoError(f.t, err) })
	})
	f.RunFor(20 * time.Second)
}

// encodeVersion4Command returns a command that restricts a selected member of an incident.
func (f fixture) encodeVersion4Command() []byte {
	selection := directory.GroupChange{
		Name: "storm", IsIncident: true, IsDerived: true, Members: directory.NewMembers("ann"),
		Selections: map[string]*wire.MemberSelection{"ann": {Tags: []string{"line"}}},
	}
	restriction := directory.GroupChange{Name: "storm", Members: []directory.MemberSpec{{Name: "ann", MaxPriority: 1}}}
	return wire.MustMarshal(&wire.DirectoryCommand{
		FormatVersion: state.FormatVersion, MinorVersion: state.InputsMinorVersion,
		Changes: []*wire.DirectoryChange{selection.EncodeForActor("dana"), restriction.EncodeForActor("dana")},
	})
}

func (f fixture) storeVersion4Command(rangeID wire.RangeID) error {
	return f.storeCommand(rangeID, wire.ModuleDirectory, f.encodeVersion4Command())
}

func (f fixture) storeCommand(rangeID wire.RangeID, module wire.Module, command []byte) (result error) {
	f.callServer(func(server *sim.Server, finish func()) {
		server.Node.Host.Store(rangeID, module, command, func(_ []byte, err error) {
			result = err
			finish()
		})
	})
	return result
}

func TestOutdatedServerGetsNoReplicaOfARangeWithStateOfVersion4(t *testing.T) {
	f := startFixture(t)
	outdated := f.Servers[1]
	rangeIDs := f.listRanges(outdated)
	require.Greater(t, len(rangeIDs), 2)
	f.drainOutdatedServer(outdated)
	require.NoError(t, f.storeVersion4Command(rangeIDs[0]))

	f.cancelOwnDrain(outdated)
	require.Equal(t, rangeIDs[1:], f.listRanges(outdated))

	leaving := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return slices.Contains(f.listRanges(server), rangeIDs[0]) })]
	f.DrainServer(leaving)
	require.True(t, f.WaitUntil(func() bool { return leaving.IsRemoved }, time.Minute))
	require.Len(t, f.LocateRange(rangeIDs[0]).ListVoters(), overlay.ReplicaCount)
	require.NotContains(t, f.listRanges(outdated), rangeIDs[0])

	f.restartWithVersion(outdated, wire.CurrentProtocolVersion)
	f.RunFor(20 * time.Second)
	require.Subset(t, f.listRanges(outdated), rangeIDs)
}

func TestDelayedCommandOfVersion4ReachesNoOutdatedReplica(t *testing.T) {
	f := startFixture(t)
	outdated, proposer := f.Servers[1], f.Servers[2]
	f.drainOutdatedServer(outdated)
	outage := f.InjectServerFault(sim.ActionDisconnect, proposer)
	f.RunFor(5 * time.Second)
	f.cancelOwnDrain(outdated)
	rangeIDs, leaders := f.listRanges(outdated), map[bool]int{}
	for _, rangeID := range rangeIDs {
		leaders[f.LocateRange(rangeID).Leader == outdated.ID]++
	}
	require.Len(t, leaders, 2, "the outdated server leads some of its ranges, and follows in others")

	var errs []error
	proposer.Call(func() {
		require.Equal(t, wire.ProtocolVersion4, proposer.Node.Overlay.ClusterVersion())
		for _, rangeID := range rangeIDs {
			proposer.Node.Host.Store(rangeID, wire.ModuleDirectory, f.encodeVersion4Command(), func(_ []byte, err error) { errs = append(errs, err) })
		}
	})
	outage.End()
	require.True(t, f.RunUntil(func() bool { return len(errs) == len(rangeIDs) }, time.Minute))
	require.NotContains(t, errs, nil)
	_, err := f.CreateGroup("north", false, nil)
	require.NoError(t, err)
}

func TestDrainIsRefusedIfOnlyAnOutdatedServerRemains(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 2, RangeCount: 4})
	require.NoError(t, err)
	f := fixture{cluster, t}
	upgraded, outdated := f.Servers[0], f.Servers[1]
	f.drainOutdatedServer(outdated)
	require.NoError(t, f.storeVersion4Command(0))
	f.cancelOwnDrain(outdated)
	require.Equal(t, []wire.RangeID{1, 2, 3}, f.listRanges(outdated))
	upgraded.Call(func() { require.ErrorIs(t, upgraded.Node.Drain.BeginDrain(), replica.ErrUnsafeRemoval) })

	f.restartWithVersion(outdated, wire.CurrentProtocolVersion)
	upgraded.Call(func() { require.NoError(t, upgraded.Node.Drain.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool { return upgraded.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
}

// Its release cannot read the snapshot, and would grant the message's token again.
func TestOutdatedServerGetsNoReplicaOfARangeWithAVoiceMessage(t *testing.T) {
	f := startFixture(t)
	outdated := f.Servers[1]
	rangeIDs := f.listRanges(outdated)
	f.drainOutdatedServer(outdated)
	command := wire.MustMarshal(&wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE, Group: wire.GroupID("north").Bytes(),
		Entry: &wire.FloorEntry{Instance: 1}, VoiceMessage: &wire.BurstInfo{Talker: "ann"},
	})
	require.NoError(t, f.storeCommand(rangeIDs[0], wire.ModuleFloor, command))
	f.cancelOwnDrain(outdated)
	require.Equal(t, rangeIDs[1:], f.listRanges(outdated))
}
