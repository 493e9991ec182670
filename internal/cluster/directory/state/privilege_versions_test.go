package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestImportKeepsTheRoleAndTheExpiryThatWereSetLast(t *testing.T) {
	encodeChange := func(change directory.HandsetChange, code string) *wire.DirectoryChange {
		change.Name = "alice"
		encoded := change.Encode()
		encoded.GetHandset().CodeHash, encoded.GetHandset().CodeExpiresAtMs = []byte(code), 2_000_000_000_000
		return encoded
	}
	expiresAt, issueCode := time.UnixMilli(1_950_000_000_000), encodeChange(directory.HandsetChange{}, "second")
	for name, test := range map[string]struct {
		laterChanges []*wire.DirectoryChange
		expectedRole string
		isExpiring   bool
	}{
		"revocation": {[]*wire.DirectoryChange{encodeChange(directory.HandsetChange{Mode: directory.ModeRevoke}, "")}, "dispatcher", true},
		"code":       {[]*wire.DirectoryChange{issueCode}, "dispatcher", true},
		"enrollment": {[]*wire.DirectoryChange{issueCode, newRedemption("second", "key")}, "dispatcher", true},
		"role":       {[]*wire.DirectoryChange{encodeChange(directory.HandsetChange{Role: "crew"}, ""), issueCode}, "crew", true},
		"same role":  {[]*wire.DirectoryChange{encodeChange(directory.HandsetChange{Role: "operator"}, "second")}, "operator", true},
		"no expiry":  {[]*wire.DirectoryChange{encodeChange(directory.HandsetChange{ExpiresAt: &time.Time{}}, "second")}, "dispatcher", false},
	} {
		for _, backupVersion := range []uint32{MinorVersion, AccessMinorVersion} {
			f := newStateFixture()
			applyAndBackUp := func(version uint32, changes ...*wire.DirectoryChange) []byte {
				f.timeMillis += 5000
				command := &wire.DirectoryCommand{FormatVersion: FormatVersion, MinorVersion: version, TimeMs: f.timeMillis, Changes: changes}
				require.Empty(t, f.Apply(wire.MustMarshal(command)).Result.Failures)
				return f.EncodeSnapshot()
			}
			olderBackup := applyAndBackUp(backupVersion, encodeChange(directory.HandsetChange{Role: "operator"}, "first"), newRedemption("first", "key"))
			latestBackup := applyAndBackUp(backupVersion, encodeChange(directory.HandsetChange{Role: "dispatcher", ExpiresAt: &expiresAt}, ""))

			f.State = New(1)
			f.importBackup(t, olderBackup)
			applyAndBackUp(AccessMinorVersion, test.laterChanges...)
			for _, backup := range [][]byte{olderBackup, latestBackup, olderBackup, latestBackup} {
				f.importBackup(t, backup)
			}
			assert.Equal(t, test.expectedRole, f.getHandset().Role, name)
			assert.Equal(t, test.isExpiring, f.getHandset().ExpiresAt.Equal(expiresAt), name)
		}
	}
}

func TestImportReplacesTheDefaultRoleOfAHandsetThatWasCreatedAgain(t *testing.T) {
	for requestedRole, expectedRole := range map[string]string{"": "dispatcher", "crew": "crew"} {
		f := newStateFixture()
		createHandset := func(role string) {
			f.State, f.timeMillis = New(1), f.timeMillis+5000
			f.Apply(wire.MustMarshal(&wire.DirectoryCommand{
				FormatVersion: FormatVersion, MinorVersion: AccessMinorVersion, TimeMs: f.timeMillis, ReplacesOverlay: true,
				Changes: []*wire.DirectoryChange{directory.HandsetChange{Name: "alice", Role: role}.Encode()},
			}))
		}
		createHandset("dispatcher")
		backup := f.EncodeSnapshot()
		createHandset(requestedRole)
		f.importBackup(t, backup)
		assert.Equal(t, expectedRole, f.getHandset().Role)
	}
}
