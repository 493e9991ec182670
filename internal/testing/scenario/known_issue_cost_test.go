package scenario

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// These are the original limits of tests whose present limits follow the product.

func expectUnannouncedQueuesToDoubleTraffic(t *testing.T, firstRatios, laterRatios []float64) {
	knownissue.ExpectFailure(t, "K103", func(t knownissue.T) {
		assert.Less(t, slices.Max(firstRatios), 2.0)
		assert.Less(t, slices.Max(laterRatios), 2.0)
	})
}

func expectCopiesDuringStalls(t *testing.T, receivedBytesPerFrame int, sentDatagramCount uint64) {
	knownissue.ExpectFailure(t, "K104", func(t knownissue.T) {
		assert.LessOrEqual(t, receivedBytesPerFrame, 125)
		assert.Less(t, sentDatagramCount, uint64(60))
	})
}

func expectTooFewNacksAtOtherReplicas(t *testing.T, nackCounts []int) {
	knownissue.ExpectFailure(t, "K104", func(t knownissue.T) { assert.GreaterOrEqual(t, slices.Min(nackCounts), 7) })
}
