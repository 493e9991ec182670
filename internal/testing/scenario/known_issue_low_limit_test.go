package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// countViolationsOfASurgeOnLowLimits returns the violations of P3 at about five times the capacity of the servers' links.
func countViolationsOfASurgeOnLowLimits(t *testing.T, seed uint64) int {
	const groupCount, groupSize = 60, 6
	cluster, err := sim.NewCluster(sim.Config{
		Seed: seed, ServerCount: 6, RangeCount: 32, SiteDelay: 10 * time.Millisecond,
		ServerLink: netem.Profile{Jitter: 15 * time.Millisecond}, ServerLinkPacketsPerSecond: 1500,
		ServerPacketsPerSecond: 100_000, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	var pressButtons []func()
	for index := range groupCount {
		members := f.AddHandsets(groupSize, handset.RelayConfig{})
		group, err := f.CreateGroup(fmt.Sprint("crew-", index), false, members)
		require.NoError(t, err)
		pressButtons = append(pressButtons, func() {
			members[f.Random().IntN(groupSize)].PressButton(group, sim.PressConfig{Duration: 2 * time.Second})
		})
	}
	f.RunFor(40 * time.Second)
	for range 400 {
		pressButtons[f.Random().IntN(groupCount)]()
		f.RunFor(11 * time.Millisecond)
	}
	f.RunFor(5 * time.Second)
	return f.checkHistory().Violations["P3"]
}

// About a third of the seeds lose audio. Any change of the execution selects other ones.
func TestSurgeOnLinksWithLowLimitsCostsNoAudio(t *testing.T) {
	t.Parallel()
	violationCount := 0
	for seed := uint64(1); seed <= 40 && violationCount == 0; seed++ {
		violationCount = countViolationsOfASurgeOnLowLimits(t, seed)
		t.Logf("seed %d: %d violations of P3", seed, violationCount)
	}
	knownissue.ExpectFailure(t, "capacity-3", func(t knownissue.T) { assert.Zero(t, violationCount) })
}
