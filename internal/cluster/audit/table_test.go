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

func TestPageOmitsAnAbbreviatedCopyOfAnEntry(t *testing.T) {
	disk, err := storage.OpenPebble(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer disk.Close()
	archive, err := openTable(disk)
	require.NoError(t, err)
	const abbreviated, complete = "added t1, t2 and 1 more", "added t1, t2, t3"
	for target, test := range map[string]struct{ stored, expected []string }{
		"copy last":    {[]string{complete, abbreviated}, []string{complete}},
		"copy first":   {[]string{abbreviated, complete}, []string{complete}},
		"only entry":   {[]string{abbreviated}, []string{abbreviated}},
		"other change": {[]string{abbreviated, "added t1, t20"}, []string{abbreviated, "added t1, t20"}},
	} {
		now := time.Unix(1_900_000_000, 0)
		for _, detail := range test.stored {
			record := Entry{Time: now, Action: "group.update", Target: target, Detail: detail}.Encode()
			require.NoError(t, archive.storeRecords(&storage.Batch{}, []*wire.AuditRecord{record}, now))
		}
		page, err := archive.readPage(Filter{Target: target, Limit: 10})
		require.NoError(t, err)
		var details []string
		for _, entry := range page.Entries {
			details = append(details, entry.Detail)
		}
		assert.ElementsMatch(t, test.expected, details, target)
	}
}

func TestActorFilterSelectsASharedEntry(t *testing.T) {
	archive, _ := openSteppedArchive(t)
	now := time.Now()
	record := Entry{Time: now, Action: "recording.download", Target: "north", Detail: "token 7, handsets t1, t20, t3"}.Encode()
	require.NoError(t, archive.table.storeRecords(&storage.Batch{}, []*wire.AuditRecord{record}, now))
	for actor, expectedCount := range map[string]int{"t1": 1, "t20": 1, "t3": 1, "t2": 0, "token 7": 0, "": 1} {
		page, err := archive.table.readPage(Filter{Actor: actor, Limit: 10})
		require.NoError(t, err)
		assert.Len(t, page.Entries, expectedCount, actor)
	}
}
