package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

func fetchRetention(s *directorytest.Simulation, group string, version uint64) time.Duration {
	access, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID(group), nil, done)
	})
	require.NoError(s.T, err)
	return access.GetRetention(version)
}

func TestSecondRestoreGivesNoAccessToBurstsOfAnAbsence(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann")...)
	restoreWithoutBob := s.BackUpGroup("north")
	s.PutGroup("north", directory.NewMembers("bob")...)
	restoreWithBob := s.BackUpGroup("north")
	restoreWithoutBob(true)
	s.PutGroup("north", directory.NewMembers("cy")...)
	absenceVersion := s.FetchVersion("north")
	require.Equal(t, []string{"ann"}, s.ListEntitled("north", absenceVersion))
	for range 2 {
		restoreWithBob(true)
		assert.Equal(t, []string{"ann"}, s.ListEntitled("north", absenceVersion))
		assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("north", s.FetchVersion("north")))
		requireRepaired(s)
	}
}

func TestRestoreClosesAnIncidentThatTheBackupLacks(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	restoreWithoutStorm := s.BackUpGroup("storm")
	s.ChangeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann", "bob")})
	version, restoreWithStorm := s.FetchVersion("storm"), s.BackUpGroup("storm")
	restoreWithoutStorm(true)
	assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("storm", version))
	const retention = 90 * 24 * time.Hour
	s.ChangeGroups(directory.GroupChange{Mode: directory.ModeUpdate, Name: "storm", Retention: new(directory.NewRetention(retention))})
	assert.Equal(t, retention, fetchRetention(s, "storm", version))

	restoreWithStorm(true)
	s.RemoveGroupMember("storm", "bob")
	assert.Equal(t, []string{"ann"}, s.ListEntitled("storm", version))
	assert.Equal(t, retention, fetchRetention(s, "storm", version))
}

func TestBurstsOfALostGroupHaveTheOverlaysRetention(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann")...)
	version := s.FetchVersion("north")
	loseRange(s, directorytest.GetGroupRange("north"))
	const retention = 90 * 24 * time.Hour
	require.NoError(t, directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(retention), done)
	}))
	assert.Equal(t, retention, fetchRetention(s, "north", version))
}

func TestRestoreKeepsTheMembersOfLaterBursts(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	listMembersAt := func(version uint64) []string {
		names, err := directorytest.CallNode(s, func(n *node.Node, done func([]string, error)) {
			n.Directory.FetchMembersAt(wire.GroupID("north"), version, done)
		})
		require.NoError(t, err)
		return names
	}
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	restore, expected := s.BackUpGroup("north"), map[uint64][]string{s.FetchVersion("north"): {"ann", "bob"}}
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}, Members: directory.NewMembers("cy")})
	expected[s.FetchVersion("north")] = []string{"ann", "cy"}
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"cy"}, Members: directory.NewMembers("dee")})
	expected[s.FetchVersion("north")] = []string{"ann", "dee"}
	for range 2 {
		restore(true)
		expected[s.FetchVersion("north")] = []string{"ann"}
		for version, names := range expected {
			assert.Equal(t, names, listMembersAt(version))
		}
	}
}

func TestRestoreKeepsARaiseToTheOverlaysRetention(t *testing.T) {
	for name, isIncident := range map[string]bool{"standing group": false, "incident that an earlier restore closed": true} {
		t.Run(name, func(t *testing.T) {
			s := directorytest.StartSimulation(t, 1, 0)
			const retention = 90 * 24 * time.Hour
			require.NoError(t, directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
				d.SetDefaultRetention("olivia", directory.NewRetention(retention), done)
			}))
			restoreWithoutGroup := s.BackUpGroup("north")
			s.ChangeGroups(directory.GroupChange{
				Name: "north", IsIncident: isIncident, Members: directory.NewMembers("ann"), Retention: new(directory.NewRetention(time.Minute)),
			})
			version, restore := s.FetchVersion("north"), s.BackUpGroup("north")
			s.ChangeGroups(directory.GroupChange{Mode: directory.ModeUpdate, Name: "north", Retention: new(directory.RetentionDefault)})
			if isIncident {
				restoreWithoutGroup(true)
			}
			for range 2 {
				restore(true)
				access, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
					n.Directory.FetchAccessHistory(wire.GroupID("north"), nil, done)
				})
				require.NoError(t, err)
				earlierMillis := int64(version / 1000)
				laterMillis := earlierMillis + time.Hour.Milliseconds()
				assert.Equal(t, retention.Milliseconds(), access.ComputeExpiry(version, earlierMillis)-earlierMillis)
				assert.Equal(t, time.Minute.Milliseconds(), access.ComputeExpiry(version, laterMillis)-laterMillis)
			}
		})
	}
}
