package storage

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryInterval = 200 * time.Millisecond

// retryingFS turns a full disk into a stalled one. Pebble cannot continue after a failed write to
// its log, so operations that allocate space block until they succeed. A failed fsync is never
// repeated, because the kernel may have discarded the dirty pages.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
	// isOpen is false while the store opens, so that startup on a full disk returns an error.
	isOpen atomic.Bool
}

func (f *retryingFS) retryWhileFull(attempt func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := attempt()
		isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if !isFull || !f.isOpen.Load() {
			return err
		}
		if attemptCount == 0 {
			f.logger.Error("the disk is full; writes resume when space is available", "error", err)
		}
		time.Sleep(fullDiskRetryInterval)
	}
}

func (f *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fileSystem: f}
	err := f.retryWhileFull(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *retryingFS) Rename(oldName, newName string) error {
	return f.retryWhileFull(func() error { return f.FS.Rename(oldName, newName) })
}

type retryingFile struct {
	vfs.File
	fileSystem *retryingFS
}

func (f *retryingFile) Write(data []byte) (int, error) {
	total := 0
	err := f.fileSystem.retryWhileFull(func() error {
		byteCount, err := f.File.Write(data[total:])
		total += byteCount
		return err
	})
	return total, err
}
