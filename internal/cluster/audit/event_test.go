package audit

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

func TestEventIsListedOnceInAnyOrderOfArrivalAndAcrossPages(t *testing.T) {
	start, random := time.Unix(1_900_000_000, 0), rand.New(rand.NewPCG(1, 1))
	newEntry := func(second time.Duration, action, detail string) Entry {
		return Describe(Entry{Time: start.Add(second * time.Second), Action: action, Detail: detail}.Encode())
	}
	expected := []Entry{
		newEntry(7, "group.update", "equal"), newEntry(6, "group.update", "equal"),
		newEntry(4, "alarm.acknowledge", "sequence 2"), newEntry(3, "alarm.acknowledge", "sequence 1"),
		newEntry(2, "alarm.raise", `sequence 1, group "north"`),
	}
	entries := append([]Entry{
		newEntry(1, "alarm.raise", `sequence 1, group ""`), newEntry(5, "alarm.acknowledge", "sequence 1"),
		newEntry(8, "alarm.raise", `sequence 1, group "north"`),
	}, expected...)
	require.Equal(t, expected, MergePages([]Page{{Entries: entries[:3]}, {Entries: expected}}, 10).Entries)
	for range 10 {
		disk, err := storage.OpenPebble(t.TempDir(), nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		archive, err := openTable(disk)
		require.NoError(t, err)
		for order := random.Perm(len(entries)); len(order) > 0; order = order[2:] {
			records := []*wire.AuditRecord{entries[order[0]].Encode(), entries[order[1]].Encode()}
			require.NoError(t, archive.storeRecords(&storage.Batch{}, records, start))
		}
		var actual []Entry
		for filter := (Filter{Limit: 1}); len(actual) == 0 || filter.Before != ""; {
			page, err := archive.readPage(filter)
			require.NoError(t, err)
			actual, filter.Before = append(actual, page.Entries...), page.Next
		}
		require.Equal(t, expected, actual)
		require.NoError(t, disk.Close())
	}
}
