package audit

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

const (
	// overflowDelay exceeds a usual flush, and is less than the handover of a graceful stop.
	overflowDelay = 200 * time.Millisecond
	// overflowVersion is the first byte of each key. The record's key follows, and the value is the record.
	overflowVersion = 1
)

// overflow keeps the records that the table has not taken within overflowDelay on a second disk, until the table has them.
// A restart therefore loses none while the table's volume is full, stalled or damaged.
type overflow struct {
	env  machine.Environment
	disk storage.Disk
	// changes has the records to write by their keys. A nil record is a deletion.
	changes map[string]*wire.AuditRecord
	// written has the keys that may be on disk.
	written   map[string]bool
	timer     *clock.Timer
	isWriting bool
	// onWritten follows each successful write.
	onWritten func(hasChanges bool)
}

// openOverflow also returns the records that an earlier run has left. With a nil disk, the overflow keeps nothing.
func openOverflow(env machine.Environment, disk storage.Disk) (o *overflow, records []*wire.AuditRecord, err error) {
	o = &overflow{env: env, disk: disk, changes: map[string]*wire.AuditRecord{}, written: map[string]bool{}}
	if disk == nil {
		return o, nil, nil
	}
	o.timer = env.Scheduler.NewTimer(o.writeChanges)
	records, err = LoadOverflow(disk)
	for _, record := range records {
		o.written[encodeOverflowKey(record)] = true
	}
	return o, records, err
}

// LoadOverflow returns the records in a Config.Overflow, or the error with which Open would fail on it.
func LoadOverflow(disk storage.Disk) (records []*wire.AuditRecord, err error) {
	err = disk.Load(func(key, value []byte) error {
		if key[0] != overflowVersion {
			return fmt.Errorf("the audit overflow has format version %d, expected %d", key[0], overflowVersion)
		}
		record := &wire.AuditRecord{}
		records = append(records, record)
		return proto.Unmarshal(value, record)
	})
	return records, err
}

func encodeOverflowKey(record *wire.AuditRecord) string {
	return string(joinKey(overflowVersion, computeKey(record)))
}

func (o *overflow) addRecord(record *wire.AuditRecord) {
	if o.disk != nil {
		o.changes[encodeOverflowKey(record)] = record
		o.scheduleWrite(overflowDelay)
	}
}

// removeRecord is for a record that the table has stored.
func (o *overflow) removeRecord(record *wire.AuditRecord) {
	if o.disk == nil {
		return
	}
	if key := encodeOverflowKey(record); o.written[key] {
		o.changes[key] = nil
		o.scheduleWrite(overflowDelay)
	} else if delete(o.changes, key); len(o.changes) == 0 {
		o.timer.Stop()
	}
}

func (o *overflow) scheduleWrite(delay time.Duration) {
	if !o.isWriting && len(o.changes) > 0 {
		o.timer.ResetIfEarlier(o.env.Scheduler.Now().Add(delay))
	}
}

func (o *overflow) writeChanges() {
	changes, batch := o.changes, &storage.Batch{Sync: true}
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if record := changes[key]; record == nil {
			batch.Delete([]byte(key))
			delete(o.written, key)
		} else {
			batch.Put([]byte(key), wire.MustMarshal(record))
			o.written[key] = true
		}
	}
	o.changes, o.isWriting = map[string]*wire.AuditRecord{}, true
	o.disk.Write(batch, func(err error) {
		if o.isWriting = false; err == nil {
			o.scheduleWrite(overflowDelay)
			o.onWritten(len(o.changes) > 0)
			return
		}
		maps.Copy(changes, o.changes)
		o.changes = changes
		o.scheduleWrite(flushRetryDelay)
	})
}
