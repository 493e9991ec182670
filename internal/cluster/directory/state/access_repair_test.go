package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestRevokedRecordIsUnpublishedUntilListed(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}.Encode())
	require.Len(t, f.ListUnpublishedAccess(f.Revocations), 1)
	f.applyChanges(f.listOutbox()...)
	require.Empty(t, f.ListUnpublishedAccess(f.Revocations))
}
