package archive

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
)

func TestVolumeWithoutFreeInodesIsFull(t *testing.T) {
	const segmentName = "new-segment"
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Base(operation.Path) == segmentName {
			return syscall.ENOSPC
		}
		return nil
	}))
	volume := openVolume(t, DiskConfig{Directory: t.TempDir(), FileSystem: fileSystem})
	_, err := volume.AppendSegment(segmentName, [][]byte{[]byte("audio")})
	assert.ErrorIs(t, err, ErrFull)
}
