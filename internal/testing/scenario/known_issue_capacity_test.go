package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestFallingLinkLimitOfOneFanoutServerCostsNoAudio(t *testing.T) {
	f, _, press := startCongestedBurst(t)
	f.RunFor(4 * time.Second)
	press.ReleaseButton()
	f.RunFor(time.Second)
	missedShare := f.checkHistory().MissedBurstRate
	knownissue.ExpectFailure(t, "capacity-1", func(t knownissue.T) { assert.LessOrEqual(t, missedShare, maxMissedShare) })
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
	require.Greater(t, int(f.members[1].PlayedFrames), 25)
	f.StartCrews(crews, time.Second)
	f.RunFor(4 * time.Second)
	knownissue.ExpectFailure(t, "surge-2", func(t knownissue.T) { assert.GreaterOrEqual(t, int(f.members[1].PlayedFrames), 190) })
}

// runIncidentOnSlowLinks runs an incident whose listeners have 40 ms of delay each way.
func runIncidentOnSlowLinks(t *testing.T, packetRate int) *checker.Report {
	report := runWorkload(t, parseWorkload(t, `{"name": "relays", "seed": %d, "duration_s": 16, "finish_s": 3,
		"servers": 3, "sites": 3, "handsets": 200, "relay_fraction": 0.1, "server_packets_per_s": %d,
		"groups": {"count": 5, "min_size": 5, "max_size": 10}, "talk": {"burst_ms_median": 3000, "burst_ms_p99": 6000},
		"network": {"handset_delay_ms": 40, "handset_jitter_ms": 18, "site_delay_ms": 17},
		"incidents": [{"at_s": 1, "members": 190, "join_window_s": 1, "requests_per_s": 0.5}]}`,
		*defaultSeed, packetRate), nil)
	require.Positive(t, report.Incident.Grants)
	return report
}

func TestRelaysCarryAnIncidentOnSlowLinks(t *testing.T) {
	share := runIncidentOnSlowLinks(t, 5000).RelayShare
	knownissue.ExpectFailure(t, "relay-1", func(t knownissue.T) { assert.GreaterOrEqual(t, share, 0.3) })
}
