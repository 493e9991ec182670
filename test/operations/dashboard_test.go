package operations_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, "../../deploy/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestDashboardQueriesNameExportedMetricsAndLabels(t *testing.T) {
	t.Parallel()
	server := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0]
	metrics := fetchPage(t, server.URL+"/metrics", http.StatusOK)
	for _, query := range listDashboardQueries(t) {
		selectors := regexp.MustCompile(`(\w+)\{job="\$job"`).FindAllStringSubmatch(query, -1)
		assert.NotEmpty(t, selectors, query)
		assert.Len(t, selectors, len(regexp.MustCompile(`\b(ringtalk|process|go)_`).FindAllString(query, -1)), query)
		labelPattern := "[{ ]"
		if grouping := regexp.MustCompile(`by \((\w+)`).FindStringSubmatch(query); grouping != nil {
			labelPattern = `\{.*\b` + grouping[1] + "="
		}
		for _, selector := range selectors {
			assert.True(t, regexp.MustCompile("(?m)^"+selector[1]+labelPattern).MatchString(metrics), query)
		}
	}

	output, err := exec.Command(clustertest.BuildBinary(t), "--version").Output()
	require.NoError(t, err)
	version := strings.Fields(string(output))[2]
	assert.Contains(t, metrics, `ringtalk_build_info{version="`+version+`"} 1`)
	self, err := server.Admin.GetServerStatus(t.Context(), server.Name)
	require.NoError(t, err)
	assert.Equal(t, version, self.Version)
}

func TestDashboardQueriesAreValidPromQL(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for index, query := range listDashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query_%d, expr: %q}\n", index, strings.ReplaceAll(query, "$__rate_interval", "1m"))
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
	output, err := exec.Command("promtool", "check", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
