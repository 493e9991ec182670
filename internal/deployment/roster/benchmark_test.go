package roster

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

// generateRoster puts each handset in two groups, one of them drawn from a skewed distribution.
func generateRoster(handsetCount, groupCount int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	content := []byte("name,groups,tags\n")
	for index := range handsetCount {
		skewedIndex := int(float64(groupCount) * random.Float64() * random.Float64() * random.Float64())
		content = fmt.Appendf(content, "unit-%d,group-%d;group-%d,region-%d\n", index, index%groupCount, skewedIndex, index%20)
	}
	return content
}

// BenchmarkImport times the first import of 40,000 handsets and 6,000 groups. s/converged also
// includes the time until every handset record has its memberships.
func BenchmarkImport(b *testing.B) {
	content := generateRoster(40_000, 6000)
	for _, config := range []localcluster.Config{{ServerCount: 5, RangeCount: 256}, {ServerCount: 15, RangeCount: 4096}} {
		b.Run(fmt.Sprintf("servers=%d/ranges=%d", config.ServerCount, config.RangeCount), func(b *testing.B) {
			b.StopTimer()
			for range b.N {
				measureImport(b, clustertest.Start(b, config), content)
			}
		})
	}
}

func measureImport(b *testing.B, cluster *localcluster.Cluster, content []byte) {
	defer cluster.Close()
	client, err := cluster.NewAdminClient()
	require.NoError(b, err)
	buildPlan := func() Plan {
		parsed, err := Parse(content, "", nil)
		require.NoError(b, err)
		current, err := FetchSnapshot(b.Context(), client)
		require.NoError(b, err)
		plan, err := BuildPlan(parsed.Rows, current, "", func(string) bool { return false })
		require.NoError(b, err)
		return plan
	}
	start := time.Now()
	b.StartTimer()
	require.NoError(b, buildPlan().Apply(b.Context(), client, CodeFile{Path: filepath.Join(b.TempDir(), "codes.csv")}))
	b.StopTimer()
	require.Eventually(b, func() bool { return len(buildPlan().Groups) == 0 }, 5*time.Minute, 100*time.Millisecond)
	b.ReportMetric(time.Since(start).Seconds(), "s/converged")
}
