package floor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// A leader of protocol version 2 proposes its range's generation, which is zero in a replacement overlay until the restore.
func TestGrantOfAnEarlierReleaseRepeatsNoTokenOfAReplacedOverlay(t *testing.T) {
	var lost, replacement fixture
	lost.enqueueRequest("alice", 1, 1)
	replacement.enqueueRequest("bob", 1, 1)
	knownissue.ExpectFailure(t, "fix-162", func(t knownissue.T) {
		assert.Greater(t, replacement.getState().Token, lost.getState().Token)
	})
}
