package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startIsolatedRequest calls start on a server that is cut off as it does so. If baseGroup is not empty, the request
// has read the base of that group's range before. The client disconnects at once, which the server notices only if
// isAbandoned.
func (s *simulation) startIsolatedRequest(
	rangeID wire.RangeID, baseGroup string, isAbandoned bool, start func(*directory.Service),
) (heal func()) {
	replicas, _ := s.listReplicas(rangeID)
	server := s.Servers[1+slices.IndexFunc(s.Servers[1:], func(other *sim.Server) bool {
		return !slices.Contains(replicas, other)
	})]
	hasEnded, arrivedAt := false, s.Now()
	service := server.Node.Directory.WithOrigin(directory.Origin{
		IsAbandoned: func() bool { return hasEnded },
		GetAge:      func() time.Duration { return s.Now() - arrivedAt },
	})
	if baseGroup != "" {
		isDone := false
		server.Call(func() {
			service.ChangeGroups("dana", []directory.GroupChange{{Name: baseGroup}}, func([]directory.Outcome) { isDone = true })
		})
		require.True(s.t, s.RunUntil(func() bool { return isDone }, time.Minute))
	}
	outage := s.InjectServerFault(workload.ActionIsolate, server)
	server.Call(func() { start(service) })
	s.RunFor(100 * time.Millisecond)
	hasEnded = isAbandoned
	s.RunFor(time.Second)
	return func() {
		outage.End()
		s.RunFor(10 * time.Second)
	}
}

func (s *simulation) startIsolatedChange(change directory.GroupChange, hasBase, isAbandoned bool) (heal func()) {
	var baseGroup string
	if hasBase {
		baseGroup = change.Name
	}
	rangeID := wire.GroupID(change.Name).Range(simulatedRangeCount)
	return s.startIsolatedRequest(rangeID, baseGroup, isAbandoned, func(service *directory.Service) {
		service.ChangeGroups("dana", []directory.GroupChange{change}, func([]directory.Outcome) {})
	})
}

func TestAbandonedImportDoesNotUndoLaterChange(t *testing.T) {
	for _, baseGroup := range []string{"north", ""} {
		s, rangeID := startSimulation(t, 1, 0), wire.GroupID("north").Range(simulatedRangeCount)
		s.putGroup("north")
		exported, err := callNode(s, func(n *node.Node, done func([]byte, error)) { n.Host.ExportRange(rangeID, done) })
		require.NoError(t, err)
		var importErr error
		heal := s.startIsolatedRequest(rangeID, baseGroup, false, func(service *directory.Service) {
			service.ImportRange(rangeID, exported, func(err error) { importErr = err })
		})
		s.putGroup("north", directory.NewMembers("ann")...)
		heal()
		require.Len(t, s.fetchMembers("north"), 1)
		require.ErrorIs(t, importErr, directory.ErrSuperseded)
	}
}

func TestAbandonedRetentionDoesNotUndoLaterOne(t *testing.T) {
	s := startSimulation(t, 1, 0)
	heal := s.startIsolatedRequest(0, "", false, func(service *directory.Service) {
		service.SetDefaultRetention("olivia", directory.NewRetention(time.Hour), func(error) {})
	})
	require.NoError(t, callDirectory(s, func(d *directory.Service, done func(error)) {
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
	laterChanges := map[string]func(*simulation){
		"removal": func(s *simulation) {
			s.changeGroups(addition, directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
		},
		"removal without effect": func(s *simulation) {
			s.changeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
		},
		"replacement": func(s *simulation) {
			s.changeGroups(directory.GroupChange{Name: "north", Mode: directory.ModeReplace})
		},
	}
	for name, applyLater := range laterChanges {
		for _, isAbandoned := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", server notices: ", isAbandoned), func(t *testing.T) {
				s := startSimulation(t, 1, 0)
				s.putGroup("north")
				heal := s.startIsolatedChange(addition, isAbandoned, isAbandoned)
				applyLater(s)
				expected := len(s.fetchMembers("north"))
				heal()
				require.Equal(t, expected, len(s.fetchMembers("north")))
			})
		}
	}
	t.Run("deletion of the handset", func(t *testing.T) {
		s := startSimulation(t, 1, 0)
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann"}))
		heal := s.startIsolatedChange(addition, true, true)
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Mode: directory.ModeDelete}))
		heal()
		require.Zero(t, len(s.fetchMembers("north")))
	})
	t.Run("another member does not conflict", func(t *testing.T) {
		s := startSimulation(t, 1, 0)
		heal := s.startIsolatedChange(addition, true, false)
		s.changeGroups(directory.GroupChange{Name: "north", Members: directory.NewMembers("bob")})
		heal()
		require.Len(t, s.fetchMembers("north"), len(addition.Members)+1)
	})
}
