package audit

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/storage"
)

func TestTransfersDoNotCrowdOutLocalRecordsAndReads(t *testing.T) {
	archive, runJobs := openSteppedArchive(t)
	for range 1000 {
		archive.AcceptTransfer(Transfer{}, func(uint64, error) {})
	}
	archive.Append(Entry{Time: time.Now(), Action: "group.create"}.Encode())
	var entries []Entry
	archive.ReadPage(Filter{Limit: 10}, func(page Page, err error) {
		require.NoError(t, err)
		entries = page.Entries
	})
	runJobs()
	require.Len(t, entries, 1)
}

func TestImportsThatWaitForTheDiskShareOneCommit(t *testing.T) {
	const importCount = 12
	archive, runJobs := openSteppedArchive(t)
	now, storedCount := time.Now(), 0
	for index := range importCount {
		entries := []Entry{{Time: now, Action: "recording.fetch", Target: fmt.Sprint("group-", index/3)}}
		archive.Import(entries, func(err error) {
			require.NoError(t, err)
			page, err := archive.table.readPage(Filter{Target: entries[0].Target, Limit: importCount})
			require.NoError(t, err)
			require.Len(t, page.Entries, 1, "the entry is stored before its import ends")
			storedCount++
		})
	}
	require.Equal(t, 2, runJobs(), "job count")
	require.Equal(t, importCount, storedCount)
	transfer, err := archive.table.readPackedTransfer(0)
	require.NoError(t, err)
	records, err := transfer.decodeRecords(time.Time{})
	require.NoError(t, err)
	require.Len(t, records, importCount/3, "equal entries arrive once")
}

// openSteppedArchive returns an archive whose jobs wait until runJobs is called.
func openSteppedArchive(t *testing.T) (archive *Archive, runJobs func() (jobCount int)) {
	env := machine.Environment{Scheduler: clock.NewScheduler(1), WallClock: time.Now, Logger: slog.Default()}
	disk, err := storage.OpenPebbleTable(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	var jobs []func()
	execute := func(work, done func()) { jobs = append(jobs, func() { work(); done() }) }
	archive, err = Open(env, Config{Table: disk, Execute: execute}, func() {})
	require.NoError(t, err)
	return archive, func() (jobCount int) {
		for ; len(jobs) > 0; jobCount++ {
			job := jobs[0]
			jobs = jobs[1:]
			job()
		}
		return jobCount
	}
}
