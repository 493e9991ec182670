package operations_test

import (
	"crypto/rand"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

// newOperatorIssuedAt returns a client whose certificate no record knows.
func newOperatorIssuedAt(t *testing.T, cluster *localcluster.Cluster, name string, issuedAt time.Time) *admin.Client {
	credentials, err := cluster.Deployment.Authority.Issue(rand.Reader, issuedAt, identity.Request{Name: name, Kind: identity.KindHandset, Role: identity.RoleOperator})
	require.NoError(t, err)
	adminClient, err := admin.NewClient(admin.ClientConfig{URLs: cluster.ListURLs(), Credentials: credentials, HTTPClient: cluster.HTTPClient})
	require.NoError(t, err)
	return adminClient
}

func isRefused(t *testing.T, caller *admin.Client) bool {
	_, err := caller.ListGroups(t.Context())
	return httpapi.GetStatus(err) == http.StatusForbidden
}

func TestCertificateOfAReplacedOverlayHasTheRestoredRole(t *testing.T) {
	t.Parallel()
	lost := clustertest.Start(t, localcluster.Config{}).Servers()[0].Admin
	for name, role := range map[string]string{"alice": "crew", "dana": "dispatcher"} {
		_, err := lost.ChangeHandset(newContext(t), directory.HandsetChange{Name: name, Role: role, IssueCode: true})
		require.NoError(t, err)
	}
	saved, replacedAt := saveBackup(t, lost), time.Now().Add(-time.Minute)
	cluster := clustertest.Start(t, localcluster.Config{Options: serverconfig.Options{ServersValidFrom: replacedAt}})
	_, err := saved.Restore(newContext(t), cluster.Servers()[0].Admin, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	issuedAt := replacedAt.Add(-time.Minute)
	for _, name := range []string{"alice", "bob"} {
		promoted := newOperatorIssuedAt(t, cluster, name, issuedAt)
		waitUntil(t, name+" is crew", func() bool { return isRefused(t, promoted) })
	}
	dana := newOperatorIssuedAt(t, cluster, "dana", issuedAt)
	waitUntil(t, "dana is no operator", func() bool {
		_, err := dana.ExportRange(t.Context(), 0)
		return httpapi.GetStatus(err) == http.StatusForbidden
	})
	assert.False(t, isRefused(t, dana))
	assert.False(t, isRefused(t, newOperatorIssuedAt(t, cluster, "operator", issuedAt)))
}

func TestNewHandsetOfARestoredRangeHasItsRoleWithAnUnknownCertificate(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	operator := cluster.Servers()[0].Admin
	_, err := saveBackup(t, operator).Restore(newContext(t), operator, backup.RestoreOptions{})
	require.NoError(t, err)
	bob := newOperatorIssuedAt(t, cluster, "bob", time.Now())
	_, err = operator.ChangeHandset(newContext(t), directory.HandsetChange{Name: "bob", Role: "crew"})
	require.NoError(t, err)
	waitUntil(t, "bob is crew", func() bool { return isRefused(t, bob) })
}

func TestNewFirstOperatorRestoresABackupThatDeletesItsName(t *testing.T) {
	t.Parallel()
	lost := clustertest.Start(t, localcluster.Config{})
	olivia := newOperatorIssuedAt(t, lost, "olivia", time.Now())
	_, err := olivia.ChangeHandset(newContext(t), directory.HandsetChange{Mode: directory.ModeDelete, Name: "operator"})
	require.NoError(t, err)
	saved, deletedAt := saveBackup(t, olivia), time.Now()
	time.Sleep(time.Second) // A certificate's date has whole seconds.
	cluster := clustertest.Start(t, localcluster.Config{})
	operator := cluster.Servers()[0].Admin
	for range 2 {
		report, err := saved.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
		require.NoError(t, err)
		require.Empty(t, report.PendingRepair)
	}
	record, err := operator.GetHandset(newContext(t), "operator")
	require.NoError(t, err)
	assert.Equal(t, []any{"operator", directory.StateEnrolled}, []any{record.Role, record.State})
	earlier := newOperatorIssuedAt(t, cluster, "operator", deletedAt.Add(-time.Minute))
	waitUntil(t, "the earlier certificate is refused", func() bool {
		_, err := earlier.ListGroups(t.Context())
		return httpapi.IsRefusal(err)
	})
}

func TestRestoreByTheFirstOperatorKeepsItsLaterExpiry(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	olivia := newOperatorIssuedAt(t, cluster, "olivia", time.Now())
	setExpiry := func(expiresAt time.Time) {
		_, err := olivia.ChangeHandset(newContext(t), directory.HandsetChange{Name: "operator", ExpiresAt: &expiresAt})
		require.NoError(t, err)
	}
	setExpiry(time.Now().Add(time.Second))
	saved, extendedExpiry := saveBackup(t, olivia), time.Now().Add(time.Hour).Truncate(time.Second)
	setExpiry(extendedExpiry)
	time.Sleep(2 * time.Second) // A certificate's date has whole seconds.
	renewed := newOperatorIssuedAt(t, cluster, "operator", time.Now())
	_, err := saved.Restore(newContext(t), renewed, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	record, err := olivia.GetHandset(newContext(t), "operator")
	require.NoError(t, err)
	assert.WithinDuration(t, extendedExpiry, record.ExpiresAt, 0)
}
