package archive

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

const startMillis = 1_900_000_000_000

var north, partner = wire.GroupID("north"), wire.ServerID("partner")

func openVolume(t testing.TB, config DiskConfig) *DiskVolume {
	config.Logger = slog.New(slog.DiscardHandler)
	volume := NewDiskVolume(config)
	require.NoError(t, volume.Open())
	t.Cleanup(func() { assert.NoError(t, volume.Close()) })
	return volume
}

func newWrite(group, talker string, token uint64) *Write {
	audio := wire.AppendAudioFrame(nil, fmt.Appendf(nil, "%s %d", group, token))
	startedAt := startMillis + int64(token)
	return &Write{Audio: audio, Record: &wire.ArchiveRecord{Partner: partner.Bytes(), Info: &wire.BurstInfo{
		Group: group, Token: token, Talker: talker, StartedAtMs: startedAt, ExpiresAtMs: startedAt + HourMillis,
		HasEnded: true, IsFinal: true, FrameCount: 1, PresentFrameCount: 1,
	}}}
}

func newReportWrite(receipts ...*wire.Receipt) *Write {
	report := &wire.DeliveryReport{
		Group: north.Bytes(), Token: receipts[0].Token, HourAtMs: TruncateToHour(receipts[0].ChangedAtMs),
		ExpiresAtMs: startMillis + HourMillis,
	}
	for _, receipt := range receipts {
		report.Receipts = wire.AppendAudioFrame(report.Receipts, appendValue(nil, receipt))
	}
	return &Write{Record: &wire.ArchiveRecord{Report: report, Partner: partner.Bytes()}}
}

func requireWrite(t testing.TB, archive *Archive, writes ...*Write) {
	require.NoError(t, archive.Apply(writes))
	for _, write := range writes {
		require.NoError(t, write.Err)
	}
}

func listDigests(t *testing.T, archive *Archive, hour int64) map[int64]uint64 {
	digests, err := archive.ListDigests(partner, hour)
	require.NoError(t, err)
	return digests
}

func newSearch(group, talker string, limit uint32) *wire.ArchiveCall_Search {
	return &wire.ArchiveCall_Search{
		Group:  group,
		Talker: talker,
		Limit:  limit,
		Before: EncodePosition(math.MaxInt64, wire.ID{}, 0),
	}
}

// TestPowerLossAtEveryOperation copies the disk before each file operation, with none or some of its
// unsynced data, and opens each copy.
func TestPowerLossAtEveryOperation(t *testing.T) {
	type crash struct {
		fileSystem     *vfs.MemFS
		confirmedCount uint64
	}
	const burstCount = 6
	crashes, confirmedCounts := make(chan crash, 4096), make(chan uint64, 1)
	confirmedCounts <- 0
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30})
	cutPower := func(errorfs.Op) error {
		confirmedCount := <-confirmedCounts
		for _, percent := range []int{0, 50} {
			crashes <- crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), confirmedCount}
		}
		confirmedCounts <- confirmedCount
		return nil
	}
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(cutPower)}
	archive := New(openVolume(t, DiskConfig{Directory: "/recordings", FileSystem: errorfs.Wrap(memory, toggle)}))
	toggle.On()
	for token := uint64(1); token <= burstCount; token++ {
		write := newWrite("north", "ada", token)
		write.Record.Info.ExpiresAtMs += int64(token/2) * HourMillis // Some writes create a segment.
		requireWrite(t, archive, write)
		confirmedCounts <- max(<-confirmedCounts, token)
	}
	toggle.Off()
	require.NoError(t, cutPower(errorfs.Op{}))

	require.Greater(t, len(crashes), 8*burstCount)
	for range len(crashes) {
		state := <-crashes
		state.fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30})
		restarted := New(openVolume(t, DiskConfig{Directory: "/recordings", FileSystem: state.fileSystem}))
		requireWrite(t, restarted, newWrite("north", "ada", burstCount+1))
		for token := uint64(1); token <= burstCount+1; token++ {
			_, audio, err := restarted.Read(north, token, startMillis)
			require.NoError(t, err)
			if audio != nil || token <= state.confirmedCount || token > burstCount {
				require.Equal(t, newWrite("north", "ada", token).Audio, audio)
			}
		}
	}
}

func TestWriteKeepsTheVersionWithMoreFrames(t *testing.T) {
	archive := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	short, long := newWrite("north", "ada", 1), newWrite("north", "ada", 1)
	earlyOffer, offer := &Write{
		Record: newWrite("north", "ada", 1).Record,
	}, &Write{
		Record: newWrite("north", "ada", 1).Record,
	}
	short.Record.Info.IsFinal, long.Audio = false, wire.AppendAudioFrame(long.Audio, []byte("more"))
	long.Record.Info.FrameCount, long.Record.Info.PresentFrameCount = 2, 2
	require.NoError(t, archive.Apply([]*Write{earlyOffer, short, long, short, offer}))
	assert.Equal(t, []error{ErrAudioRequired, nil, nil, nil}, []error{earlyOffer.Err, short.Err, long.Err, offer.Err})
	_, audio, err := archive.Read(north, 1, startMillis)
	require.NoError(t, err)
	assert.Equal(t, long.Audio, audio)

	successor := wire.ServerID("successor")
	long.Audio, long.Record.Partner, offer.Record.Partner = nil, successor.Bytes(), wire.ServerID("outdated").Bytes()
	requireWrite(t, archive, long, offer)
	partners, err := archive.MeasurePartners()
	require.NoError(t, err)
	assert.Equal(t, map[wire.ID]int64{successor: int64(len(audio))}, partners)
}

