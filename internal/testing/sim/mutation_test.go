//go:build mutation

package sim

import (
	"context"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/mutation"
	"ringtalk/internal/testing/checker"
)

// maxMutationSeeds is how many seeds may be needed to detect a removed mechanism.
const maxMutationSeeds = 3000

// TestRemovedMechanismCausesViolation requires that random scenarios detect the absence of each
// mechanism, and that the detecting seed passes once the mechanism is restored.
func TestRemovedMechanismCausesViolation(t *testing.T) {
	for mechanism, expectedRule := range map[mutation.Mechanism]string{
		mutation.EpochFence:      "overlapping_holds",
		mutation.LeaseWait:       "overlapping_holds",
		mutation.FrameExpiry:     "superseded_frame",
		mutation.EndConfirmation: "superseded_frame",
		mutation.RestoreWait:     "overlapping_holds",
		mutation.MaxBurst:        "max_burst",
		mutation.Fsync:           "token_order",
		mutation.RecoveryRule:    "token_order",
	} {
		t.Run(string(mechanism), func(t *testing.T) {
			mutation.Remove(mechanism)
			seed := findViolatingSeed(t, expectedRule)
			mutation.Remove("")
			require.NotZero(t, seed, "no %s violation in %d seeds", expectedRule, maxMutationSeeds)
			require.NoError(t, RunSeed(seed, SeedOptions{}).Err)
		})
	}
}

// findViolatingSeed returns the lowest seed that violates rule, or zero.
func findViolatingSeed(t *testing.T, rule string) (seed uint64) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_ = RunSeeds(ctx, 1, maxMutationSeeds, runtime.GOMAXPROCS(0), SeedOptions{}, func(result Result) {
		if result.Report == nil || (seed != 0 && seed < result.Seed) {
			return
		}
		samples := result.Report.ViolationSamples
		if index := slices.IndexFunc(samples, func(sample checker.Violation) bool { return sample.Rule == rule }); index >= 0 {
			t.Logf("seed %d: %v", result.Seed, samples[index])
			seed = result.Seed
			cancel()
		}
	})
	return seed
}
