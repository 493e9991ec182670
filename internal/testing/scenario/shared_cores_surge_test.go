package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// Each server has a utilization far below its limit when their common core is full.
func TestServersThatSaturateASharedCoreRefusePressesAndRecover(t *testing.T) {
	f := startLimitedCluster(t, sim.Config{ServerCount: 12, SiteCoreCount: 1, ServerPacketsPerSecond: 7000})
	f.runSurge(12 * time.Second)
	f.presses = nil
	f.runSurge(6 * time.Second)
	f.RunFor(2 * time.Second)
	grantCount := 0
	for _, press := range f.presses {
		require.NotContains(t, []handset.Reason{handset.ReasonNoQuorum, handset.ReasonLeaseExpired}, press.Reason)
		if press.IsGranted() {
			grantCount++
		}
	}
	require.GreaterOrEqual(t, grantCount, 10)
}
