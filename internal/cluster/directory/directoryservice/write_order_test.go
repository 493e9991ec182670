package directoryservice_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

func startIsolatedChange(s *directorytest.Simulation, change directory.GroupChange, hasBase, isAbandoned bool) (heal func()) {
	var baseGroup string
	if hasBase {
		baseGroup = change.Name
	}
	rangeID := wire.GroupID(change.Name).Range(directorytest.SimulatedRangeCount)
	return s.StartIsolatedRequest(rangeID, baseGroup, isAbandoned, func(service *directoryservice.Service) {
		service.ChangeGroups("dana", []directory.GroupChange{change}, func([]directory.Outcome) {})
	})
}

func TestAbandonedImportDoesNotUndoLaterChange(t *testing.T) {
	for _, baseGroup := range []string{"north", ""} {
		s, rangeID := directorytest.StartSimulation(t, 1, 0), wire.GroupID("north").Range(directorytest.SimulatedRangeCount)
		s.PutGroup("north")
		exported, err := directorytest.CallNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
		require.NoError(t, err)
		var importErr error
		heal := s.StartIsolatedRequest(rangeID, baseGroup, false, func(service *directoryservice.Service) {
			service.ImportRange(rangeID, exported, nil, func(err error) { importErr = err })
		})
		s.PutGroup("north", directory.NewMembers("ann")...)
		heal()
		require.Len(t, s.FetchMembers("north"), 1)
		require.ErrorIs(t, importErr, directory.ErrSuperseded)
	}
}

func TestAbandonedRetentionDoesNotUndoLaterOne(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	heal := s.StartIsolatedRequest(0, "", false, func(service *directoryservice.Service) {
		service.SetDefaultRetention("olivia", directory.NewRetention(time.Hour), func(error) {})
	})
	require.NoError(t, directorytest.CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
		d.SetDefaultRetention("olivia", directory.NewRetention(90*time.Hour), done)
	}))
	heal()
	require.Equal(t, 90*time.Hour, s.Servers[0].Node.Directory.ResolveRetention(directory.RetentionDefault))
}

func TestAbandonedChangeDoesNotUndoLaterChange(t *testing.T) {
	// The transport retransmits a fragmented message by itself.
	addition := directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")}
	for index := range 200 {
		addition.Members = append(addition.Members, directory.MemberSpec{Name: fmt.Sprint("truck-", index)})
	}
	laterChanges := map[string]func(*directorytest.Simulation){
		"removal": func(s *directorytest.Simulation) {
			s.ChangeGroups(addition, directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
		},
		"removal without effect": func(s *directorytest.Simulation) {
			s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
		},
		"replacement": func(s *directorytest.Simulation) {
			s.ChangeGroups(directory.GroupChange{Name: "north", Mode: directory.ModeReplace})
		},
	}
	for name, applyLater := range laterChanges {
		for _, isAbandoned := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", server notices: ", isAbandoned), func(t *testing.T) {
				s := directorytest.StartSimulation(t, 1, 0)
				s.PutGroup("north")
				heal := startIsolatedChange(s, addition, isAbandoned, isAbandoned)
				applyLater(s)
				expected := len(s.FetchMembers("north"))
				heal()
				require.Equal(t, expected, len(s.FetchMembers("north")))
			})
		}
	}
	t.Run("deletion of the handset", func(t *testing.T) {
		s := directorytest.StartSimulation(t, 1, 0)
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann"}))
		heal := startIsolatedChange(s, addition, true, true)
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Mode: directory.ModeDelete}))
		heal()
		require.Zero(t, len(s.FetchMembers("north")))
	})
	t.Run("another member does not conflict", func(t *testing.T) {
		s := directorytest.StartSimulation(t, 1, 0)
		heal := startIsolatedChange(s, addition, true, false)
		s.ChangeGroups(directory.GroupChange{Name: "north", Members: directory.NewMembers("bob")})
		heal()
		require.Len(t, s.FetchMembers("north"), len(addition.Members)+1)
	})
}

