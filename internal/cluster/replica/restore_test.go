package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

func TestForcedRecoveryRefusesAnAvailableRange(t *testing.T) {
	c, leader, first, _ := startRange(t)
	c.killServers(leader)
	_, err := c.forceRecovery(first, 0, false)
	require.ErrorIs(t, err, ErrRangeAvailable)
}

func TestForcedRecoveryStartsANewGenerationOnTheSurvivor(t *testing.T) {
	c, leader, first, survivor := startRange(t)
	c.mustStore(survivor, 0)
	c.killServers(leader, first)
	coordinator := c.addServer()

	report, err := c.forceRecovery(coordinator, 0, true)
	require.NoError(t, err)
	require.Equal(t, survivor.id, report.Survivor)
	require.ElementsMatch(t, []wire.ID{leader.id, first.id}, report.Lost)
	require.Zero(t, survivor.GetRange(0).Generation())

	unixTime := uint64(c.network.WallClock().Unix())
	_, err = c.forceRecovery(coordinator, 0, false)
	require.NoError(t, err)
	require.EqualValues(t, 2, c.mustStore(coordinator, 0))
	require.GreaterOrEqual(t, survivor.GetRange(0).Generation(), unixTime)

	c.bootServers(leader, first)
	require.EqualValues(t, 3, c.mustStore(leader, 0), "the returning majority must not serve its old generation")
	c.waitForConvergence(15 * time.Second)
}

func TestForcedRecoveryWithoutSurvivorStartsEmpty(t *testing.T) {
	c, leader, _, _ := startRange(t)
	c.mustStore(leader, 0)
	for _, server := range c.servers {
		c.restartOnDisk(server, storage.NewMemoryDisk())
	}
	report, err := c.forceRecovery(leader, 0, false)
	require.NoError(t, err)
	require.Zero(t, report.Survivor)
	c.waitForConvergence(10 * time.Second)
	require.EqualValues(t, 1, c.mustStore(leader, 0))
}

func TestExportAndImportOntoANewOverlay(t *testing.T) {
	source, _, exporter, _ := startRange(t)
	source.proposeCommands(3, 200<<10)
	exported, err := source.runCall(exporter, func(o *outcome) { exporter.ExportRange(0, o.setResult) })
	require.NoError(t, err)

	c := startCluster(t, 2, 5, 1)
	importer := c.servers[0]
	generation := uint64(c.network.WallClock().Unix()) - 1
	for range 2 {
		_, err = c.runCall(importer, func(o *outcome) { importer.ImportRange(0, exported, o.setError) })
		require.NoError(t, err)
		c.powerOffServers(c.servers...)
		c.bootServers(c.servers...)
		c.network.RunFor(5 * time.Second)
		require.EqualValues(t, 4, c.mustStore(importer, 0))
		require.Greater(t, c.findLeader(0).Generation(), generation)
		generation = c.findLeader(0).Generation()
	}
}

func TestInvalidImportChangesNothing(t *testing.T) {
	c, leader, _, _ := startRange(t)
	c.mustStore(leader, 0)
	state := leader.GetRange(0).captureSnapshot()
	ofAnotherRing := state.encode(0, 2)
	state.modules[0].State = nil
	for _, invalid := range [][]byte{nil, {0xff}, ofAnotherRing, state.encode(0, 1)} {
		_, err := c.runCall(leader, func(o *outcome) { leader.ImportRange(0, invalid, o.setError) })
		require.ErrorIs(t, err, ErrInvalidRequest)
	}
	require.EqualValues(t, 1, c.mustFetch(leader, 0))
	require.Zero(t, leader.GetRange(0).Generation())
}

func TestSurvivorRebuildsFewRangesAtOnce(t *testing.T) {
	const rangeCount = 8 * maxRebuildsPerServer
	c := startCluster(t, 1, 3, rangeCount)
	survivor, doneCount := c.servers[0], 0
	c.killServers(c.servers[1:]...)
	survivor.computer.Call(func() {
		for rangeID := range wire.RangeID(rangeCount) {
			survivor.ForceRecovery(rangeID, false, func(_ RecoveryReport, err error) {
				require.NoError(t, err)
				rebuilt := slices.DeleteFunc(survivor.ListLocalRanges(), func(r *Range) bool { return r.Generation() == 0 })
				require.LessOrEqual(t, len(rebuilt)-doneCount, maxRebuildsPerServer)
				doneCount++
			})
		}
	})
	c.waitUntil(time.Minute, func() bool { return doneCount == rangeCount })
}

func TestForcedRecoveryAwaitsNoServerThatIsKnownToBeDown(t *testing.T) {
	for name, isRebooted := range map[string]bool{"two are down": false, "one is down and one has rebooted": true} {
		t.Run(name, func(t *testing.T) {
			c, survivor, second, third := startRange(t)
			c.mustStore(survivor, 0)
			if c.powerOffServers(second, third); isRebooted {
				c.bootServers(second)
			}
			c.network.RunFor(3 * time.Second)
			startedAt := c.network.Now()
			report, err := c.forceRecovery(survivor, 0, false)
			require.NoError(t, err)
			require.Less(t, c.network.Now()-startedAt, 500*time.Millisecond)
			require.Contains(t, report.Lost, third.id)
			require.EqualValues(t, 2, c.mustStore(survivor, 0))
		})
	}
}

func TestForcedRecoveryAwaitsAMajorityThatHasJustRestarted(t *testing.T) {
	c, survivor, restarted, failed := startRange(t)
	c.killServers(restarted, failed)
	c.network.RunFor(3 * time.Second)
	c.bootServers(restarted)
	_, err := c.forceRecovery(restarted, 0, false)
	require.ErrorIs(t, err, ErrRangeAvailable)
	require.Zero(t, survivor.GetRange(0).Generation())
}
