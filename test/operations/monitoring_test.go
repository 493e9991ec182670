package operations_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

const alertRulesPath = "../../deploy/alerts.yml"

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func fetchPage(t testing.TB, url string, expectedStatus int) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "%s: %s", url, body)
	return string(body)
}

func TestMonitoringEndpointsAndDefaults(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	server := cluster.Servers()[0]
	metrics := fetchPage(t, server.URL+"/metrics", http.StatusOK)
	for _, name := range regexp.MustCompile(`(ringtalk|process)_\w+`).FindAllString(readFile(t, alertRulesPath), -1) {
		if !strings.Contains(name, "_tls_") {
			assert.Regexp(t, "(?m)^"+name+"[{ ]", metrics)
		}
	}
	// A series exists before its first drop.
	assert.Contains(t, metrics, `ringtalk_drops_total{reason="oversized"} 0`)
	assert.Contains(t, metrics, `ringtalk_drops_total{reason="overloaded"} 0`)
	t.Run("promtool accepts the metrics and rules", func(t *testing.T) {
		if _, err := exec.LookPath("promtool"); err != nil {
			t.Skip("promtool is not installed")
		}
		for _, arguments := range [][]string{
			{"check", "metrics"}, {"check", "rules", alertRulesPath}, {"test", "rules", "../../deploy/alerts_test.yml"},
		} {
			command := exec.Command("promtool", arguments...)
			command.Stdin = strings.NewReader(metrics)
			output, err := command.CombinedOutput()
			assert.NoError(t, err, "%s", output)
		}
	})

	fetchPage(t, server.URL+"/debug/pprof/", http.StatusNotFound)
	assert.ErrorContains(t, server.Isolate(t.Context()), "fault_injection is not enabled")

	for _, other := range cluster.Servers() {
		other.Kill()
	}
	require.NoError(t, server.Start())
	waitUntil(t, "the server answers", func() bool {
		_, err := server.Admin.GetServerStatus(t.Context(), server.Name)
		return err == nil
	})
	fetchPage(t, server.URL+"/healthz", http.StatusOK)
	assert.Contains(t, fetchPage(t, server.URL+"/readyz", http.StatusServiceUnavailable), "no other server has answered")
	assert.Contains(t, fetchPage(t, server.URL+"/metrics", http.StatusOK), "ringtalk_replicas_without_majority 16")
	server.Kill()
	for line := range strings.Lines(readFile(t, server.LogPath)) {
		assert.True(t, json.Valid([]byte(line)), "log line %q", line)
	}
}

func TestEndpointsRefuseInsufficientRoleAndInvalidInput(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	for _, test := range []struct {
		role           identity.Role
		request        string
		body           any
		expectedStatus int
	}{
		{identity.RoleCrew, "GET /v1/status", nil, http.StatusForbidden},
		{identity.RoleCrew, "POST /v1/groups/lines-north/revoke-holder", nil, http.StatusForbidden},
		{identity.RoleDispatcher, "PUT /v1/servers/server-1/drain", nil, http.StatusForbidden},
		{identity.RoleDispatcher, "GET /v1/ranges/0/snapshot", nil, http.StatusForbidden},
		{identity.RoleDispatcher, "POST /v1/ranges/0/recovery", nil, http.StatusForbidden},
		{identity.RoleDispatcher, "GET /v1/groups/unknown/status", nil, http.StatusNotFound},
		{identity.RoleDispatcher, "POST /v1/groups/unknown/acknowledge-emergency", nil, http.StatusNotFound},
		{identity.RoleDispatcher, "POST /v1/groups/lines-north/revoke-holder", struct{}{}, http.StatusBadRequest},
		{identity.RoleOperator, "GET /v1/ranges/16/snapshot", nil, http.StatusNotFound},
		{identity.RoleOperator, "PUT /v1/ranges/0/snapshot", []byte("invalid"), http.StatusBadRequest},
		{identity.RoleOperator, "POST /v1/ranges/0/recovery", nil, http.StatusConflict},
	} {
		credentials, err := cluster.IssueHandset(test.role.String(), test.role)
		require.NoError(t, err)
		caller, err := admin.NewClient(admin.ClientConfig{URLs: cluster.ListURLs(), Credentials: (*identity.Credentials)(credentials)})
		require.NoError(t, err)
		method, path, _ := strings.Cut(test.request, " ")
		err = caller.Call(t.Context(), method, path, test.body, nil)
		assert.Equal(t, test.expectedStatus, httpapi.GetStatus(err), "%s as %s: %v", test.request, test.role, err)
	}
}
