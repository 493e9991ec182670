package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
)

const (
	// A store verifies the checksum of all its audio soon after its start, and again scrubInterval after each pass.
	firstScrubDelay = 10 * time.Minute
	scrubInterval   = clock.Day
	// It reads one page of repairPageBytes per scrubPause.
	scrubPause = 100 * time.Millisecond
)

// runScrub replaces damaged audio while its other copy exists.
func (s *Store) runScrub() {
	selection := archive.Selection{
		FromMs: s.getWallMillis(), ToMs: math.MaxInt64, MaxCount: repairPageSize, MaxBytes: repairPageBytes,
	}
	s.visitRecords(selection, s.scrubPage, func(isComplete bool) {
		delay := firstScrubDelay
		if isComplete {
			delay = scrubInterval
		}
		s.env.Scheduler.AfterFunc(s.env.AddJitter(delay), s.runScrub)
	})
}

func (s *Store) scrubPage(records []*wire.ArchiveRecord, next func()) {
	var damaged []*wire.ArchiveRecord
	s.readArchive(func(*wire.ArchiveResult, int64) error {
		damaged = slices.DeleteFunc(records, func(record *wire.ArchiveRecord) bool {
			return !s.archive.IsDamaged(record)
		})
		return nil
	}, func(*wire.ArchiveResult) {
		if len(damaged) > 0 {
			s.reportDiskError(fmt.Errorf("segment %s: %w", damaged[0].Segment, archive.ErrDamaged))
			s.discardDamaged(damaged...)
		}
		s.env.Scheduler.AfterFunc(scrubPause, next)
	})
}
