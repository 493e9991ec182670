package audit

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

func TestTablePagesAndExpiresOnPebble(t *testing.T) {
	disk, err := storage.OpenPebble(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer disk.Close()
	archive, err := openTable(disk)
	require.NoError(t, err)
	start := time.Unix(1_900_000_000, 0)
	for day := range 10 {
		now := start.AddDate(0, 0, day)
		record := Entry{Time: now, Action: "group.update", Target: fmt.Sprint("group-", day%2), Detail: fmt.Sprint(day)}.Encode()
		for range 2 {
			require.NoError(t, archive.storeRecords(&storage.Batch{}, []*wire.AuditRecord{record}, now))
		}
	}
	listDays := func(filter Filter) (days string) {
		for filter.Limit = 2; ; {
			page, err := archive.readPage(filter)
			require.NoError(t, err)
			for _, entry := range page.Entries {
				days += entry.Detail
			}
			if filter.Before = page.Next; page.Next == "" {
				return days
			}
		}
	}
	assert.Equal(t, "9876543210", listDays(Filter{}))
	assert.Equal(t, "975", listDays(Filter{Target: "group-1", Since: start.AddDate(0, 0, 4)}))

	_, err = archive.deleteExpired(start.AddDate(0, 0, 7))
	require.NoError(t, err)
	assert.Equal(t, "987", listDays(Filter{}))
	keyCount := 0
	require.NoError(t, disk.Scan(storage.Bounds{Lower: []byte("a"), Upper: []byte("u")}, func(_, _ []byte) bool {
		keyCount++
		return true
	}))
	assert.Equal(t, 3*3, keyCount, "each record has two index entries")
	reopened, err := openTable(disk)
	require.NoError(t, err)
	assert.Equal(t, archive.lastArrival, reopened.lastArrival)
}
