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
)

// store writes the table to disk. Nothing but the state "stored" waits for it.
type store struct {
	service *Service
	disk    storage.Disk
	// dirty has the keys to write or delete, by the time dueAt.
	dirty     map[alarm.Key]struct{}
	dueAt     clock.Time
	timer     *clock.Timer
	isWriting bool
	isFailing bool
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
		s.service.putRecord(record, 0).stored = record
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

func (s *store) requireWriteAfter(delay time.Duration) {
	s.dueAt = min(s.dueAt, s.service.env.Scheduler.Now().Add(delay))
	if !s.isWriting {
		s.timer.ResetIfEarlier(s.dueAt)
	}
}

func (s *store) startWrite() {
	keys := slices.SortedFunc(maps.Keys(s.dirty), alarm.Key.Compare)
	records, batch := make([]*wire.AlarmRecord, len(keys)), &storage.Batch{Sync: true}
	for index, key := range keys {
		encodedKey := fmt.Appendf([]byte{formatVersion}, "%s\x00%s", key.Handset, key.ID)
		if records[index] = s.service.table.entries[key].getRecord(); records[index] == nil {
			batch.Delete(encodedKey)
			continue
		}
		value, _ := proto.Marshal(records[index]) // Its strings are valid UTF-8.
		batch.Put(encodedKey, value)
	}
	clear(s.dirty)
	s.isWriting, s.dueAt = true, clock.Never
	s.disk.Write(batch, func(err error) { s.finishWrite(keys, records, err) })
}

func (s *store) finishWrite(keys []alarm.Key, records []*wire.AlarmRecord, err error) {
	if err != nil && !s.isFailing {
		s.service.env.Logger.Error("cannot store alarms; they are still passed on", "error", err)
	}
	s.isWriting, s.isFailing = false, err != nil
	for index, key := range keys {
		if err != nil {
			s.dirty[key] = struct{}{}
		} else if written := s.service.table.entries[key]; written != nil {
			wasStored := written.isStored()
			if written.stored = records[index]; !wasStored {
				s.service.sendStatus(written)
			}
		}
	}
	if err != nil {
		s.service.stats.DiskErrors++
		s.requireWriteAfter(writeRetryDelay)
	} else if len(s.dirty) > 0 {
		s.requireWriteAfter(copyWriteDelay)
	}
}

// isStored reports whether the latest press and withdrawal are on disk.
func (e *entry) isStored() bool {
	return e.stored.GetPress().GetSequence() == e.record.Press.Sequence &&
		e.stored.WithdrawnSequence == e.record.WithdrawnSequence
}
