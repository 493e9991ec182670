package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
)

func TestRestoreGivesAConnectedQueuedPressNoLeaseExpiry(t *testing.T) {
	f := startSmallGroup(t)
	restore := f.backUpRange()
	f.startTalking(f.members[0])
	queued := f.enqueuePress(f.members[1])
	restore()
	f.requireWithin(10*time.Second, func() bool { return queued.IsGranted() || queued.IsEnded() })
	knownissue.ExpectFailure(t, "operator-93", func(t knownissue.T) { assert.NotEqual(t, handset.ReasonLeaseExpired, queued.Reason) })
}