func TestDigestsLocateTheOnlyDifference(t *testing.T) {
	first := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	second := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	writes := []*Write{
		newReportWrite(&wire.Receipt{Token: 1, Handset: "bo"}),
		newReportWrite(&wire.Receipt{Token: 1, Handset: "cy"}),
	}
	for minute := range uint64(200) {
		writes = append(writes, newWrite("north", "ada", 1+minute*60_000))
	}
	requireWrite(t, first, writes...)
	slices.Reverse(writes)
	requireWrite(t, second, writes[1:]...)
	listDifferences := func(hour int64) (starts []int64) {
		other := listDigests(t, second, hour)
		for start, digest := range listDigests(t, first, hour) {
			if digest != other[start] {
				starts = append(starts, start)
			}
		}
		return starts
	}
	expiresAt := writes[0].Record.Info.ExpiresAtMs
	assert.Equal(t, []int64{TruncateToHour(expiresAt)}, listDifferences(0))
	assert.Equal(t, []int64{expiresAt - 1}, listDifferences(TruncateToHour(expiresAt)))
	requireWrite(t, second, writes[0])
	assert.Empty(t, listDifferences(0))
}

func TestExtendedBurstOutlivesItsSegment(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, DiskConfig{Directory: directory})
	archive, kept := New(volume), newWrite("north", "ada", 1)
	requireWrite(t, archive, kept)
	countKeys := func() (count int) {
		countKey := func(_, _ []byte) bool { count++; return true }
		require.NoError(t, volume.Scan([]byte{0}, []byte{math.MaxUint8}, Ascending, countKey))
		return count
	}
	expectedCount := countKeys()
	extension := &Write{Action: ActionExtend, Record: newWrite("north", "ada", 1).Record}
	extension.Record.Info.ExpiresAtMs += 10 * HourMillis
	expiring := []*Write{newWrite("north", "bo", 2), newReportWrite(&wire.Receipt{Token: 2})}
	requireWrite(t, archive, append(expiring, extension)...)

	now := startMillis + 3*HourMillis
	found, _, err := archive.Search(newSearch("", "", 10), now)
	require.NoError(t, err)
	assert.Len(t, found, 1, "an expired burst is hidden before it is removed")
	require.NoError(t, archive.RemoveSegments(now))
	assert.FileExists(
		t,
		filepath.Join(directory, formatSegmentName(kept.Record.Info.ExpiresAtMs)),
		"a record refers to it",
	)
	for _, write := range append(expiring, kept) { // The removal of kept was decided before its extension.
		requireWrite(t, archive, &Write{Action: ActionRemove, Record: write.Record})
	}
	require.NoError(t, archive.RemoveSegments(now))
	assert.Equal(t, expectedCount+1, countKeys(), "only the pin is added")
	segments, _ := filepath.Glob(filepath.Join(directory, "*.audio"))
	assert.Equal(t, []string{filepath.Join(directory, formatSegmentName(kept.Record.Info.ExpiresAtMs))}, segments)
	_, audio, err := archive.Read(north, 1, now)
	require.NoError(t, err)
	assert.Equal(t, kept.Audio, audio)
}

func TestReceiptsIncludeTheStatesAroundABurst(t *testing.T) {
	archive := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	for _, offset := range []int64{-3 * HourMillis, -2 * HourMillis, 500, 5000} {
		requireWrite(t, archive, newReportWrite(&wire.Receipt{Handset: "bo", ChangedAtMs: startMillis + offset}))
	}
	ofBurst := newReportWrite(&wire.Receipt{Token: 7, Handset: "bo"}, &wire.Receipt{Token: 7, Handset: "cy"})
	requireWrite(t, archive, ofBurst, ofBurst, newReportWrite(&wire.Receipt{Token: 9, Handset: "bo"}))
	receipts, err := archive.ListReceipts(&wire.ArchiveCall_Receipts{
		Group: north.Bytes(), Handset: wire.HandsetID("bo").Bytes(), Token: 7, FromMs: startMillis, ToMs: startMillis + 1000,
	})
	require.NoError(t, err)
	var times []int64
	for _, receipt := range receipts {
		times = append(times, receipt.ChangedAtMs)
	}
	assert.Equal(t, []int64{startMillis + 500, startMillis - 2*HourMillis, 0}, times)
	intervals, err := archive.ListIntervals()
	require.NoError(t, err)
	assert.Equal(t, []uint64{7, 9}, []uint64{intervals[north].FirstToken, intervals[north].LastToken})
}

