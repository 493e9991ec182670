package scenario

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// An unrelated change can give these seeds other executions. Unless the cause is fixed, find new ones with `ringtalk sim --count`.
func TestRandomScenariosWithKnownFailuresPass(t *testing.T) {
	t.Parallel()
	for bugID, seeds := range map[string][]uint64{
		"seeds-9": {1400131, 1407883, 1413000},
	} {
		var err error
		for _, seed := range seeds {
			err = errors.Join(err, sim.RunSeed(seed, sim.SeedOptions{}).Err)
		}
		knownissue.ExpectFailure(t, bugID, func(t knownissue.T) { assert.NoError(t, err) })
	}
}
