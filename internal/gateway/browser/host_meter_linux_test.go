package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/affinity"
	"ringtalk/internal/base/machine"
)

// writeCounters writes the counters of a host whose link has carried 1,000 packets per second in each direction, and
// whose cores were idle for a quarter of the time, and stolen for another.
func writeCounters(t *testing.T, procDirectory string, uptimeSeconds int) {
	t.Helper()
	var interfaces, stat strings.Builder
	interfaces.WriteString("header\nheader\n")
	for name, rate := range map[string]int{"lo": 50_000, "eth0": 1000, "br0": 900} {
		fmt.Fprintf(&interfaces, "%s: 0 %[2]d 0 0 0 0 0 0 0 %[2]d 0 0 0 0 0 0\n", name, rate*uptimeSeconds)
	}
	cores, err := affinity.ListCores()
	require.NoError(t, err)
	for _, core := range cores {
		fmt.Fprintf(&stat, "cpu%d %[2]d 0 %[2]d %[2]d 0 0 0 %[2]d 0 0\n", core, 25*uptimeSeconds)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(procDirectory, "net"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(procDirectory, "net", "dev"), []byte(interfaces.String()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(procDirectory, "stat"), []byte(stat.String()), 0o600))
}

func TestHostLoadCountsTheBusiestLinkAndNoStealTime(t *testing.T) {
	meter, start := hostMeter{procDirectory: t.TempDir()}, time.Now()
	require.Zero(t, meter.sampleLoad(start), "without counters")
	writeCounters(t, meter.procDirectory, 10)
	require.Zero(t, meter.sampleLoad(start), "without an earlier sample")
	writeCounters(t, meter.procDirectory, 12)
	load := meter.sampleLoad(start.Add(2 * time.Second))
	require.InDelta(t, 2000, load.packetRate, 1)
	require.InDelta(t, 0.5/(1-0.25*(1-machine.RecoverableStealShare)), load.busyShare, 0.001)
}
