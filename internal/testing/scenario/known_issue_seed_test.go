package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// seedDependentTests once passed only with the default seed.
var seedDependentTests = []struct {
	name      string
	seedCount int
}{
	{"TestListenersLeaveALimitedLinkAndStayAway", 8},
}

// A failure of a *testing.T cannot be expected within its process, so each seed runs in another.
func TestScenariosPassWithEverySeed(t *testing.T) {
	t.Parallel()
	for _, test := range seedDependentTests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			failure := ""
			for seed := 2; seed <= test.seedCount+1 && failure == ""; seed++ {
				output, err := exec.Command(os.Args[0], "-test.v", "-test.run=^"+test.name+"$", fmt.Sprint("-seed=", seed)).CombinedOutput()
				require.Regexp(t, "--- (PASS|FAIL): "+test.name, string(output))
				require.NotContains(t, string(output), "panic: ")
				if err != nil {
					failure = fmt.Sprintf("seed %d: %s", seed, output)
				}
			}
			assert.Empty(t, failure)
		})
	}
}

// failingSeeds are random scenarios whose causes are too rare for a search; the journal describes them.
// A change of the product can make one pass without removing its cause.
var failingSeeds = []struct {
	bugID     string
	seed      uint64
	violation string
}{
	{"handshake-2", 1_012_000_990, "planned_gap"},
	{"seeds-23", 1_012_003_117, "planned_gap"},
}

func TestRandomScenariosWithRareCausesPass(t *testing.T) {
	t.Parallel()
	for _, test := range failingSeeds {
		t.Run(fmt.Sprint(test.seed), func(t *testing.T) {
			t.Parallel()
			err := sim.RunSeed(test.seed, sim.SeedOptions{StubsCryptography: true}).Err
			if err != nil {
				require.ErrorContains(t, err, test.violation)
			}
			knownissue.ExpectFailure(t, test.bugID, func(t knownissue.T) { assert.NoError(t, err) })
		})
	}
}
