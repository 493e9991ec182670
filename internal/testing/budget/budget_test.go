package budget

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var workloadPath = flag.String("workload", "../../../workloads/budget.json",
	"print the tables of this workload; the budgets suit only the default")

// The rows that every table has.
const (
	rowTotal = "total"
	// rowUnlisted is the sum of the rows without a budget of their own.
	rowUnlisted = "unlisted"
)

// A budget maps a row of a table to its limit, which is about a tenth above the measured value.
// Lower a limit with each change that lowers its value.
type budget map[string]float64

var (
	datagramsPerPair = budget{
		"out Frames":               70.0,
		"out LinkProbe":            8.3,
		"in LinkProbe":             1.3,
		"between RangeEnvelope":    9.6,
		"in Talk":                  7.8,
		"out TalkAck":              7.5,
		"between ArchiveCall":      3.4,
		"between FragmentAck":      0.5,
		"in Subscribe":             2.9,
		"out SubscribeReply":       3.8,
		"out FloorStatus":          2.2,
		"in Nack":                  5.0,
		"in FloorRequest":          2.1,
		"in BurstAck":              1.5,
		"between ArchiveResult":    0.5,
		"between FloorRequest":     1.55,
		"in EndReport":             1.25,
		"between FloorStatus":      0.8,
		"out WakeUp":               1.3,
		"in ReceiptsRequest":       1.0,
		"out ReceiptsReply":        1.0,
		"in RegistrationRequest":   0.15,
		"out RegistrationResponse": 0.15,
		rowUnlisted:                3.1,
		rowTotal:                   128,
	}
	raftMessagesPerGrant = budget{
		"MsgHeartbeat":     8.4,
		"MsgHeartbeatResp": 8.4,
		"MsgAppResp":       14.4,
		"MsgApp (empty)":   7.2,
		"MsgApp":           7.2,
		rowUnlisted:        0.5,
		rowTotal:           45,
	}
	idleDatagramsPerHandsetMinute = budget{
		"in Subscribe":             16.9,
		"out SubscribeReply":       16.8,
		"in RegistrationRequest":   1.7,
		"out RegistrationResponse": 1.7,
		rowUnlisted:                4.2,
		rowTotal:                   40,
	}
)

const (
	// maxAllocatedBytesPerBurst covers the servers, the handsets and the simulator.
	maxAllocatedBytesPerBurst = 550_000
	maxMissedPairs            = 3
)

// checkTable prints counts over divisor, largest first, and fails for each row above its limit.
func (b budget) checkTable(t *testing.T, title string, counts map[string]float64, divisor float64) {
	t.Helper()
	rows := slices.SortedFunc(maps.Keys(counts), func(left, right string) int {
		return cmp.Or(cmp.Compare(counts[right], counts[left]), cmp.Compare(left, right))
	})
	for _, row := range rows {
		counts[rowTotal] += counts[row]
		if _, isListed := b[row]; !isListed {
			counts[rowUnlisted] += counts[row]
		}
	}
	assert.Positive(t, counts[rowTotal], title)
	fmt.Fprintf(t.Output(), "\n%-48s%9s%9s\n", title, "measured", "budget")
	for _, row := range append(rows, rowUnlisted, rowTotal) {
		value := counts[row] / divisor
		line := fmt.Sprintf("  %-46s%9.2f", row, value)
		if limit, isListed := b[row]; isListed {
			if line += fmt.Sprintf("%9.2f", limit); value > limit {
				line += "  EXCEEDED"
				t.Fail()
			}
		}
		fmt.Fprintln(t.Output(), line)
	}
}

func runWorkload(t *testing.T, onPhase func(*sim.Cluster, sim.Phase)) (*workload.Workload, *sim.WorkloadReport) {
	t.Helper()
	definition, err := workload.Load(*workloadPath)
	require.NoError(t, err)
	report, err := sim.RunWorkload(definition, sim.WorkloadOptions{
		Acceleration: sim.Acceleration{StubsCryptography: true}, OnPhase: onPhase,
	})
	require.NoError(t, err)
	return definition, report
}

func TestTrafficIsWithinBudget(t *testing.T) {
	counters := map[sim.Phase]*counter{}
	definition, report := runWorkload(t, func(cluster *sim.Cluster, phase sim.Phase) {
		counters[phase] = newCounter(t)
		cluster.Filter = counters[phase].countPacket
	})
	idle, load := counters[sim.PhaseIdle], counters[sim.PhaseLoad]
	handsetMinutes := float64(definition.Handsets) * definition.IdleDuration.Duration().Minutes()
	datagramsPerPair.checkTable(t, "server datagrams per listener and burst", load.datagrams, float64(report.ExpectedPairs))
	expectTooManyNacks(t, load.datagrams["in Nack"]/float64(report.ExpectedPairs))
	raftMessagesPerGrant.checkTable(t, "Raft messages per grant", load.raftMessages, float64(report.Grants))
	idleDatagramsPerHandsetMinute.checkTable(t, "idle datagrams per handset and minute", idle.datagrams, handsetMinutes)
	t.Logf("%d of %d pairs missed", report.MissedPairs, report.ExpectedPairs)
	assert.LessOrEqual(t, report.MissedPairs, int64(maxMissedPairs))
	assert.Zero(t, report.CountViolations(), report.FormatSummary())
}

func TestAllocationIsWithinBudget(t *testing.T) {
	if isRaceBuild() {
		t.Skip("the race detector adds allocations")
	}
	allocatedBytes := map[sim.Phase]uint64{}
	_, report := runWorkload(t, func(_ *sim.Cluster, phase sim.Phase) {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		allocatedBytes[phase] = stats.TotalAlloc
	})
	bytesPerBurst := (allocatedBytes[sim.PhaseCheck] - allocatedBytes[sim.PhaseLoad]) / uint64(report.Grants)
	t.Logf("%d bytes allocated per burst", bytesPerBurst)
	assert.LessOrEqual(t, bytesPerBurst, uint64(maxAllocatedBytesPerBurst))
}

func isRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