func TestReserveRefusesOnlyNewAudio(t *testing.T) {
	volume := openVolume(t, DiskConfig{Directory: t.TempDir()})
	archive, stored, added := New(volume), newWrite("north", "ada", 1), newWrite("north", "ada", 2)
	requireWrite(t, archive, stored)
	volume.config.MinFreeBytes = 1 << 60
	require.NoError(t, archive.Apply([]*Write{stored, added}))
	assert.Equal(t, []error{nil, ErrFull}, []error{stored.Err, added.Err})
}

func TestDeletedDirectoryConfirmsNoWrite(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, DiskConfig{Directory: directory})
	require.NoError(t, os.RemoveAll(filepath.Join(directory, indexName)))
	assert.ErrorContains(t, New(volume).Apply([]*Write{newWrite("north", "ada", 1)}), "was removed")
	assert.ErrorContains(t, volume.Open(), "was removed")
}

func TestVolumeOpensAfterItsFaultEnds(t *testing.T) {
	for _, fault := range []error{syscall.ENOSPC, syscall.EROFS} {
		toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return fault })}
		fileSystem := errorfs.Wrap(vfs.NewMem(), toggle)
		volume := NewDiskVolume(
			DiskConfig{Directory: "/recordings", FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)},
		)
		toggle.On()
		err := volume.Open()
		assert.ErrorIs(t, err, fault)
		assert.Equal(t, errors.Is(fault, syscall.ENOSPC), errors.Is(err, ErrFull))
		toggle.Off()
		assert.NoError(t, volume.Open())
		assert.NoError(t, volume.Close())
	}
}

func TestDamagedSegmentIsReported(t *testing.T) {
	directory, write := t.TempDir(), newWrite("north", "ada", 1)
	archive := New(openVolume(t, DiskConfig{Directory: directory}))
	path := filepath.Join(directory, formatSegmentName(write.Record.Info.ExpiresAtMs))
	requireWrite(t, archive, write)
	for name, damage := range map[string]func() error{
		"altered":   func() error { return os.WriteFile(path, bytes.ToUpper(write.Audio), 0o600) },
		"truncated": func() error { return os.WriteFile(path, write.Audio[:2], 0o600) },
		"removed":   func() error { return os.RemoveAll(path) },
	} {
		require.NoError(t, damage())
		_, audio, err := archive.Read(north, 1, startMillis)
		assert.ErrorIs(t, err, ErrDamaged, name)
		assert.Nil(t, audio)
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	config := DiskConfig{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	volume := NewDiskVolume(config)
	require.NoError(t, volume.Open())
	require.NoError(t, volume.Commit([]Change{{[]byte{formatPrefix}, []byte{formatVersion + 1}}}))
	require.NoError(t, volume.Close())
	volume = NewDiskVolume(config)
	assert.ErrorContains(t, volume.Open(), "format version")
	assert.NoError(t, volume.Close())
}

// BenchmarkSearch searches one server's archive of 10 million bursts in 6,000 groups, which takes
// several minutes and 2 GB to write.
func BenchmarkSearch(b *testing.B) {
	const burstCount, groupCount, batchSize = 10_000_000, 6000, 20_000
	random, directory := rand.New(rand.NewPCG(1, 2)), b.TempDir()
	zipf := rand.NewZipf(random, 1.01, 1, groupCount-1)
	archive := New(openVolume(b, DiskConfig{Directory: directory}))
	for token := uint64(0); token < burstCount; {
		writes := make([]*Write, batchSize)
		for index := range writes {
			token++
			writes[index] = newWrite(fmt.Sprint("group-", zipf.Uint64()), fmt.Sprint("handset-", random.IntN(40_000)), token)
		}
		requireWrite(b, archive, writes...)
	}
	for name, limit := range map[string]uint32{"page of 100": 100, "page of 1000": 1000} {
		b.Run(name, func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				search := newSearch(fmt.Sprint("group-", zipf.Uint64()), "", limit)
				search.Before = EncodePosition(startMillis+burstCount/2+random.Int64N(burstCount/2), wire.ID{}, 0)
				start := time.Now()
				found, _, err := archive.Search(search, startMillis)
				slowest = max(slowest, time.Since(start))
				require.NoError(b, err)
				require.NotEmpty(b, found)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(slowest.Microseconds())/1000, "slowest-ms")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
		})
	}
}

func TestPagesCoverEachExpiredRecordOnce(t *testing.T) {
	archive := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	for _, selection := range []Selection{{ToMs: math.MaxInt64}, {Group: north}} {
		for token := range uint64(10) {
			requireWrite(t, archive, newWrite("north", "ada", token+1), newReportWrite(&wire.Receipt{Token: token + 1}))
		}
		selection.MaxCount, selection.MaxBytes = 3, 1000
		removedCount := 0
		for hasMore := true; hasMore; {
			records, cursor, err := archive.ListRecords(selection)
			require.NoError(t, err)
			for _, record := range records {
				requireWrite(t, archive, &Write{Action: ActionRemove, Record: record})
			}
			selection.Cursor, hasMore, removedCount = cursor, cursor != nil, removedCount+len(records)
		}
		assert.Equal(t, 20, removedCount)
		assert.Empty(t, listDigests(t, archive, 0))
	}
}
