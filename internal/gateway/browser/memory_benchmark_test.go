package browser_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/processusage"
)

// BenchmarkPageMemory reports how much a server process grows for each idle page in one group.
func BenchmarkPageMemory(b *testing.B) {
	const pageCount = 1000
	cluster := clustertest.Start(b, localcluster.Config{})
	names := make([]string, pageCount)
	for index := range names {
		names[index] = fmt.Sprint("truck-", index)
	}
	require.NoError(b, cluster.PutGroup(b.Context(), "north", names...))
	readResidentBytes := func() float64 {
		usage, err := processusage.Read(cluster.Servers()[0].ProcessID())
		require.NoError(b, err)
		return float64(usage.ResidentBytes)
	}
	initialBytes := readResidentBytes()
	for _, name := range names {
		credentials, err := cluster.IssueHandset(name, identity.RoleCrew)
		require.NoError(b, err)
		attachPage(b, cluster.ListURLs()[0], credentials)
	}
	b.ReportMetric((readResidentBytes()-initialBytes)/pageCount/1000, "kB/page")
}
