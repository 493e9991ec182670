package admin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

func TestRemovedServerNeitherRejoinsNorIssuesCertificates(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	servers := f.cluster.Servers()
	lost := servers[2]
	loadShare := func(server *localcluster.Server) *identity.Share {
		share, err := identity.LoadShare(filepath.Join(filepath.Dir(server.ConfigPath), "authority.key"))
		require.NoError(t, err)
		return share
	}
	enrollAt := func(server *localcluster.Server, code string) (*client.Credentials, error) {
		return client.Enroll(ctx, client.EnrollmentConfig{URLs: []string{server.URL}}, code)
	}
	issuedByLost, err := enrollAt(lost, f.changeHandset(directory.HandsetChange{Name: "alice", IssueCode: true}).EnrollmentCode)
	require.NoError(t, err)
	code := f.changeHandset(directory.HandsetChange{Name: "bob", Role: "operator", IssueCode: true}).EnrollmentCode
	lost.Kill()
	_, err = f.RemoveServer(ctx, lost.Name, false)
	require.NoError(t, err)
	f.waitUntil("the lost share matches no other", func() bool {
		_, firstErr := loadShare(lost).Combine(loadShare(servers[0]))
		_, secondErr := loadShare(lost).Combine(loadShare(servers[1]))
		return firstErr != nil && secondErr != nil
	})

	for _, server := range servers[:2] {
		server.Kill()
	}
	for _, server := range servers {
		require.NoError(t, server.Start())
	}
	f.waitUntil("the others restart with their new shares", func() bool {
		_, err := client.Renew(ctx, client.EnrollmentConfig{URLs: []string{servers[0].URL}}, issuedByLost)
		return err == nil
	})
	_, err = enrollAt(lost, code)
	assert.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err))
	assert.ErrorContains(t, err, "cannot issue certificates")
	status, err := servers[0].Admin.GetStatus(ctx)
	require.NoError(t, err)
	for _, server := range status.Servers {
		assert.Equal(t, server.Name != lost.Name, server.IsReachable, server.Name)
	}
	f.waitUntil("the removed server logs the cause", func() bool {
		log, err := os.ReadFile(lost.LogPath)
		return err == nil && strings.Contains(string(log), "replace-server")
	})
}

func TestServerThatMissedARevocationWritesNothingForIt(t *testing.T) {
	options := serverconfig.Options{FaultInjection: &serverconfig.FaultInjection{}}
	f, ctx := startDirectoryFixture(t, localcluster.Config{Options: options}), t.Context()
	isolated := f.cluster.Servers()[2]
	credentials := (*identity.Credentials)(f.enrollHandset("dana", "operator"))
	revoked, err := admin.NewClient(admin.ClientConfig{URLs: []string{isolated.URL}, Credentials: credentials})
	require.NoError(t, err)
	require.NoError(t, isolated.Admin.SetIsolation(ctx, true, nil))
	f.changeHandset(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "dana"})

	// The partition ends while the server retries the request.
	healing := time.AfterFunc(500*time.Millisecond, func() { assert.NoError(t, isolated.Admin.SetIsolation(ctx, false, nil)) })
	defer healing.Stop()
	_, err = revoked.ChangeHandset(ctx, directory.HandsetChange{Name: "eve", Role: "operator", IssueCode: true})
	require.Error(t, err)
	_, err = f.GetHandset(ctx, "eve")
	assert.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
}
