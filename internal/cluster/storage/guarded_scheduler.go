package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// guardedScheduler runs one compaction at a time. It replaces Pebble's scheduler, which wakes the process ten times
// per second to notice a change of the concurrency limit. It is also the pebble.CompactionGrantHandle.
//
// It starts no compaction in a failed store that delayBackgroundRetry does not block, because Pebble would repeat
// the compaction of a damaged table without end.
type guardedScheduler struct {
	fileSystem *guardedFS
	database   pebble.DBForCompaction
	// granting counts the calls of Done that may use database.
	granting sync.WaitGroup

	// mutex is never held during a call into database, which calls TrySchedule with its own mutex held.
	mutex sync.Mutex
	// isGranted means that a compaction runs, or that Done is passing its grant on.
	isGranted bool
	// wasRefused means that TrySchedule has refused a compaction since Done last asked for one.
	wasRefused     bool
	isUnregistered bool
}

func (s *guardedScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *guardedScheduler) Unregister() {
	s.mutex.Lock()
	s.isUnregistered = true
	s.mutex.Unlock()
	s.granting.Wait()
}

func (s *guardedScheduler) canGrant() bool {
	return !s.isUnregistered && (!s.fileSystem.ownerChecksFailure || s.fileSystem.getFailure() == nil)
}

func (s *guardedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGranted || !s.canGrant() {
		s.wasRefused = true
		return false, nil
	}
	s.isGranted = true
	return true, s
}

// Done passes the grant of a finished compaction to the next one that waits.
func (s *guardedScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.wasRefused = true; s.wasRefused && s.canGrant(); {
		s.wasRefused = false
		if s.offerGrantUnlocked() {
			return
		}
	}
	s.isGranted = false
}

// offerGrantUnlocked releases mutex while it runs.
func (s *guardedScheduler) offerGrantUnlocked() (isAccepted bool) {
	s.granting.Add(1)
	defer s.granting.Done()
	s.mutex.Unlock()
	defer s.mutex.Lock()
	isWaiting, _ := s.database.GetWaitingCompaction()
	return isWaiting && s.database.Schedule(s)
}

func (*guardedScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*guardedScheduler) Started()                                          {}
func (*guardedScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*guardedScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
