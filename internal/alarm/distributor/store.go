package distributor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

const (
	// formatVersion is the first byte of every key. The handset's name, a zero byte and the alarm's ID
	// follow, and the value is an AlarmRecord.
	formatVersion = 1
	// copyWriteDelay lets the records from other servers share one fsync.
	copyWriteDelay  = 500 * time.Millisecond
	writeRetryDelay = time.Second
	// commitTimeout is how long a commit waits for this server's disk.
	commitTimeout = 500 * time.Millisecond
)

// store writes the table to disk. Only commits and the state "stored" wait for it.
type store struct {
	service *Service
	disk    storage.Disk
	// dirty has the keys to write or delete, by the time dueAt.
	dirty     map[alarm.Key]struct{}
	dueAt     clock.Time
	timer     *clock.Timer
	isWriting bool
	isFailing bool
	// commits wait for the next write.
	commits []*commit
}

// commit has records that enter the table only after they are written.
type commit struct {
	records []*wire.AlarmRecord
	timer   *clock.Timer
	done    func(isStored bool)
}

func newStore(service *Service, disk storage.Disk) *store {
	s := &store{service: service, disk: disk, dirty: map[alarm.Key]struct{}{}, dueAt: clock.Never}
	s.timer = service.env.Scheduler.NewTimer(s.startWrite)
	return s
}

func (s *store) loadRecords() error {
	return s.disk.Load(func(key, value []byte) error {
		if key[0] != formatVersion {
			return fmt.Errorf("the alarm store has format version %d, expected %d", key[0], formatVersion)
		}
		record := &wire.AlarmRecord{}
		if err := cmp.Or(proto.Unmarshal(value, record), alarm.Validate(record)); err != nil {
			return fmt.Errorf("alarm store, key %q: %w", key, err)
		}
		if record.IsTombstone {
			s.service.table.addTombstone(record)
		} else {
			s.service.putRecord(record, 0).stored = record
		}
		return nil
	})
}

func (s *store) scheduleWrite(key alarm.Key, isUrgent bool) {
	s.dirty[key] = struct{}{}
	if isUrgent {
		s.requireWriteAfter(0)
	} else {
		s.requireWriteAfter(copyWriteDelay)
	}
}

// commitRecords calls done once, within commitTimeout. A write that ends later still merges records.
func (s *store) commitRecords(records []*wire.AlarmRecord, done func(isStored bool)) {
	if s.disk.Fault() != nil {
		done(false)
		return
	}
	added := &commit{records: records, done: done}
	added.timer = s.service.env.Scheduler.AfterFunc(commitTimeout, func() {
		s.commits = slices.DeleteFunc(s.commits, func(waiting *commit) bool { return waiting == added })
		done(false)
	})
	s.commits = append(s.commits, added)
	s.requireWriteAfter(0)
}

func (s *store) requireWriteAfter(delay time.Duration) {
	s.dueAt = min(s.dueAt, s.service.env.Scheduler.Now().Add(delay))
	if !s.isWriting {
		s.timer.ResetIfEarlier(s.dueAt)
	}
}

func (s *store) startWrite() {
	// A nil record is a deletion.
	records, commits := map[alarm.Key]*wire.AlarmRecord{}, s.commits
	for key := range s.dirty {
		records[key] = s.service.table.findRetained(key)
	}
	for _, pending := range commits {
		for _, record := range pending.records {
			key := alarm.GetKey(record)
			records[key], _ = alarm.Merge(cmp.Or(records[key], s.service.table.findRetained(key)), record)
		}
	}
	keys, batch := slices.SortedFunc(maps.Keys(records), alarm.Key.Compare), &storage.Batch{Sync: true}
	for _, key := range keys {
		encodedKey := fmt.Appendf([]byte{formatVersion}, "%s\x00%s", key.Handset, key.ID)
		if records[key] == nil {
			batch.Delete(encodedKey)
			continue
		}
		value, _ := proto.Marshal(records[key]) // Its strings are valid UTF-8.
		batch.Put(encodedKey, value)
	}
	clear(s.dirty)
	s.isWriting, s.dueAt, s.commits = true, clock.Never, nil
	s.disk.Write(batch, func(err error) {
		s.finishWrite(keys, records, err)
		for _, finished := range commits {
			s.finishCommit(finished, err == nil)
		}
		for _, key := range keys {
			if written := s.service.table.entries[key]; written != nil && s.service.mesh.isHub {
				s.service.confirmStoredActions(written)
			}
		}
	})
}

func (s *store) finishWrite(keys []alarm.Key, records map[alarm.Key]*wire.AlarmRecord, err error) {
	if err != nil && !s.isFailing {
		s.service.env.Logger.Error("cannot store alarms; they are still passed on", "error", err)
	}
	s.isWriting, s.isFailing = false, err != nil
	for _, key := range keys {
		if err != nil {
			s.dirty[key] = struct{}{}
		} else if written := s.service.table.entries[key]; written != nil {
			wasStored := written.isStored()
			if written.stored = records[key]; !wasStored {
				s.service.sendStatus(written)
			}
		}
	}
	if err != nil {
		s.service.stats.DiskErrors++
		s.requireWriteAfter(writeRetryDelay)
	} else if len(s.dirty)+len(s.commits) > 0 {
		s.requireWriteAfter(copyWriteDelay)
	}
}

func (s *store) finishCommit(finished *commit, isStored bool) {
	if isStored {
		for _, record := range finished.records {
			s.service.mergeRecord(record, wire.ID{})
		}
	}
	if finished.timer.IsArmed() {
		finished.timer.Stop()
		finished.done(isStored)
	}
}

// isStored reports whether the latest press and withdrawal are on disk.
func (e *entry) isStored() bool {
	return e.stored.GetPress().GetSequence() == e.record.Press.Sequence &&
		e.stored.WithdrawnSequence == e.record.WithdrawnSequence
}
