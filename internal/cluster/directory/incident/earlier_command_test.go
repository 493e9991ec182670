package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

func TestIncidentKeepsThePermissionsThatACommandWithoutMemberInputsGave(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.RunFor(5 * time.Second)
	expected := []directory.MemberSpec{
		{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "bob", MaxPriority: 2}, {Name: "cy", MaxPriority: 2},
	}
	command := wire.MustMarshal(&wire.DirectoryCommand{
		FormatVersion: state.FormatVersion, MinorVersion: state.AccessMinorVersion, FollowsLapses: true,
		TimeMs:  s.WallClock().UnixMilli(),
		Changes: []*wire.DirectoryChange{directory.GroupChange{Name: "storm", Members: expected}.EncodeForActor("dana")},
	})
	_, err := directorytest.CallNode(s, func(server *node.Node, done func([]byte, error)) {
		server.Host.Store(directorytest.GetGroupRange("storm"), wire.ModuleDirectory, command, done)
	})
	require.NoError(t, err)
	s.PutGroup("weather", directory.NewMembers("ann", "bob", "cy")...)
	s.RemoveGroupMember("north", "bob")
	s.RunFor(5 * time.Second)
	require.Equal(t, expected, s.FetchMembers("storm"))

	s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 1})
	s.RemoveGroupMember("south", "cy")
	s.RunFor(5 * time.Second)
	expected[0].MaxPriority = 1
	assert.Equal(t, expected[:2], s.FetchMembers("storm"))
}
