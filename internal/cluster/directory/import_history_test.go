package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/node"
)

func (s *simulation) fetchRetention(group string, version uint64) time.Duration {
	access, err := callNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
		n.Directory.FetchAccessHistory(wire.GroupID(group), nil, done)
	})
	require.NoError(s.t, err)
	return access.GetRetention(version)
}

func TestSecondRestoreGivesNoAccessToBurstsOfAnAbsence(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann")...)
	restoreWithoutBob := s.backUpGroup("north")
	s.putGroup("north", directory.NewMembers("bob")...)
	restoreWithBob := s.backUpGroup("north")
	restoreWithoutBob(true)
	s.putGroup("north", directory.NewMembers("cy")...)
	absenceVersion := s.fetchVersion("north")
	require.Equal(t, []string{"ann"}, s.listEntitled("north", absenceVersion))
	for range 2 {
		restoreWithBob(true)
		assert.Equal(t, []string{"ann"}, s.listEntitled("north", absenceVersion))
		assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("north", s.fetchVersion("north")))
		s.requireRepaired()
	}
}

func TestRestoreClosesAnIncidentThatTheBackupLacks(t *testing.T) {
	s := startSimulation(t, 1, 0)
	restoreWithoutStorm := s.backUpGroup("storm")
	s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann", "bob")})
	version, restoreWithStorm := s.fetchVersion("storm"), s.backUpGroup("storm")
	restoreWithoutStorm(true)
	assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("storm", version))
	const retention = 90 * 24 * time.Hour
	s.changeGroups(directory.GroupChange{Mode: directory.ModeUpdate, Name: "storm", Retention: new(directory.NewRetention(retention))})
	assert.Equal(t, retention, s.fetchRetention("storm", version))

	restoreWithStorm(true)
	s.removeGroupMember("storm", "bob")
	assert.Equal(t, []string{"ann"}, s.listEntitled("storm", version))
	assert.Equal(t, retention, s.fetchRetention("storm", version))
}

func TestBurstsOfALostGroupHaveTheOverlaysRetention(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann")...)
	version := s.fetchVersion("north")
	s.loseRange(getGroupRange("north"))
	const retention = 90 * 24 * time.Hour
	require.NoError(t, callDirectory(s, func(d *directory.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(retention), done)
	}))
	assert.Equal(t, retention, s.fetchRetention("north", version))
}

func TestRestoreKeepsTheMembersOfLaterBursts(t *testing.T) {
	s := startSimulation(t, 1, 0)
	listMembersAt := func(version uint64) []string {
		names, err := callNode(s, func(n *node.Node, done func([]string, error)) {
			n.Directory.FetchMembersAt(wire.GroupID("north"), version, done)
		})
		require.NoError(t, err)
		return names
	}
	s.putGroup("north", directory.NewMembers("ann", "bob")...)
	restore, expected := s.backUpGroup("north"), map[uint64][]string{s.fetchVersion("north"): {"ann", "bob"}}
	s.changeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}, Members: directory.NewMembers("cy")})
	expected[s.fetchVersion("north")] = []string{"ann", "cy"}
	s.changeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"cy"}, Members: directory.NewMembers("dee")})
	expected[s.fetchVersion("north")] = []string{"ann", "dee"}
	for range 2 {
		restore(true)
		expected[s.fetchVersion("north")] = []string{"ann"}
		for version, names := range expected {
			assert.Equal(t, names, listMembersAt(version))
		}
	}
}

func TestRestoreKeepsARaiseToTheOverlaysRetention(t *testing.T) {
	for name, isIncident := range map[string]bool{"standing group": false, "incident that an earlier restore closed": true} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, 1, 0)
			const retention = 90 * 24 * time.Hour
			require.NoError(t, callDirectory(s, func(d *directory.Service, done func(error)) {
				d.SetDefaultRetention("olivia", directory.NewRetention(retention), done)
			}))
			restoreWithoutGroup := s.backUpGroup("north")
			s.changeGroups(directory.GroupChange{
				Name: "north", IsIncident: isIncident, Members: directory.NewMembers("ann"), Retention: new(directory.NewRetention(time.Minute)),
			})
			version, restore := s.fetchVersion("north"), s.backUpGroup("north")
			s.changeGroups(directory.GroupChange{Mode: directory.ModeUpdate, Name: "north", Retention: new(directory.RetentionDefault)})
			if isIncident {
				restoreWithoutGroup(true)
			}
			for range 2 {
				restore(true)
				access, err := callNode(s, func(n *node.Node, done func(directory.RecordingAccess, error)) {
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
