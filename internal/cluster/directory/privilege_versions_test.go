package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestImportKeepsTheRoleAndTheExpiryThatWereSetLast(t *testing.T) {
	encodeChange := func(change HandsetChange, code string) *wire.DirectoryChange {
		change.Name = "alice"
		encoded := change.encode()
		encoded.GetHandset().CodeHash, encoded.GetHandset().CodeExpiresAtMs = []byte(code), 2_000_000_000_000
		return encoded
	}
	expiresAt, issueCode := time.UnixMilli(1_950_000_000_000), encodeChange(HandsetChange{}, "second")
	for name, test := range map[string]struct {
		laterChanges []*wire.DirectoryChange
		expectedRole string
		isExpiring   bool
	}{
		"revocation": {[]*wire.DirectoryChange{encodeChange(HandsetChange{Mode: ModeRevoke}, "")}, "dispatcher", true},
		"code":       {[]*wire.DirectoryChange{issueCode}, "dispatcher", true},
		"enrollment": {[]*wire.DirectoryChange{issueCode, newRedemption("second", "key")}, "dispatcher", true},
		"role":       {[]*wire.DirectoryChange{encodeChange(HandsetChange{Role: "crew"}, ""), issueCode}, "crew", true},
		"same role":  {[]*wire.DirectoryChange{encodeChange(HandsetChange{Role: "operator"}, "second")}, "operator", true},
		"no expiry":  {[]*wire.DirectoryChange{encodeChange(HandsetChange{ExpiresAt: &time.Time{}}, "second")}, "dispatcher", false},
	} {
		for _, backupVersion := range []uint32{minorVersion, accessMinorVersion} {
			f := newStateFixture()
			applyAndBackUp := func(version uint32, changes ...*wire.DirectoryChange) []byte {
				f.timeMillis += 5000
				command := &wire.DirectoryCommand{FormatVersion: formatVersion, MinorVersion: version, TimeMs: f.timeMillis, Changes: changes}
				require.Empty(t, f.apply(marshal(command)).result.Failures)
				return f.encodeSnapshot()
			}
			olderBackup := applyAndBackUp(backupVersion, encodeChange(HandsetChange{Role: "operator"}, "first"), newRedemption("first", "key"))
			latestBackup := applyAndBackUp(backupVersion, encodeChange(HandsetChange{Role: "dispatcher", ExpiresAt: &expiresAt}, ""))

			f.state = newState(1)
			f.importBackup(t, olderBackup)
			applyAndBackUp(accessMinorVersion, test.laterChanges...)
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
			f.state, f.timeMillis = newState(1), f.timeMillis+5000
			f.apply(marshal(&wire.DirectoryCommand{
				FormatVersion: formatVersion, MinorVersion: accessMinorVersion, TimeMs: f.timeMillis, ReplacesOverlay: true,
				Changes: []*wire.DirectoryChange{HandsetChange{Name: "alice", Role: role}.encode()},
			}))
		}
		createHandset("dispatcher")
		backup := f.encodeSnapshot()
		createHandset(requestedRole)
		f.importBackup(t, backup)
		assert.Equal(t, expectedRole, f.getHandset().Role)
	}
}
