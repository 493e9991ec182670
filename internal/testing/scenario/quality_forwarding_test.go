package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
)

// After each outage, a handset has another registrar than the one that its unacknowledged interval names.
func TestForwardedQualitySurvivesLossBetweenServers(t *testing.T) {
	const outageCount = 8
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	for range outageCount {
		f.sendShortBursts(1)
		outage := f.InjectPartition(nil, f.members)
		f.RunFor(25 * time.Second)
		outage.End()
		for _, server := range f.Servers {
			server.SetLink(netem.Profile{LossPercent: 5})
		}
		f.RunFor(40 * time.Second)
		for _, server := range f.Servers {
			server.SetLink(netem.Profile{})
		}
		f.RunFor(40 * time.Second)
	}
	var burstCount uint64
	for _, server := range f.Servers {
		for _, counters := range server.Node.Quality.GetTotals() {
			burstCount += counters[quality.Bursts]
		}
	}
	require.EqualValues(t, outageCount*(len(f.members)-1), burstCount)
}
