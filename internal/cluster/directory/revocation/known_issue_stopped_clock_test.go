package revocation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func TestChangeOfAServerWhoseClocksStoppedDoesNotUndoLaterChange(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north")
	addition := directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")}
	heal := s.StartIsolatedRequest(wire.GroupID("north").Range(directorytest.SimulatedRangeCount), "", false, func(service *directoryservice.Service) {
		stopped := service.WithOrigin(directoryservice.Origin{GetAge: func() time.Duration { return 0 }})
		stopped.ChangeGroups("dana", []directory.GroupChange{addition}, func([]directory.Outcome) {})
	})
	s.ChangeGroups(addition, directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}})
	heal()
	members := s.FetchMembers("north")
	knownissue.ExpectFailure(t, "request-1", func(t knownissue.T) { assert.Empty(t, members) })
}
