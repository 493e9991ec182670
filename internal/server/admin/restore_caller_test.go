package admin_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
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

// renewFirstOperator does what 'ringtalk authority renew-operator' does, and returns a client with the new credentials.
func (f *directoryFixture) renewFirstOperator() (_ *admin.Client, validFrom time.Time) {
	validFrom, err := f.RevokeOwnCertificates(f.t.Context())
	require.NoError(f.t, err)
	credentials, err := f.cluster.Deployment.IssueOperatorCredentials(validFrom)
	require.NoError(f.t, err)
	return f.newClient((*client.Credentials)(credentials)), validFrom
}

func TestRestoreWaitsForTheRevocationOfARenewedDeviceOfTheFirstOperator(t *testing.T) {
	target, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	source, file := startDirectoryFixture(t, localcluster.Config{}), &bytes.Buffer{}
	replacement, validFrom := source.renewFirstOperator()
	_, err := backup.Write(ctx, replacement, file)
	require.NoError(t, err)
	saved, err := backup.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	rangeID := wire.HandsetID(directory.FirstOperatorName).Range(saved.RangeCount)
	snapshot, err := replacement.ExportRange(ctx, rangeID)
	require.NoError(t, err)

	// The target lacks the revocation of its first certificate, as after the restore of an older backup.
	time.Sleep(time.Until(validFrom))
	renewed, err := client.Renew(ctx, target.enrollment, (*client.Credentials)(target.cluster.Operator))
	require.NoError(t, err)
	replaced := target.newClient(renewed)
	require.NoError(t, target.ChangeGroup(ctx, directory.GroupChange{Name: "later"}))
	_, err = saved.Restore(ctx, replaced, backup.RestoreOptions{Overwrites: true})
	require.ErrorContains(t, err, "renew-operator")
	require.Equal(t, http.StatusConflict, httpapi.GetStatus(replaced.ImportRange(ctx, rangeID, snapshot)))
	_, err = target.GetGroup(ctx, "later")
	require.NoError(t, err)

	operator, _ := target.renewFirstOperator()
	_, err = saved.Restore(ctx, operator, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	_, err = client.Renew(ctx, target.enrollment, renewed)
	require.ErrorContains(t, err, "revoked")
	_, err = operator.ListGroups(ctx)
	require.NoError(t, err)
}
