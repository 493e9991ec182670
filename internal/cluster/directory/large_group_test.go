package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
)

func TestRangeWithManyClosedIncidentsFitsInABackup(t *testing.T) {
	const fleetSize, incidentCount = 40_000, 15
	change := GroupChange{Name: "storm", IsIncident: true, selections: map[string]*wire.MemberSelection{}}
	f := newStateFixture()
	f.upgrade()
	for index := range fleetSize {
		name := fmt.Sprint("truck-", index)
		change.Members = append(change.Members, MemberSpec{Name: name})
		change.selections[name] = newGroupSelection("north-district-line-crews", uint64(f.timeMillis)*1000)
	}
	for range incidentCount {
		f.changeGroup(t, change)
		f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeDelete})
		clear(f.outbox)
	}
	require.LessOrEqual(t, len(f.encodeSnapshot()), replica.MaxCommandSize)
}
