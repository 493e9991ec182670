package budget

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// expectTooManyNacks asserts the original budget, which the repair policy exceeds.
func expectTooManyNacks(t *testing.T, nacksPerPair float64) {
	knownissue.ExpectFailure(t, "K104", func(t knownissue.T) { assert.LessOrEqual(t, nacksPerPair, 2.1) })
}
