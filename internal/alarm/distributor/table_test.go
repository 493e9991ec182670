package distributor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// loadService returns a Service that has only a table and a store, at the given wall time.
func loadService(t *testing.T, disk *storage.MemoryDisk, now time.Time) *Service {
	scheduler := clock.NewScheduler(1)
	disk.Attach(scheduler, func() time.Duration { return 0 })
	env := machine.Environment{Scheduler: scheduler, WallClock: func() time.Time { return now }}
	s := &Service{env: env, table: newTable(), mesh: &mesh{}, getExpiryTime: env.WallClock}
	s.store, s.table.expiryTimer = newStore(s, disk), scheduler.NewTimer(s.removeExpired)
	require.NoError(t, s.store.loadRecords())
	return s
}

func runFor(s *Service, duration time.Duration) {
	for end := s.env.Scheduler.Now().Add(duration); s.env.Scheduler.NextDeadline() <= end; {
		s.env.Scheduler.Advance(s.env.Scheduler.NextDeadline())
	}
}

func TestAcknowledgedAlarmsAreBoundedAndOpenOnesStay(t *testing.T) {
	const openCount, excessCount = 100, 10
	disk, start := storage.NewMemoryDisk(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	s := loadService(t, disk, start)
	var records []*wire.AlarmRecord
	for index := range excessCount + maxResolvedCount + openCount {
		record := &wire.AlarmRecord{Handset: fmt.Sprint("crew-", index), Id: "1", Press: &wire.AlarmPress{Sequence: 1}}
		if index < excessCount+maxResolvedCount {
			record.Acknowledgements = []*wire.AlarmAcknowledgement{{Sequence: 1, TimeMs: start.UnixMilli() + int64(index)}}
		}
		records = append(records, record)
		s.putRecord(record, 0)
		s.store.scheduleWrite(alarm.GetKey(record), false)
	}
	runFor(s, 2*expiryInterval)
	require.Len(t, s.ListAlarms(true), maxResolvedCount+openCount)
	require.Nil(t, s.mergeRecord(records[excessCount-1], wire.ServerID("other")), "a removed record does not return")

	s = loadService(t, disk, start.Add(retention+time.Hour))
	require.Len(t, s.ListAlarms(true), maxResolvedCount+openCount)
	runFor(s, 2*expiryInterval)
	require.Len(t, s.table.changes, openCount)
	require.Len(t, loadService(t, disk, start).ListAlarms(true), openCount)
	require.Len(t, s.ListAlarms(false), openCount)
}

func TestStoreOfLaterFormatIsRefused(t *testing.T) {
	disk, batch := storage.NewMemoryDisk(), &storage.Batch{Sync: true}
	s := loadService(t, disk, time.Now())
	batch.Put([]byte{formatVersion + 1}, nil)
	require.NoError(t, disk.Commit(batch))
	require.ErrorContains(t, s.store.loadRecords(), "format version 2, expected 1")
}
