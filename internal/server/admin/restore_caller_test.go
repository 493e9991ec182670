package admin_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
)

func TestRestoreThatWouldRevokeItsOperatorChangesNothing(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	f.enrollHandset("boss", "operator")
	other, file := f.newClient(f.enrollHandset("other", "operator")), &bytes.Buffer{}
	_, err := backup.Write(ctx, other, file)
	require.NoError(t, err)
	saved, err := backup.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	_, err = other.ChangeHandset(ctx, directory.HandsetChange{Mode: directory.ModeDelete, Name: "boss"})
	require.NoError(t, err)
	boss := f.newClient(f.enrollHandset("boss", "operator"))
	f.waitUntil("the new operator has access", func() bool { return boss.ChangeGroup(ctx, directory.GroupChange{Name: "later"}) == nil })

	_, err = saved.Restore(ctx, boss, backup.RestoreOptions{Overwrites: true})
	require.ErrorContains(t, err, "restore as another operator")
	_, err = boss.GetGroup(ctx, "later")
	require.NoError(t, err)
}
