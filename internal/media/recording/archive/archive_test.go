package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

const (
	startMillis = 1_900_000_000_000
	hourMillis  = 3_600_000
)

var north = wire.GroupID("north")

func openVolume(t testing.TB, config DiskConfig) *DiskVolume {
	config.Logger = slog.New(slog.DiscardHandler)
	volume, err := OpenDiskVolume(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, volume.Close()) })
	return volume
}

func newWrite(group, talker string, token uint64) BurstWrite {
	audio := wire.AppendAudioFrame(nil, fmt.Appendf(nil, "%s %d", group, token))
	startedAt := startMillis + int64(token)
	return BurstWrite{Audio: audio, Partner: wire.ServerID("partner"), Info: &wire.BurstInfo{
		Group: group, Token: token, Talker: talker, StartedAtMs: startedAt, ExpiresAtMs: startedAt + hourMillis,
		HasEnded: true, IsFinal: true, FrameCount: 1, PresentFrameCount: 1,
	}}
}

func requireWrite(t testing.TB, archive *Archive, writes ...BurstWrite) {
	outcomes, _ := archive.Write(writes, nil)
	for _, err := range outcomes {
		require.NoError(t, err)
	}
}

func newSearch(group, talker string, limit uint32) *wire.ArchiveCall_Search {
	return &wire.ArchiveCall_Search{Group: group, Talker: talker, Limit: limit, Before: EncodePosition(math.MaxInt64, wire.ID{}, 0)}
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
		write.Info.ExpiresAtMs += int64(token/2) * hourMillis // Some writes create a segment.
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
	short, long, offer := newWrite("north", "ada", 1), newWrite("north", "ada", 1), newWrite("north", "ada", 1)
	short.Info.IsFinal, offer.Audio = false, nil
	long.Audio, long.Info.FrameCount, long.Info.PresentFrameCount = wire.AppendAudioFrame(long.Audio, []byte("more")), 2, 2
	outcomes, _ := archive.Write([]BurstWrite{offer, short, long, short, offer}, nil)
	assert.Equal(t, []error{ErrAudioRequired, nil, nil, nil, nil}, outcomes)
	_, audio, err := archive.Read(north, 1, startMillis)
	require.NoError(t, err)
	assert.Equal(t, long.Audio, audio)

	long.Audio, long.Partner, offer.Partner = nil, wire.ServerID("successor"), wire.ServerID("outdated")
	requireWrite(t, archive, long, offer)
	for partner, expectedCount := range map[string]int{"partner": 0, "successor": 1, "outdated": 0} {
		records, _, err := archive.ListCopies(wire.ServerID(partner).Bytes(), nil, 10, 1000, startMillis)
		require.NoError(t, err)
		assert.Len(t, records, expectedCount, partner)
	}
}

func TestExpiryLeavesNothingBehind(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, DiskConfig{Directory: directory})
	archive, kept := New(volume), newWrite("north", "ada", 1)
	kept.Info.ExpiresAtMs += 10 * hourMillis
	requireWrite(t, archive, kept)
	countKeys := func() (count int) {
		countKey := func(_, _ []byte) bool { count++; return true }
		require.NoError(t, volume.Scan([]byte{0}, []byte{math.MaxUint8}, Ascending, countKey))
		return count
	}
	expectedCount := countKeys()
	var writes []BurstWrite
	for token := range uint64(expiryPageSize + 10) {
		writes = append(writes, newWrite("north", "bo", token+2))
	}
	archive.Write(writes, []ReceiptWrite{{Group: north, Receipt: &wire.Receipt{Token: 2}, ExpiresAt: startMillis + hourMillis}})

	now := int64(startMillis + 3*hourMillis)
	found, err := archive.Search(newSearch("", "", 10), now)
	require.NoError(t, err)
	assert.Len(t, found, 1, "an expired burst is hidden before it is removed")
	for hasMore := true; hasMore; {
		hasMore, err = archive.Expire(now)
		require.NoError(t, err)
	}
	assert.Equal(t, expectedCount, countKeys())
	segments, _ := filepath.Glob(filepath.Join(directory, "*.audio"))
	assert.Equal(t, []string{filepath.Join(directory, formatSegmentName(kept.Info.ExpiresAtMs))}, segments)
}

func TestReserveRefusesOnlyNewAudio(t *testing.T) {
	volume := openVolume(t, DiskConfig{Directory: t.TempDir()})
	archive := New(volume)
	requireWrite(t, archive, newWrite("north", "ada", 1))
	volume.config.MinFreeBytes = 1 << 60
	outcomes, isFull := archive.Write([]BurstWrite{newWrite("north", "ada", 1), newWrite("north", "ada", 2)}, nil)
	assert.True(t, isFull)
	assert.Equal(t, []error{nil, ErrFull}, outcomes)
}

func TestDamagedSegmentIsReported(t *testing.T) {
	directory, write := t.TempDir(), newWrite("north", "ada", 1)
	archive := New(openVolume(t, DiskConfig{Directory: directory}))
	path := filepath.Join(directory, formatSegmentName(write.Info.ExpiresAtMs))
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
	volume, err := OpenDiskVolume(config)
	require.NoError(t, err)
	require.NoError(t, volume.Commit([]Change{{[]byte{formatPrefix}, []byte{formatVersion + 1}}}))
	require.NoError(t, volume.Close())
	_, err = OpenDiskVolume(config)
	assert.ErrorContains(t, err, "format version")
}

// BenchmarkSearch searches one server's archive of 10 million bursts in 6,000 groups, which takes
// several minutes and 2 GB to write.
func BenchmarkSearch(b *testing.B) {
	const burstCount, groupCount, batchSize = 10_000_000, 6000, 20_000
	random, directory := rand.New(rand.NewPCG(1, 2)), b.TempDir()
	zipf := rand.NewZipf(random, 1.01, 1, groupCount-1)
	archive := New(openVolume(b, DiskConfig{Directory: directory}))
	for token := uint64(0); token < burstCount; {
		writes := make([]BurstWrite, batchSize)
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
				found, err := archive.Search(search, startMillis)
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
