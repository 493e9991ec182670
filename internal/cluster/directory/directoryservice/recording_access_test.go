package directoryservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

func TestRestoreGivesNoAccessToBurstsOfAnAbsence(t *testing.T) {
	for _, hasTypedEntries := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		s.PutGroup("north", directory.NewMembers("ann", "bob")...)
		restore := s.BackUpGroup("north")
		s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
		absenceVersion := s.FetchVersion("north")
		s.PutGroup("north", directory.NewMembers("bob")...)
		returnVersion := s.FetchVersion("north")
		restore(hasTypedEntries)
		assert.Equal(t, []string{"ann"}, s.ListEntitled("north", absenceVersion))
		assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("north", returnVersion))
	}
}

func TestMembersKeepOnlyTheirOwnIncarnationOfAnIncident(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	restores := []func(bool){s.BackUpGroup("storm")}
	versions := map[string]uint64{}
	for _, member := range []string{"ann", "bob"} {
		s.ChangeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers(member)})
		versions[member], restores = s.FetchVersion("storm"), append(restores, s.BackUpGroup("storm"))
		require.NoError(t, s.CloseStorm("dana"))
	}
	checkAccess := func() {
		for member, version := range versions {
			require.Equal(t, []string{member}, s.ListEntitled("storm", version))
		}
	}
	checkAccess()
	for _, restore := range restores {
		restore(true)
		checkAccess()
	}
}

func TestLongestConfiguredRetentionAppliesUntilAnOperatorSetsOne(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	offerRetention := func(serverIndex int, retention time.Duration) {
		server := s.Servers[serverIndex]
		server.Call(func() { server.Node.Directory.OfferDefaultRetention(directory.NewRetention(retention)) })
	}
	requireRetention := func(expected time.Duration) {
		s.RunFor(5 * time.Second)
		for _, server := range s.Servers {
			require.Equal(t, expected, server.Node.Directory.ResolveRetention(directory.RetentionDefault))
		}
	}
	offerRetention(0, 0)
	requireRetention(0)
	offerRetention(1, 90*time.Hour)
	offerRetention(2, time.Hour)
	requireRetention(90 * time.Hour)
	restoreRange := s.BackUpRanges()
	require.NoError(t, directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(2*time.Hour), done)
	}))
	offerRetention(1, 90*time.Hour)
	restoreRange(0)
	requireRetention(2 * time.Hour)
}

func TestListsCountTheRangesThatLostAllReplicas(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.ChangeGroups(directory.GroupChange{Name: "storm", IsIncident: true})
	fetchStatus := func() status.Cluster {
		status, _ := directorytest.CallNode(s, func(n *node.Node, done func(status.Cluster, error)) {
			n.Status.FetchCluster(func(clusterStatus status.Cluster) { done(clusterStatus, nil) })
		})
		return status
	}
	assert.Len(t, directorytest.CallDirectory(s, (*directoryservice.Service).ListIncidents).Incidents, 1)
	replicas, _ := s.ListVoters(wire.GroupID("storm").Range(directorytest.SimulatedRangeCount))
	s.InjectServerFault(workload.ActionKill, replicas[:2]...)
	s.RunFor(10 * time.Second)
	assert.Equal(t, []string{"storm"}, fetchStatus().GroupsWithoutMajority)
	assert.Zero(t, fetchStatus().UnlistedRangeCount)

	s.InjectServerFault(workload.ActionKill, replicas[2])
	s.RunFor(10 * time.Second)
	assert.Positive(t, fetchStatus().UnlistedRangeCount)
	assert.Positive(t, directorytest.CallDirectory(s, (*directoryservice.Service).ListIncidents).UnansweredRangeCount)
}

func TestBurstOfARestoredGroupFollowsARaiseThatItsDeletedCopyDoesNot(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann")...)
	restore := s.BackUpGroup("north")
	s.ChangeGroups(directory.GroupChange{Name: "north", Retention: new(directory.NewRetention(time.Minute))})
	s.ChangeGroups(directory.GroupChange{Name: "north", Mode: directory.ModeDelete})
	restore(true)
	s.RunFor(5 * time.Second)
	version, startedAt := s.FetchVersion("north"), s.WallClock()
	const raisedRetention = 1000 * time.Hour
	require.NoError(t, directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(raisedRetention), done)
	}))
	s.RunFor(time.Second)
	access, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID("north"), nil, done)
	})
	require.NoError(t, err)
	assert.Equal(t, startedAt.Add(raisedRetention).UnixMilli(), access.ComputeExpiry(version, startedAt.UnixMilli()))
}
