package drain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestUndrainedServerStaysRemovedAfterItReachesAnUninformedPeer(t *testing.T) {
	isStillRemoved := restartRemovedServer(t, false, false)
	knownissue.ExpectFailure(t, "fix-141", func(t knownissue.T) { assert.True(t, isStillRemoved) })
}

func TestDrainedServerWithAnOldDiskStaysRemovedAfterItReachesAnUninformedPeer(t *testing.T) {
	isStillRemoved := restartRemovedServer(t, true, true)
	knownissue.ExpectFailure(t, "fix-141", func(t knownissue.T) { assert.True(t, isStillRemoved) })
}