func TestChangeOfAServerWhoseClocksStoppedDoesNotUndoLaterChange(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north")
	additions := []directory.GroupChange{{Name: "north", Members: directory.NewMembers("ann")}}
	base, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.Base, error)) {
		n.Directory.PrepareBase(directoryservice.Scope{Groups: additions}, done)
	})
	require.NoError(t, err)
	var changeErr error
	heal := s.StartIsolatedRequest(directorytest.GetGroupRange("north"), "", false, func(service *directoryservice.Service) {
		stopped := service.WithOrigin(directoryservice.Origin{Base: &base, GetAge: func() time.Duration { return 0 }})
		stopped.ChangeGroups("dana", additions, func(outcomes []directory.Outcome) { changeErr = outcomes[0].Err })
	})
	s.ChangeGroups(additions[0], directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
	heal()
	require.Empty(t, s.FetchMembers("north"))
	require.ErrorIs(t, changeErr, directory.ErrOutdatedBase)
}

func TestConcurrentChangesOfDifferentProfileFieldsBothApply(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	newChange := func(profile directory.Profile, field string) directory.HandsetChange {
		return directory.HandsetChange{Name: "ann", Profile: &profile, ProfileFields: []string{field}}
	}
	// Each change is computed from the empty profile.
	require.NoError(t, s.ChangeHandsets(newChange(directory.Profile{HomeGroup: "north"}, "home_group")))
	require.NoError(t, s.ChangeHandsets(newChange(directory.Profile{EmergencyGroup: "control"}, "emergency_group")))
	info, err := s.FetchHandset("ann")
	require.NoError(t, err)
	require.Equal(t, directory.Profile{HomeGroup: "north", EmergencyGroup: "control"}, info.Profile)

	require.NoError(t, s.ChangeHandsets(newChange(directory.Profile{}, "home_group")))
	lock := newChange(directory.Profile{HomeGroup: "north", IsSelectionLocked: true}, "is_selection_locked")
	require.ErrorContains(t, s.ChangeHandsets(lock), "requires a home_group")
	require.ErrorContains(t, s.ChangeHandsets(newChange(directory.Profile{}, "home")), "no field")
}

func TestDeletionThatIsRefusedAsOutdatedHasChangedNothing(t *testing.T) {
	s, partialCount := directorytest.StartSimulation(t, 1, 0), 0
	for index := range 60 {
		name, groups := fmt.Sprint("truck-", index), []string{"north", "south", "east", "west"}
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: name}))
		for _, group := range groups {
			s.PutGroup(group, directory.MemberSpec{Name: name})
		}
		deletions := []directory.HandsetChange{{Name: name, Mode: directory.ModeDelete}}
		base, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.Base, error)) {
			n.Directory.PrepareBase(directoryservice.Scope{Handsets: deletions}, done)
		})
		require.NoError(t, err)
		outcomes := directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
			d.Env.Scheduler.AfterFunc(time.Duration(index)*5*time.Millisecond, func() {
				change := directory.GroupChange{Name: "north", Members: []directory.MemberSpec{{Name: name, MaxPriority: 1}}}
				d.ChangeGroups("dana", []directory.GroupChange{change}, func([]directory.Outcome) {})
			})
			d.WithOrigin(directoryservice.Origin{Base: &base}).ChangeHandsets("olivia", deletions, done)
		})
		if errors.Is(outcomes[0].Err, directory.ErrPartlyOutdated) {
			partialCount++
		} else if errors.Is(outcomes[0].Err, directory.ErrOutdatedBase) {
			for _, group := range groups {
				require.True(t, slices.ContainsFunc(s.FetchMembers(group), func(member directory.MemberSpec) bool { return member.Name == name }))
			}
		}
		s.RunFor(time.Second)
	}
	require.Positive(t, partialCount, "no deletion met the concurrent change")
}
