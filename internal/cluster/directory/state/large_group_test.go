package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
)

func TestRangeWithManyClosedIncidentsFitsInABackup(t *testing.T) {
	const fleetSize, incidentCount = 40_000, 15
	change := directory.GroupChange{Name: "storm", IsIncident: true, Selections: map[string]*wire.MemberSelection{}}
	f := newStateFixture()
	f.upgrade()
	for index := range fleetSize {
		name := fmt.Sprint("truck-", index)
		change.Members = append(change.Members, directory.MemberSpec{Name: name})
		change.Selections[name] = NewGroupSelection("north-district-line-crews", uint64(f.timeMillis)*1000)
	}
	for range incidentCount {
		f.changeGroup(t, change)
		f.changeGroup(t, directory.GroupChange{Name: "storm", Mode: directory.ModeDelete})
		clear(f.Outbox)
	}
	require.LessOrEqual(t, len(f.EncodeSnapshot()), replica.MaxCommandSize)
}
