package sim

import (
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/workload"
)

// fixedSeedCount is the number of seeds, from 1, that every test run covers.
const fixedSeedCount = 120

func TestPartialReachSeedsPass(t *testing.T) {
	const seedCount = 40
	t.Parallel()
	for _, firstSeed := range []uint64{FirstReachSeed, FirstReachFaultSeed} {
		incidentCount := 0
		options := SeedOptions{StubsCryptography: true}
		require.NoError(t, RunSeeds(t.Context(), firstSeed, seedCount, runtime.GOMAXPROCS(0), options, func(result Result) {
			assert.NoError(t, result.Err, "reproduce with: ringtalk sim --stub-cryptography --seed %d --log", result.Seed)
			incidentCount += result.Coverage["incident_during_cut"]
		}))
		assert.Positive(t, incidentCount)
	}
}

func TestFixedSeedsPassAndCoverEveryFault(t *testing.T) {
	var totals Totals
	require.NoError(t, RunSeeds(t.Context(), 1, fixedSeedCount, runtime.GOMAXPROCS(0), SeedOptions{}, func(result Result) {
		assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
		totals.AddResult(result)
	}))
	otherActions := []workload.Action{workload.ActionAdd, workload.ActionWipe, workload.ActionRollback, ActionCutLinks, actionPartition, actionCutAccess}
	for _, actions := range [][]workload.Action{serverActions, handsetActions, relayActions, otherActions} {
		for _, action := range actions {
			assert.Contains(t, totals.Coverage, string(action))
		}
	}
	for _, step := range handoffStepNames {
		assert.Contains(t, totals.Coverage, "handoff_at_"+step)
	}
	for _, name := range []string{
		"hot_group", "large_ring_scenario", "restore", "forced_recovery", "remove_member", "remove_member_behind_stale_replica",
		"mute_member", "delete_group", "lower_limits", "revoke_hold", "revoke_handset",
	} {
		assert.Contains(t, totals.Coverage, name)
	}
	assert.Less(t, totals.Enforcement.WaivedFrames*5, totals.Enforcement.Frames, "%v", totals.Enforcement)
	assert.Less(t, totals.Enforcement.WaivedPlannedFrames*2, totals.Enforcement.PlannedFrames, "%v", totals.Enforcement)
}

func TestLinkSeedsPassAndCoverTheirFaults(t *testing.T) {
	const seedCount = 30
	var totals Totals
	require.NoError(t, RunSeeds(t.Context(), FirstLinkSeed, seedCount, runtime.GOMAXPROCS(0), SeedOptions{}, func(result Result) {
		assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
		totals.AddResult(result)
	}))
	for _, name := range []string{string(ActionCutLinks), string(actionDelayStep), "repeated_change"} {
		assert.Contains(t, totals.Coverage, name)
	}
}

func TestCallSeedsPass(t *testing.T) {
	const seedCount = 14
	var totals Totals
	require.NoError(t, RunSeeds(t.Context(), FirstCallSeed+1, seedCount, runtime.GOMAXPROCS(0), SeedOptions{StubsCryptography: true},
		func(result Result) {
			assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
			totals.AddResult(result)
		}))
	assert.Greater(t, totals.Coverage["private_call"], seedCount)
}

func TestOutageSeedsPassAndCoverTheirFaults(t *testing.T) {
	const seedCount = 12
	var totals Totals
	require.NoError(t, RunSeeds(t.Context(), FirstOutageSeed, seedCount, runtime.GOMAXPROCS(0), SeedOptions{}, func(result Result) {
		assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
		totals.AddResult(result)
	}))
	for _, name := range []string{
		"reboot_during_outage", "power_loss_in_two_sites", "failure_around_suspension", "rollback_during_outage",
	} {
		assert.Contains(t, totals.Coverage, name)
	}
}

func TestFallbackSeedsPassAndCoverTheirFaults(t *testing.T) {
	const seedCount = 12
	var totals Totals
	requirePass := func(result Result) {
		assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
		totals.AddResult(result)
	}
	workerCount := runtime.GOMAXPROCS(0)
	require.NoError(t, RunSeeds(t.Context(), FirstFallbackSeed, seedCount, workerCount, SeedOptions{}, requirePass))
	for _, name := range []string{"fallback_press", "fallback_voter_failure", "small_site_failure"} {
		assert.Contains(t, totals.Coverage, name)
	}
}

func TestOverloadSeedsPass(t *testing.T) {
	const seedCount = 1
	requirePass := func(result Result) {
		assert.NoError(t, result.Err, "reproduce with: ringtalk sim --seed %d --log", result.Seed)
		assert.Contains(t, result.Coverage, "overload_scenario")
	}
	require.NoError(t, RunSeeds(t.Context(), FirstOverloadSeed, seedCount, runtime.GOMAXPROCS(0), SeedOptions{}, requirePass))
}

func TestFormerlyFailingSeedsPass(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		1207370, 1217122, 1217514, // seeds-6
		1100144, 1202987, 1213598, // seeds-7
		1400131, 1407883, 1413000, // seeds-9
		1416747,                            // seeds-10
		1605354, 1607791, 1502785, 1620869, // seeds-12
		4106132, 4106968, // heard-4
		7116935, 7303922, // An order's status lacked acknowledgements.
	} {
		assert.NoError(t, RunSeed(seed, SeedOptions{}).Err, "reproduce with: ringtalk sim --seed %d --log", seed)
	}
}

func TestFormerlyFailingReachFaultSeedsPass(t *testing.T) {
	t.Parallel()
	for _, offset := range []uint64{13, 82, 140, 177, 314, 322, 365, 539, 1562} {
		seed := FirstReachFaultSeed + offset
		assert.NoError(t, RunSeed(seed, SeedOptions{StubsCryptography: true}).Err, "reproduce with: ringtalk sim --stub-cryptography --seed %d --log", seed)
	}
}

func TestSeedReproducesExecution(t *testing.T) {
	for seed := range uint64(12) {
		first, second := RunSeed(seed, SeedOptions{}), RunSeed(seed, SeedOptions{Output: Output{Log: io.Discard}})
		require.NotZero(t, first.Fingerprint)
		require.Equal(t, first, second, "seed %d", seed)
	}
}
