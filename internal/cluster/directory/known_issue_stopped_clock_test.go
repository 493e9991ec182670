package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestChangeOfAServerWhoseClocksStoppedDoesNotUndoLaterChange(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north")
	addition := directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")}
	heal := s.startIsolatedRequest(wire.GroupID("north").Range(simulatedRangeCount), "", false, func(service *directory.Service) {
		stopped := service.WithOrigin(directory.Origin{GetAge: func() time.Duration { return 0 }})
		stopped.ChangeGroups("dana", []directory.GroupChange{addition}, func([]directory.Outcome) {})
	})
	s.changeGroups(addition, directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
	heal()
	members := s.fetchMembers("north")
	knownissue.ExpectFailure(t, "request-1", func(t knownissue.T) { assert.Empty(t, members) })
}
