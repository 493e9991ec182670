package audit

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/storage"
)

// restartArchive crashes the disks of config, and opens an archive on them.
func restartArchive(t *testing.T, config Config, now time.Time) *Archive {
	env := machine.Environment{
		Scheduler: clock.NewScheduler(1), WallClock: func() time.Time { return now }, Logger: slog.New(slog.DiscardHandler),
	}
	for _, disk := range []any{config.Table, config.Overflow} {
		if memory, isMemory := disk.(*storage.MemoryDisk); isMemory {
			memory.Crash()
			memory.Attach(env.Scheduler, func() time.Duration { return time.Millisecond })
		}
	}
	archive, err := Open(env, config, func() {})
	require.NoError(t, err)
	return archive
}

func advanceArchive(a *Archive, duration time.Duration) {
	for end := a.env.Scheduler.Now().Add(duration); a.env.Scheduler.NextDeadline() <= end; {
		a.env.Scheduler.Advance(a.env.Scheduler.NextDeadline())
	}
}

func countStoredEntries(t *testing.T, a *Archive) int {
	page, err := a.table.readPage(Filter{Limit: 1000})
	require.NoError(t, err)
	return len(page.Entries)
}

func TestRecordsSurviveRestartsWhileOneOfTheDisksIsFull(t *testing.T) {
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		table, overflow := storage.NewMemoryDisk(), storage.NewMemoryDisk()
		config := Config{Table: table, Overflow: overflow}
		archive, appendedCount := restartArchive(t, config, now), 0
		for range 200 {
			switch random.IntN(4) {
			case 0:
				fullIndex := random.IntN(3)
				table.SetFull(fullIndex == 0)
				overflow.SetFull(fullIndex == 1)
			case 1:
				advanceArchive(archive, 2*flushRetryDelay)
				archive = restartArchive(t, config, now)
			default:
				archive.Append(Entry{Time: now, Action: "group.create", Target: fmt.Sprint(appendedCount)}.Encode())
				appendedCount++
				advanceArchive(archive, time.Duration(random.IntN(400))*time.Millisecond)
			}
		}
		table.SetFull(false)
		overflow.SetFull(false)
		advanceArchive(archive, 3*flushRetryDelay)
		require.Equal(t, appendedCount, countStoredEntries(t, archive), "seed %d", seed)
		require.Zero(t, overflow.ByteCount(), "seed %d", seed)
	}
}

func TestEntriesExpireByTheExpiryTimeAndNotByTheWallClock(t *testing.T) {
	start := time.Now()
	expiryTime := start
	config := Config{Table: storage.NewMemoryDisk(), GetExpiryTime: func() time.Time { return expiryTime }}
	archive := restartArchive(t, config, start)
	archive.Append(Entry{Time: start, Action: "group.create"}.Encode())
	advanceArchive(archive, time.Second)

	archive = restartArchive(t, config, start.Add(2*DefaultRetention))
	advanceArchive(archive, 2*expiryInterval)
	require.Equal(t, 1, countStoredEntries(t, archive))

	expiryTime = start.Add(2 * DefaultRetention)
	advanceArchive(archive, 2*expiryInterval)
	require.Zero(t, countStoredEntries(t, archive))
}

func TestRestartLeavesAGapEntryIfAndOnlyIfItLosesRecords(t *testing.T) {
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		table, overflow := storage.NewMemoryDisk(), storage.NewMemoryDisk()
		config := Config{Table: table, Overflow: overflow}
		var archive *Archive
		var savedMark []byte
		restart := func() {
			archive = restartArchive(t, config, now)
			require.NoError(t, archive.RestoreGapMark(savedMark))
			archive.OnGapMarkChange(func() { savedMark = archive.ExportGapMark() })
		}
		restart()
		const appendedCount = 4
		for index := range appendedCount {
			table.SetFull(random.IntN(3) > 0)
			overflow.SetFull(random.IntN(3) > 0)
			archive.Append(Entry{Time: now, Action: "group.create", Target: fmt.Sprint(index)}.Encode())
			if advanceArchive(archive, 3*flushRetryDelay); random.IntN(2) == 0 {
				restart()
			}
		}
		table.SetFull(false)
		overflow.SetFull(false)
		advanceArchive(archive, 3*flushRetryDelay)
		countByAction := map[string]int{}
		page, err := archive.table.readPage(Filter{Limit: 1000})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			countByAction[entry.Action]++
		}
		require.Equal(t, countByAction["group.create"] < appendedCount, countByAction["audit.gap"] > 0, "seed %d", seed)
		require.Empty(t, savedMark, "seed %d", seed)
	}
}
