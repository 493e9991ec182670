package storage

import "github.com/cockroachdb/pebble/v2"

// guardedScheduler starts no compaction in a failed store that delayBackgroundRetry does not block.
// Pebble would repeat the compaction of a damaged table without end.
type guardedScheduler struct {
	pebble.CompactionScheduler
	fileSystem *guardedFS
}

func (s guardedScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, compactionLimiter{database, s.fileSystem})
}

type compactionLimiter struct {
	pebble.DBForCompaction
	fileSystem *guardedFS
}

// GetAllowedWithoutPermission returns the limit of concurrent compactions.
func (l compactionLimiter) GetAllowedWithoutPermission() int {
	if l.fileSystem.ownerChecksFailure && l.fileSystem.getFailure() != nil {
		return 0
	}
	return l.DBForCompaction.GetAllowedWithoutPermission()
}
