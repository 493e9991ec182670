package incident_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func requireKnownMemberAddIssue(t *testing.T, s *directorytest.Simulation, handset string) {
	s.PutGroup("west", directory.MemberSpec{Name: handset, ReceiveOnly: true})
	isReceiveOnly, isMember := s.FetchStormRestrictions()[handset]
	require.True(t, isMember)
	knownissue.ExpectFailure(t, "member-add-groups", func(t knownissue.T) { assert.True(t, isReceiveOnly) })
}

func TestMemberThatACommandOfProtocolVersion4AddedFollowsASelectedGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("west", directory.NewMembers("dee")...)
	change := directory.GroupChange{Name: "storm", Members: []directory.MemberSpec{{Name: "dee", KeepsReceiveOnly: true}}}
	command := wire.MustMarshal(&wire.DirectoryCommand{
		FormatVersion: state.FormatVersion, MinorVersion: state.InputsMinorVersion, FollowsLapses: true,
		TimeMs: s.WallClock().UnixMilli(), Changes: []*wire.DirectoryChange{change.EncodeForActor("dana")},
	})
	_, err := directorytest.CallNode(s, func(server *node.Node, done func([]byte, error)) {
		server.Host.Store(directorytest.GetGroupRange("storm"), wire.ModuleDirectory, command, done)
	})
	require.NoError(t, err)
	require.Contains(t, s.FetchStormRestrictions(), "dee")
	s.AddStormSources("west")
	requireKnownMemberAddIssue(t, s, "dee")
}

func TestFormerMemberThatReturnsWithALimitFollowsItsUnselectedGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("west", directory.NewMembers("ann")...)
	s.RemoveGroupMember("north", "ann")
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 2})
	requireKnownMemberAddIssue(t, s, "ann")
}
