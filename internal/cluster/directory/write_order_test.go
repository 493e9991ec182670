package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startIsolatedChange submits change through a server that is cut off as it does so. The server has read the base of
// the request if hasBase. The client disconnects at once, which the server notices only if isAbandoned.
func (s *simulation) startIsolatedChange(change directory.GroupChange, hasBase, isAbandoned bool) (heal func()) {
	replicas, _ := s.listReplicas(wire.GroupID(change.Name).Range(simulatedRangeCount))
	server := s.Servers[1+slices.IndexFunc(s.Servers[1:], func(other *sim.Server) bool {
		return !slices.Contains(replicas, other)
	})]
	hasEnded, arrivedAt := false, s.Now()
	service := server.Node.Directory.WithOrigin(directory.Origin{
		IsAbandoned: func() bool { return hasEnded },
		GetAge:      func() time.Duration { return s.Now() - arrivedAt },
	})
	if hasBase {
		isDone := false
		server.Call(func() {
			service.ChangeGroups("dana", []directory.GroupChange{{Name: change.Name}}, func([]directory.Outcome) { isDone = true })
		})
		require.True(s.t, s.RunUntil(func() bool { return isDone }, time.Minute))
	}
	outage := s.InjectServerFault(workload.ActionIsolate, server)
	server.Call(func() { service.ChangeGroups("dana", []directory.GroupChange{change}, func([]directory.Outcome) {}) })
	s.RunFor(100 * time.Millisecond)
	hasEnded = isAbandoned
	s.RunFor(time.Second)
	return func() {
		outage.End()
		s.RunFor(10 * time.Second)
	}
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
