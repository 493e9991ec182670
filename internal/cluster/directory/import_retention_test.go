package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestImportKeepsFormerMembersForARetentionThatTheBackupLacks(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("ann", "bob")})
	restored, err := decodeSnapshot(f.encodeSnapshot(), 1)
	require.NoError(t, err)
	burstVersion := f.getGroup().Version
	f.changeGroup(t, GroupChange{Name: "north", Retention: new(NewRetention(365 * clock.Day))})
	restored.keepLaterGroups(f.state, 0)
	f.state = restored
	f.timeMillis++
	f.changeGroup(t, GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	f.timeMillis += (300 * clock.Day).Milliseconds()
	f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("cy")})
	require.Equal(t, []string{"ann", "bob"}, f.getGroup().listMembersAt(burstVersion))
}
