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
	short, long := NewRetention(48*time.Hour), NewRetention(730*clock.Day)
	for _, test := range []struct{ initial, raised Retention }{{short, long}, {short, RetentionDefault}, {RetentionDefault, long}} {
		f := newStateFixture()
		applyAndBackUp := func(change GroupChange) []byte {
			f.timeMillis += 1000
			require.Empty(t, f.apply(marshal(&wire.DirectoryCommand{
				FormatVersion: formatVersion, MinorVersion: accessMinorVersion, TimeMs: f.timeMillis,
				Changes: []*wire.DirectoryChange{change.encode()}, DefaultRetention: &wire.DefaultRetention{CurrentS: int64(NewRetention(7 * clock.Day))},
			})).result.Failures)
			return f.encodeSnapshot()
		}
		applyAndBackUp(GroupChange{Name: "storm", IsIncident: true, Members: NewMembers("ann"), Retention: &test.initial})
		olderBackup := applyAndBackUp(GroupChange{Name: "storm", Mode: ModeDelete})
		latestBackup := applyAndBackUp(GroupChange{Name: "storm", Mode: ModeUpdate, Retention: &test.raised})
		for _, backups := range [][][]byte{{olderBackup, latestBackup}, {latestBackup, olderBackup}} {
			current := newState(1)
			for _, backup := range backups {
				restored, err := decodeSnapshot(backup, 1)
				require.NoError(t, err)
				restored.isImport = true
				restored.keepLaterHistory(current, f.timeMillis)
				current = restored
			}
			require.Equal(t, test.raised, current.closedGroups[wire.GroupID("storm")][0].Retention)
		}
	}
}
