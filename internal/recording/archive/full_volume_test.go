package archive

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullVolumeOpensForReadingAndWritesOnceThereIsSpace(t *testing.T) {
	config := DiskConfig{Directory: t.TempDir(), MinFreeBytes: 1, Logger: slog.New(slog.DiscardHandler)}
	earlier, stored := NewDiskVolume(config), newWrite("north", "ada", 1)
	require.NoError(t, earlier.Open())
	requireWrite(t, New(earlier), stored)
	require.NoError(t, earlier.Close())

	isFull := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})}
	isFull.On()
	config.FileSystem = errorfs.Wrap(vfs.Default, isFull)
	volume := openVolume(t, config)
	archive := New(volume)
	_, audio, err := archive.Read(north, 1, startMillis)
	require.NoError(t, err)
	require.Equal(t, stored.Audio, audio)
	require.NoError(t, volume.Open())
	require.Zero(t, volume.MeasureFreeBytes())
	require.ErrorIs(t, volume.Commit([]Change{{Key: []byte("key")}}), ErrFull)

	isFull.Off()
	require.NoError(t, volume.Open())
	requireWrite(t, archive, newWrite("north", "ada", 2))
	_, audio, err = archive.Read(north, 1, startMillis)
	require.NoError(t, err)
	require.Equal(t, stored.Audio, audio)
}
