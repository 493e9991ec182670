package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestImportKeepsFormerMembersForARetentionThatTheBackupLacks(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("ann", "bob")})
	restored, err := DecodeSnapshot(f.EncodeSnapshot(), 1)
	require.NoError(t, err)
	burstVersion := f.getGroup().Version
	f.changeGroup(t, directory.GroupChange{Name: "north", Retention: new(directory.NewRetention(365 * clock.Day))})
	restored.keepLaterGroups(f.State, 0)
	f.State = restored
	f.timeMillis++
	f.changeGroup(t, directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	f.timeMillis += (300 * clock.Day).Milliseconds()
	f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("cy")})
	require.Equal(t, []string{"ann", "bob"}, f.getGroup().listMembersAt(burstVersion))
}

func TestImportKeepsTheLongerRetentionOfAClosedIncident(t *testing.T) {
	short, long := directory.NewRetention(48*time.Hour), directory.NewRetention(730*clock.Day)
	for _, test := range []struct{ initial, raised directory.Retention }{{short, long}, {short, directory.RetentionDefault}, {directory.RetentionDefault, long}} {
		f := newStateFixture()
		applyAndBackUp := func(change directory.GroupChange) []byte {
			f.timeMillis += 1000
			require.Empty(t, f.Apply(wire.MustMarshal(&wire.DirectoryCommand{
				FormatVersion: FormatVersion, MinorVersion: AccessMinorVersion, TimeMs: f.timeMillis,
				Changes: []*wire.DirectoryChange{change.Encode()}, DefaultRetention: &wire.DefaultRetention{CurrentS: int64(directory.NewRetention(7 * clock.Day))},
			})).Result.Failures)
			return f.EncodeSnapshot()
		}
		applyAndBackUp(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann"), Retention: &test.initial})
		olderBackup := applyAndBackUp(directory.GroupChange{Name: "storm", Mode: directory.ModeDelete})
		latestBackup := applyAndBackUp(directory.GroupChange{Name: "storm", Mode: directory.ModeUpdate, Retention: &test.raised})
		for _, backups := range [][][]byte{{olderBackup, latestBackup}, {latestBackup, olderBackup}} {
			current := New(1)
			for _, backup := range backups {
				restored, err := DecodeSnapshot(backup, 1)
				require.NoError(t, err)
				restored.IsImport = true
				restored.keepLaterHistory(current, f.timeMillis)
				current = restored
			}
			require.Equal(t, test.raised, current.closedGroups[wire.GroupID("storm")][0].Retention)
		}
	}
}
