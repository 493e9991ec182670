package operations_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// The command stands for one that a server encoded before it learned of the return.
func TestDelayedCommandOfVersion3ReachesNoOutdatedReplica(t *testing.T) {
	f := startAuditFixture(t)
	outdated := f.Servers[1]
	f.drainOutdatedServer(outdated)
	f.cancelOwnDrain(outdated)
	rangeID := f.listRanges(outdated)[0]
	isApplied := f.storeVersion3Command(rangeID) == nil
	knownissue.ExpectFailure(t, "operator-79", func(t knownissue.T) {
		assert.False(t, isApplied && slices.Contains(f.listRanges(outdated), rangeID))
	})
}
