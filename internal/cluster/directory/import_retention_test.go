package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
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

func TestImportKeepsTheLongerRetentionOfAClosedIncident(t *testing.T) {
	f, raised := newStateFixture(), NewRetention(730*clock.Day)
	f.upgrade()
	f.changeGroup(t, GroupChange{Name: "storm", IsIncident: true, Members: NewMembers("ann"), Retention: new(NewRetention(time.Minute))})
	f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeDelete})
	olderBackup := f.encodeSnapshot()
	f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeUpdate, Retention: &raised})
	latestBackup := f.encodeSnapshot()
	for _, backups := range [][][]byte{{olderBackup, latestBackup}, {latestBackup, olderBackup}} {
		current := newState(1)
		for _, backup := range backups {
			restored, err := decodeSnapshot(backup, 1)
			require.NoError(t, err)
			restored.isImport = true
			restored.keepLaterHistory(current, f.timeMillis)
			current = restored
		}
		require.Equal(t, raised, current.closedGroups[wire.GroupID("storm")][0].Retention)
	}
}
