package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestArchivistWithAnOldDiskDoesNotCountTowardsACompleteRead(t *testing.T) {
	f := startCluster(t, 3)
	stale, reverted, current := f.Servers[0], f.Servers[1], f.Servers[2]
	reverted.AuditDisk = storage.NewMemoryDisk()
	f.InjectServerFault(workload.ActionKill, reverted).End()
	f.RunFor(10 * time.Second)
	reverted.SaveDiskCopy()
	auditCopy := reverted.AuditDisk.Clone()
	isolation := f.InjectServerFault(workload.ActionIsolate, stale)
	current.Call(func() { current.Node.Directory.RecordAudit(audit.Entry{Action: "recording.fetch"}) })
	f.RunFor(5 * time.Second)
	f.InjectServerFault(workload.ActionKill, current)
	reverted.AuditDisk = auditCopy
	f.InjectServerFault(workload.ActionRollback, reverted).End()
	isolation.End()
	f.RunFor(10 * time.Second)
	actions, err := f.fetchAuditActions(stale)
	require.NotContains(t, actions, "recording.fetch")
	knownissue.ExpectFailure(t, "fix-126", func(t knownissue.T) { assert.ErrorIs(t, err, operations.ErrPartialView) })
}
