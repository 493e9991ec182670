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
			renewed, olderBackup := f.enrollAndBackUp(t, "alice", "first")
			replacement, latestBackup := f.enrollAndBackUp(t, "alice", "second")
			if test.isReplacementRenewed {
				renewed = replacement
			}

			f.state = newState(1)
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
	return f.apply(marshal(&wire.DirectoryCommand{
		FormatVersion: formatVersion, MinorVersion: accessMinorVersion, TimeMs: f.timeMillis,
		Changes: []*wire.DirectoryChange{change},
	})).result.Approval
}

func (f *stateFixture) enrollAndBackUp(t *testing.T, name, code string) (*wire.CertificateApproval, []byte) {
	f.issueCodeFor(name, code)
	approval := f.requestApproval(newRedemption(code, code))
	require.NotNil(t, approval)
	return approval, marshal(&wire.DirectorySnapshot{FormatVersion: formatVersion, Version: f.version, Handsets: listByID(f.handsets)})
}

func (f *stateFixture) importBackup(t *testing.T, backup []byte) {
	restored, err := decodeSnapshot(backup, 1)
	require.NoError(t, err)
	restored.isImport = true
	restored.keepLaterAccess(f.state)
	f.state, restored.isImport = restored, false
}

func TestImportIsRefusedAfterAnOperatorHasRenewedARevokedCertificate(t *testing.T) {
	exportRange := func(state []byte) []byte {
		return marshal(&wire.RangeSnapshot{Modules: []*wire.RangeModuleState{{Module: uint32(wire.ModuleDirectory), State: state}}})
	}
	for name, advice := range map[string]string{FirstOperatorName: "renew-operator", "boss": "restore as another operator"} {
		f := newStateFixture()
		replaced, olderBackup := f.enrollAndBackUp(t, name, "first")
		_, latestBackup := f.enrollAndBackUp(t, name, "second")
		checkImport := func() error { return CheckImport(name, exportRange(latestBackup), exportRange(f.encodeSnapshot())) }
		require.NoError(t, checkImport())

		f.state = newState(1)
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
	olderBackup := f.encodeSnapshot()
	replacement, latestBackup := f.enrollAndBackUp(t, "alice", "second")

	f.state = newState(1)
	f.importBackup(t, olderBackup)
	renewed := f.requestApproval(newRenewal(replacement))
	f.importBackup(t, latestBackup)
	assert.NotNil(t, f.requestApproval(newRenewal(renewed)))
}
