package audit

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/storage"
)

func TestTransfersDoNotCrowdOutLocalRecordsAndReads(t *testing.T) {
	env := machine.Environment{Scheduler: clock.NewScheduler(1), WallClock: time.Now, Logger: slog.Default()}
	disk, err := storage.OpenPebbleTable(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer disk.Close()
	var steps []func()
	execute := func(work, done func()) { steps = append(steps, work, done) }
	archive, err := Open(env, Config{Table: disk, Execute: execute}, func() {})
	require.NoError(t, err)

	for range 1000 {
		archive.AcceptTransfer(Transfer{}, func(uint64, error) {})
	}
	archive.Append(Entry{Time: time.Now(), Action: "group.create"}.Encode())
	var entries []Entry
	archive.ReadPage(Filter{Limit: 10}, func(page Page, err error) {
		require.NoError(t, err)
		entries = page.Entries
	})
	for _, step := range steps {
		step()
	}
	require.Len(t, entries, 1)
}
