package directory

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestRenewalBetweenTwoRestoresDoesNotUndoAReplacement(t *testing.T) {
	for name, test := range map[string]struct{ isReplacementRenewed, revokesEarlier bool }{
		"replaced device":                   {false, false},
		"replaced device, revoking earlier": {false, true},
		"replacement":                       {true, false},
		"replacement, revoking earlier":     {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStateFixture()
			requestApproval := func(change *wire.DirectoryChange) *wire.CertificateApproval {
				f.timeMillis += 5000
				return f.apply(marshal(&wire.DirectoryCommand{
					FormatVersion: formatVersion, MinorVersion: accessMinorVersion, TimeMs: f.timeMillis,
					Changes: []*wire.DirectoryChange{change},
				})).result.Approval
			}
			enrollAndBackUp := func(code string) (*wire.CertificateApproval, []byte) {
				f.issueCode(code)
				approval := requestApproval(newRedemption(code, code))
				require.NotNil(t, approval)
				return approval, marshal(&wire.DirectorySnapshot{FormatVersion: formatVersion, Version: f.version, Handsets: listByID(f.handsets)})
			}
			restoreBackup := func(backup []byte) {
				restored, err := decodeSnapshot(backup, 1)
				require.NoError(t, err)
				restored.isImport = true
				restored.keepLaterAccess(f.state)
				f.state, restored.isImport = restored, false
			}
			renewed, olderBackup := enrollAndBackUp("first")
			replacement, latestBackup := enrollAndBackUp("second")
			if test.isReplacementRenewed {
				renewed = replacement
			}

			f.state = newState(1)
			restoreBackup(olderBackup)
			renewal := newRenewal(renewed)
			renewal.GetRenewal().RevokesEarlier = test.revokesEarlier
			renewed = requestApproval(renewal)
			require.NotNil(t, renewed)
			for _, backup := range [][]byte{olderBackup, latestBackup, latestBackup} {
				restoreBackup(backup)
			}
			assert.Equal(t, test.isReplacementRenewed, requestApproval(newRenewal(renewed)) != nil)

			enrolled, _ := enrollAndBackUp("third")
			restoreBackup(latestBackup)
			assert.NotNil(t, requestApproval(newRenewal(enrolled)))
			assert.Nil(t, requestApproval(newRenewal(renewed)))
		})
	}
}
