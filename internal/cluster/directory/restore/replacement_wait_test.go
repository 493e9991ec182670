package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

// startReplacementOverlay returns an overlay in the state of `init --authority`: each range awaits its restore in
// generation zero. restoreRange imports the present state of a range of lost.
func startReplacementOverlay(
	lost *directorytest.Simulation,
) (s *directorytest.Simulation, restoreRange func(wire.RangeID)) {
	lost.RunFor(2 * time.Second)
	s = directorytest.StartSimulation(lost.T, 2, 0)
	for _, server := range s.Servers {
		for _, local := range server.Node.Directory.Shards {
			local.RestoreState = &wire.RestoreState{AwaitsRestore: true}
		}
	}
	s.RunFor(max(lost.WallClock().Sub(s.WallClock()), 0) + time.Second)
	return s, func(rangeID wire.RangeID) {
		require.NoError(s.T, importCorrected(s, rangeID, lost.ExportRange(rangeID), restore.Import{}))
		requireRepaired(s)
	}
}

func TestIncidentOfAReplacementOverlayKeepsItsMembersUntilTheirRangeIsRestored(t *testing.T) {
	const firstRange, secondRange = 3, 17
	lost := directorytest.StartSimulation(t, 1, 0)
	incident, group := nameGroupInRange("storm", firstRange), nameGroupInRange("north", secondRange)
	members := []string{
		directorytest.NameInRange("ann", firstRange), directorytest.NameInRange("bob", secondRange),
		directorytest.NameInRange("tagged", secondRange),
	}
	require.NoError(t, lost.ChangeHandsets(directory.HandsetChange{Name: members[2], Tags: []string{"line"}}))
	lost.PutGroup(group, directory.NewMembers(members[:2]...)...)
	spec := directory.IncidentSpec{Name: incident, Groups: []string{group}, Tags: []string{"line"}}
	require.NoError(t, lost.OpenIncident(spec))
	lost.RunFor(time.Second)
	version := lost.FetchVersion(incident)

	s, restoreRange := startReplacementOverlay(lost)
	for _, rangeID := range []wire.RangeID{firstRange, secondRange} {
		restoreRange(rangeID)
		assert.Equal(t, members, fetchMemberNames(s, incident), "after the restore of range %d", rangeID)
	}
	assert.Equal(t, version, s.FetchVersion(incident), "the incident changed temporarily")
}

func TestHandsetThatIsDeletedBeforeItsRestoreStaysRevokedAndWithoutGroups(t *testing.T) {
	lost := directorytest.StartSimulation(t, 1, 0)
	stolen := lost.EnrollHandset(directorytest.NameInRange("stolen", directorytest.GetGroupRange("north")), "crew")
	lost.PutGroup("north", directory.NewMembers("ann", stolen.Name)...)

	s, restoreRange := startReplacementOverlay(lost)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: stolen.Name}))
	assert.Error(t, s.Servers[1].Node.Directory.Authorize(stolen))
	restoreRange(directorytest.GetGroupRange("north"))
	assert.Error(t, s.Servers[1].Node.Directory.Authorize(stolen))
	assert.Equal(t, []string{"ann"}, fetchMemberNames(s, "north"))
}

func TestListsAndSearchesSayThatARangeAwaitsItsRestore(t *testing.T) {
	s, _ := startReplacementOverlay(directorytest.StartSimulation(t, 1, 0))
	page, err := directorytest.CallNode(s, func(n *node.Node, done func(directoryservice.Page, error)) {
		n.Directory.FetchHandsetPage(0, nil, done)
	})
	require.NoError(t, err)
	_, err = page.DecodeHandsets()
	require.ErrorContains(t, err, "awaits its restore")
	page.OmitsAwaitedRanges = true
	_, err = page.DecodeHandsets()
	require.NoError(t, err)

	_, err = directorytest.CallNode(s, func(n *node.Node, done func([]directory.HandsetInfo, error)) {
		n.Directory.ListHandsets([]string{"contractor"}, done)
	})
	require.ErrorContains(t, err, "awaits its restore")
	result, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.SearchResult, error)) {
		n.Directory.Search(directory.SearchQuery{Kind: directory.SearchGroups, Text: "north", Limit: 10}, done)
	})
	require.NoError(t, err)
	assert.Positive(t, result.UnansweredRangeCount)
}
