package archive

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newExtension(token uint64, hourCount int64) *Write {
	extension := &Write{Action: ActionExtend, Record: newWrite("north", "ada", token).Record}
	extension.Record.Info.ExpiresAtMs += hourCount * HourMillis
	return extension
}

func TestExtensionNeedsNoSpaceAndKeepsNoOtherAudio(t *testing.T) {
	directory := t.TempDir()
	volume := openVolume(t, DiskConfig{Directory: directory})
	archive, now := New(volume), startMillis+15*HourMillis
	first, kept, last := newWrite("north", "ada", 1), newWrite("north", "ada", 2), newWrite("north", "ada", 3)
	requireWrite(t, archive, first, kept, last)
	volume.config.MinFreeBytes = 1 << 60
	requireWrite(t, archive, newExtension(2, 10))
	requireWrite(t, archive, newExtension(2, 20))
	require.NoError(t, archive.RemoveSegments(now))
	for _, expired := range []*Write{first, last} {
		requireWrite(t, archive, &Write{Action: ActionRemove, Record: expired.Record})
	}
	require.NoError(t, archive.RemoveSegments(now))
	_, audio, err := archive.Read(north, 2, now)
	require.NoError(t, err)
	assert.Equal(t, kept.Audio, audio)
	path := filepath.Join(directory, formatSegmentName(kept.Record.Info.ExpiresAtMs))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, string(kept.Audio), strings.Trim(string(content), "\x00"))

	require.NoError(t, os.Truncate(path, 0))
	lost, err := archive.FindLostAudio(now)
	require.NoError(t, err)
	require.Len(t, lost, 1)
	requireWrite(t, archive, &Write{Action: ActionRemove, Record: lost[0]})
	require.NoError(t, archive.RemoveSegments(now))
	assert.NoFileExists(t, path)
}

func TestRetainedRecordDoesNotKeepLaterSegments(t *testing.T) {
	directory := t.TempDir()
	archive := New(openVolume(t, DiskConfig{Directory: directory}))
	retained, later := newWrite("north", "ada", 1), newWrite("south", "bo", uint64(HourMillis))
	requireWrite(t, archive, retained, later)
	requireWrite(t, archive, &Write{Action: ActionRemove, Record: later.Record})
	require.NoError(t, archive.RemoveSegments(startMillis+5*HourMillis))
	segments, _ := filepath.Glob(filepath.Join(directory, "*.audio"))
	assert.Equal(t, []string{filepath.Join(directory, formatSegmentName(retained.Record.Info.ExpiresAtMs))}, segments)
}

func TestVolumeWithoutInodesIsFull(t *testing.T) {
	refuseSegments := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".audio") {
			return syscall.ENOSPC
		}
		return nil
	})
	volume := openVolume(t, DiskConfig{Directory: t.TempDir(), FileSystem: errorfs.Wrap(vfs.Default, refuseSegments)})
	assert.ErrorIs(t, New(volume).Apply([]*Write{newWrite("north", "ada", 1)}), ErrFull)
}

func TestTruncationIsFoundAlthoughTheSegmentExceedsItsAudio(t *testing.T) {
	for name, next := range map[string]*Write{
		"gap":          {Action: ActionRemove, Record: newWrite("north", "ada", 1).Record},
		"later append": newWrite("north", "ada", 3),
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			volume := openVolume(t, DiskConfig{Directory: directory})
			first, last := newWrite("north", "ada", 1), newWrite("north", "ada", 2)
			requireWrite(t, New(volume), first, last)
			requireWrite(t, New(volume), &Write{Action: ActionRemove, Record: first.Record})
			segment := formatSegmentName(last.Record.Info.ExpiresAtMs)
			require.NoError(t, os.Truncate(filepath.Join(directory, segment), int64(len(first.Audio)+len(last.Audio)-1)))
			requireWrite(t, New(volume), next)

			archive := New(volume)
			lost, err := archive.FindLostAudio(startMillis)
			require.NoError(t, err)
			require.Len(t, lost, 1)
			assert.EqualValues(t, 2, lost[0].Info.Token)

			requireWrite(t, archive, &Write{Action: ActionRemove, Record: lost[0]}, &Write{Action: ActionRemove, Record: next.Record})
			require.NoError(t, archive.RemoveSegments(startMillis+15*HourMillis))
			requireWrite(t, archive)
			require.NoError(t, volume.Scan([]byte{0}, []byte{0xff}, Ascending, func(key, _ []byte) bool {
				return assert.NotContains(t, string(key), segment)
			}))
		})
	}
}
