package storage

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const exhaustionRetryInterval = 200 * time.Millisecond

// exhaustionErrors report a lack of space or of file descriptors. The operation has had no effect, and
// can succeed later.
var exhaustionErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE}

// guardedFS turns I/O errors into a stalled disk, so that the server keeps forwarding frames. Pebble
// panics after many of them, with its locks in a state that rules out recover. An operation that lacks
// a resource blocks until it succeeds. A failed read fails the store and returns. Any other failed
// operation blocks forever: after a failed fsync, the kernel may have discarded the dirty pages.
type guardedFS struct {
	vfs.FS
	logger *slog.Logger
	// ownerChecksFailure says that the owner starts no operation after a failure. Otherwise the first failed
	// compaction blocks the store, so that its owner sees a stalled disk.
	ownerChecksFailure bool
	// isServing is false while the store opens and loads, so that startup returns its errors.
	isServing atomic.Bool
	// failure is the error that has halted the store, and exhaustion one that is being retried.
	failure, exhaustion atomic.Pointer[error]
	// flushCount counts the finished flushes of memtables.
	flushCount atomic.Uint64
}

func (f *guardedFS) getFault() error {
	if fault := cmp.Or(f.failure.Load(), f.exhaustion.Load()); fault != nil {
		return *fault
	}
	return nil
}

func (f *guardedFS) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure fails a store that is serving.
func (f *guardedFS) recordFailure(err error) {
	if f.isServing.Load() && f.failure.CompareAndSwap(nil, &err) {
		f.logger.Error("the store has failed; repair the disk and restart the server", "error", err)
	}
}

// delayBackgroundRetry keeps Pebble from repeating failed background work at once. After a flush or a compaction,
// it runs with the store's mutex held.
func (f *guardedFS) delayBackgroundRetry(err error) {
	if failure := f.getFailure(); failure == nil {
		f.logger.Error("pebble", "detail", err.Error())
	} else if !f.ownerChecksFailure {
		_ = f.haltOnError(failure)
	}
	time.Sleep(exhaustionRetryInterval)
}

// haltOnError does not return if err is an error and the store is serving.
func (f *guardedFS) haltOnError(err error) error {
	if err == nil || !f.isServing.Load() {
		return err
	}
	f.recordFailure(err)
	select {}
}

func (f *guardedFS) retryWhileExhausted(attempt func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := attempt()
		isExhausted := slices.ContainsFunc(exhaustionErrors, func(target error) bool { return errors.Is(err, target) })
		if !isExhausted || !f.isServing.Load() {
			if attemptCount > 0 {
				f.exhaustion.Store(nil)
			}
			return f.haltOnError(err)
		}
		f.exhaustion.Store(new(err))
		if attemptCount == 0 {
			f.logger.Error("the disk is full or a limit is reached; writes resume when that ends", "error", err)
		}
		time.Sleep(exhaustionRetryInterval)
	}
}

func (f *guardedFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{fileSystem: f}
	err := f.retryWhileExhausted(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *guardedFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// ReuseForWrite takes two steps, so that a retry does not repeat a rename that has succeeded.
func (f *guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.openFile(func() (vfs.File, error) { return f.OpenReadWrite(newName, category) })
}

func (f *guardedFS) Rename(oldName, newName string) error {
	return f.retryWhileExhausted(func() error { return f.FS.Rename(oldName, newName) })
}

type guardedFile struct {
	vfs.File
	fileSystem *guardedFS
}

func (f *guardedFile) Write(data []byte) (int, error) {
	total := 0
	err := f.fileSystem.retryWhileExhausted(func() error {
		byteCount, err := f.File.Write(data[total:])
		total += byteCount
		return err
	})
	return total, err
}

func (f *guardedFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.fileSystem.recordFailure(err)
	}
	return byteCount, err
}

func (f *guardedFile) Sync() error { return f.fileSystem.haltOnError(f.File.Sync()) }

func (f *guardedFile) SyncData() error { return f.fileSystem.haltOnError(f.File.SyncData()) }

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.fileSystem.haltOnError(err)
}

func (f *guardedFile) Close() error { return f.fileSystem.haltOnError(f.File.Close()) }
