package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func expectCongestedBurstsToLoseAudio(t *testing.T, missedCounts []int) {
	knownissue.ExpectFailure(t, "capacity-1", func(t knownissue.T) { assert.Zero(t, slices.Max(missedCounts)) })
}

func TestMassConnectionOnSharedCoresCostsNoAudio(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 30, RangeCount: 120, SiteCoreCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	crews, err := f.StoreCrews(1000)
	require.NoError(t, err)
	for _, name := range []string{"talker", "listener"} {
		f.members = append(f.members, f.AddHandset(sim.HandsetConfig{Name: name}))
	}
	f.createGroup(false, f.members)
	f.LimitServers(350)
	f.members[0].PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
	f.RunFor(time.Second)
	require.Greater(t, f.members[1].PlayedFrames, 25)
	f.StartCrews(crews, time.Second)
	f.RunFor(4 * time.Second)
	knownissue.ExpectFailure(t, "surge-2", func(t knownissue.T) { assert.GreaterOrEqual(t, f.members[1].PlayedFrames, 190) })
}

func expectRelaysToCarryNothing(t *testing.T, report *checker.Report) {
	knownissue.ExpectFailure(t, "relay-1", func(t knownissue.T) { assert.GreaterOrEqual(t, report.RelayShare, 0.3) })
}
