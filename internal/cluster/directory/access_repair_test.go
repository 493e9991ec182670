package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevokedRecordIsUnpublishedUntilListed(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(HandsetChange{Mode: ModeRevoke, Name: "alice"}.encode())
	require.Len(t, f.listUnpublishedAccess(f.revocations), 1)
	f.applyChanges(f.listOutbox()...)
	require.Empty(t, f.listUnpublishedAccess(f.revocations))
}
