package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestAuditLogIsPartialWhileAnUnfinishedPredecessorOfVersion2IsDown(t *testing.T) {
	f, founder := replaceFounder(t, wire.ProtocolVersion2)
	crash := f.InjectServerFault(workload.ActionKill, founder)
	f.RunFor(30 * time.Second)
	readErr, entryCount := f.fetchReadError(), 0
	if readErr == nil {
		entryCount = len(f.listDetails(audit.Filter{}))
	}
	knownissue.ExpectFailure(t, "fix-93", func(t knownissue.T) {
		if entryCount < founderEntryCount {
			assert.ErrorIs(t, readErr, operations.ErrPartialView, "the read returned %d of %d entries", entryCount, founderEntryCount)
		}
	})
	crash.End()
	f.RunFor(time.Minute)
	assert.Equal(t, founderEntryCount, len(f.listDetails(audit.Filter{})))
}
