package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/storage"
)

// isReportedAsStalled runs one write of writeDuration on a server whose every timer is late by lateness.
func isReportedAsStalled(writeDuration, lateness time.Duration) (isStalled bool) {
	scheduler, disk := clock.NewScheduler(1), storage.NewMemoryDisk()
	disk.Attach(scheduler, func() time.Duration { return writeDuration })
	env := machine.Environment{Scheduler: scheduler, Logger: slog.New(slog.DiscardHandler)}
	group := newDiskWriter(env, disk, func(bool) { isStalled = true }).openGroup()
	for !group.isDone {
		scheduler.Advance(scheduler.NextDeadline().Add(lateness))
	}
	return isStalled
}

func TestWaitForAProcessorIsNoDiskStall(t *testing.T) {
	assert.False(t, isReportedAsStalled(490*time.Millisecond, 0))
	assert.True(t, isReportedAsStalled(510*time.Millisecond, 0))
	assert.False(t, isReportedAsStalled(2*time.Second, 400*time.Millisecond))
	assert.True(t, isReportedAsStalled(5*time.Second, 400*time.Millisecond))
}
