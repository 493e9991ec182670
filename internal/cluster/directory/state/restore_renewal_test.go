package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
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
			renewed, olderBackup := f.enrollAndBackUp(t, "alice", "first")
			replacement, latestBackup := f.enrollAndBackUp(t, "alice", "second")
			if test.isReplacementRenewed {
				renewed = replacement
			}

			f.State = New(1)
			f.importBackup(t, olderBackup)
			renewal := newRenewal(renewed)
			renewal.GetRenewal().RevokesEarlier = test.revokesEarlier
			renewed = f.requestApproval(renewal)
			require.NotNil(t, renewed)
			for _, backup := range [][]byte{olderBackup, latestBackup, latestBackup} {
				f.importBackup(t, backup)
			}
			assert.Equal(t, test.isReplacementRenewed, f.requestApproval(newRenewal(renewed)) != nil)

			enrolled, _ := f.enrollAndBackUp(t, "alice", "third")
			f.importBackup(t, latestBackup)
			assert.NotNil(t, f.requestApproval(newRenewal(enrolled)))
			assert.Nil(t, f.requestApproval(newRenewal(renewed)))
		})
	}
}

func (f *stateFixture) requestApproval(change *wire.DirectoryChange) *wire.CertificateApproval {
	f.timeMillis += 5000
	return f.Apply(wire.MustMarshal(&wire.DirectoryCommand{
		FormatVersion: FormatVersion, MinorVersion: AccessMinorVersion, TimeMs: f.timeMillis,
		Changes: []*wire.DirectoryChange{change},
	})).Result.Approval
}

func (f *stateFixture) enrollAndBackUp(t *testing.T, name, code string) (*wire.CertificateApproval, []byte) {
	f.issueCodeFor(name, code)
	approval := f.requestApproval(newRedemption(code, code))
	require.NotNil(t, approval)
	return approval, wire.MustMarshal(&wire.DirectorySnapshot{FormatVersion: FormatVersion, Version: f.Version, Handsets: ListByID(f.Handsets)})
}

func (f *stateFixture) importBackup(t *testing.T, backup []byte) {
	restored, err := DecodeSnapshot(backup, 1)
	require.NoError(t, err)
	restored.IsImport = true
	restored.keepLaterAccess(f.State)
	f.State, restored.IsImport = restored, false
}

func TestImportIsRefusedAfterAnOperatorHasRenewedARevokedCertificate(t *testing.T) {
	for name, advice := range map[string]string{directory.FirstOperatorName: "renew-operator", "boss": "restore as another operator"} {
		f := newStateFixture()
		replaced, olderBackup := f.enrollAndBackUp(t, name, "first")
		_, latestBackup := f.enrollAndBackUp(t, name, "second")
		checkImport := func() error {
			restored, err := DecodeSnapshot(latestBackup, 1)
			require.NoError(t, err)
			return restored.CheckImportOver(f.State, name)
		}
		require.NoError(t, checkImport())

		f.State = New(1)
		f.importBackup(t, olderBackup)
		require.NoError(t, checkImport())
		renewed := f.requestApproval(newRenewal(replaced))
		require.ErrorContains(t, checkImport(), advice)

		enrolled, _ := f.enrollAndBackUp(t, name, "third")
		require.NoError(t, checkImport())
		f.importBackup(t, latestBackup)
		assert.Nil(t, f.requestApproval(newRenewal(renewed)))
		assert.NotNil(t, f.requestApproval(newRenewal(enrolled)))
	}
}

func TestRenewalOfAReplacementBetweenTwoRestoresKeepsItsAccess(t *testing.T) {
	f := newStateFixture()
	replaced, _ := f.enrollAndBackUp(t, "alice", "first")
	require.NotNil(t, f.requestApproval(newRenewal(replaced)))
	olderBackup := f.EncodeSnapshot()
	replacement, latestBackup := f.enrollAndBackUp(t, "alice", "second")

	f.State = New(1)
	f.importBackup(t, olderBackup)
	renewed := f.requestApproval(newRenewal(replacement))
	f.importBackup(t, latestBackup)
	assert.NotNil(t, f.requestApproval(newRenewal(renewed)))
}
