package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/node"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/workload"
)

func (s *simulation) changeGroups(changes ...directory.GroupChange) {
	require.NoError(s.t, directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", changes, done)
	})))
	s.RunFor(time.Second)
}

// fetchVersion returns the version that a burst granted now would have.
func (s *simulation) fetchVersion(group string) uint64 {
	info, err := callNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) {
		n.Directory.FetchGroup(group, done)
	})
	require.NoError(s.t, err)
	return info.Version
}

// listEntitled returns those of ann and bob that may fetch a burst.
func (s *simulation) listEntitled(group string, version uint64) (names []string) {
	access, err := callNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID(group), []wire.ID{wire.HandsetID("ann"), wire.HandsetID("bob")}, done)
	})
	require.NoError(s.t, err)
	for index, name := range []string{"ann", "bob"} {
		if access.Entitlements[index].Contains(version) {
			names = append(names, name)
		}
	}
	return names
}

// backUpGroup returns a function that restores the group's range, corrected by the audit log.
func (s *simulation) backUpGroup(group string) (restore func(hasTypedEntries bool)) {
	rangeID := wire.GroupID(group).Range(simulatedRangeCount)
	snapshot, err := callNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
	require.NoError(s.t, err)
	return func(hasTypedEntries bool) {
		page, err := callNode(s, func(n *node.Node, done func(audit.Page, error)) {
			n.Audit.FetchPage(audit.Filter{Limit: 100}, done)
		})
		require.NoError(s.t, err)
		var history directory.AccessHistory
		for _, entry := range page.Entries {
			if hasTypedEntries {
				entry.Detail = ""
			} else {
				entry.Members = nil
			}
			history.AddAuditEntry(entry)
		}
		corrected, _, err := history.CorrectSnapshot(snapshot, directory.Import{
			Time: page.Entries[0].Time.Add(time.Second), IsHistoryComplete: true,
		})
		require.NoError(s.t, err)
		_, err = callNode(s, func(n *node.Node, done func(bool, error)) {
			n.Host.ImportRange(rangeID, corrected, func(err error) { done(true, err) })
		})
		require.NoError(s.t, err)
	}
}

func TestRestoreGivesNoAccessToBurstsOfAnAbsence(t *testing.T) {
	for _, hasTypedEntries := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		s.putGroup("north", directory.NewMembers("ann", "bob")...)
		restore := s.backUpGroup("north")
		s.changeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
		absenceVersion := s.fetchVersion("north")
		s.putGroup("north", directory.NewMembers("bob")...)
		returnVersion := s.fetchVersion("north")
		restore(hasTypedEntries)
		assert.Equal(t, []string{"ann"}, s.listEntitled("north", absenceVersion))
		assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("north", returnVersion))
	}
}

func TestMembersKeepOnlyTheirOwnIncarnationOfAnIncident(t *testing.T) {
	s := startSimulation(t, 1, 0)
	restores := []func(bool){s.backUpGroup("storm")}
	versions := map[string]uint64{}
	for _, member := range []string{"ann", "bob"} {
		s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers(member)})
		versions[member], restores = s.fetchVersion("storm"), append(restores, s.backUpGroup("storm"))
		require.NoError(t, s.closeStorm("dana"))
	}
	checkAccess := func() {
		for member, version := range versions {
			require.Equal(t, []string{member}, s.listEntitled("storm", version))
		}
	}
	checkAccess()
	for _, restore := range restores {
		restore(true)
		checkAccess()
	}
}

func TestLongestConfiguredRetentionAppliesUntilAnOperatorSetsOne(t *testing.T) {
	s := startSimulation(t, 1, 0)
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
	restoreRange := s.backUpRanges()
	require.NoError(t, callDirectory(s, func(d *directory.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(2*time.Hour), done)
	}))
	offerRetention(1, 90*time.Hour)
	restoreRange(0)
	requireRetention(2 * time.Hour)
}

func TestListsCountTheRangesThatLostAllReplicas(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true})
	fetchStatus := func() status.Cluster {
		status, _ := callNode(s, func(n *node.Node, done func(status.Cluster, error)) {
			n.Status.FetchCluster(func(clusterStatus status.Cluster) { done(clusterStatus, nil) })
		})
		return status
	}
	assert.Len(t, callDirectory(s, (*directory.Service).ListIncidents).Incidents, 1)
	replicas, _ := s.listReplicas(wire.GroupID("storm").Range(simulatedRangeCount))
	s.InjectServerFault(workload.ActionKill, replicas[:2]...)
	s.RunFor(10 * time.Second)
	assert.Equal(t, []string{"storm"}, fetchStatus().GroupsWithoutMajority)
	assert.Zero(t, fetchStatus().UnlistedRangeCount)

	s.InjectServerFault(workload.ActionKill, replicas[2])
	s.RunFor(10 * time.Second)
	assert.Positive(t, fetchStatus().UnlistedRangeCount)
	assert.Positive(t, callDirectory(s, (*directory.Service).ListIncidents).UnansweredRangeCount)
}

func TestBurstOfARestoredGroupFollowsARaiseThatItsDeletedCopyDoesNot(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann")...)
	restore := s.backUpGroup("north")
	s.changeGroups(directory.GroupChange{Name: "north", Retention: new(directory.NewRetention(time.Minute))})
	s.changeGroups(directory.GroupChange{Name: "north", Mode: directory.ModeDelete})
	restore(true)
	s.RunFor(5 * time.Second)
	version, startedAt := s.fetchVersion("north"), s.WallClock()
	const raisedRetention = 1000 * time.Hour
	require.NoError(t, callDirectory(s, func(d *directory.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(raisedRetention), done)
	}))
	s.RunFor(time.Second)
	access, err := callNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID("north"), nil, done)
	})
	require.NoError(t, err)
	assert.Equal(t, startedAt.Add(raisedRetention).UnixMilli(), access.ComputeExpiry(version, startedAt.UnixMilli()))
}
