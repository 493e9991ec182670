package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failureLog is a log output that signals the report of a failed store.
type failureLog chan struct{}

func (l failureLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the store has failed") {
		select {
		case l <- struct{}{}:
		default:
		}
	}
	return len(line), nil
}

// writeUntilFailure writes enough to rotate the log and compact several times. It returns the keys of
// the completed writes, and whether the store has reported a failure.
func writeUntilFailure(t *testing.T, fileSystem vfs.FS, isArmed *atomic.Bool) (keys []string, hasFailed bool) {
	failures := make(failureLog, 1)
	disk, err := openPebbleOn(fileSystem, "store", func(callback func()) { callback() }, slog.New(slog.NewTextHandler(failures, nil)))
	require.NoError(t, err)
	isArmed.Store(true)
	value, done := make([]byte, memTableBytes/4), make(chan error, 1)
	_, _ = rand.Read(value) // It never fails.
	for index := range 60 {
		batch := newPutBatch(fmt.Sprintf("key-%02d", index), true)
		batch.Put([]byte("large"), value)
		disk.Write(batch, func(err error) { done <- err })
		select {
		case err := <-done:
			require.NoError(t, err)
			keys = append(keys, fmt.Sprintf("key-%02d", index))
		case <-failures:
			require.Error(t, disk.Fault())
			return keys, true
		case <-time.After(time.Minute):
			t.Fatalf("write %d neither completed nor failed", index)
		}
	}
	return keys, len(failures) > 0
}

func TestIOErrorStallsTheStoreAndLosesNoCompletedWrite(t *testing.T) {
	for name, operation := range map[string]struct {
		kind     errorfs.OpKind
		pathPart string
	}{
		"create log":     {errorfs.OpCreate, ".log"},
		"write log":      {errorfs.OpFileWrite, ".log"},
		"sync log":       {errorfs.OpFileSyncData, ".log"},
		"sync directory": {errorfs.OpFileSync, "store"},
		"write manifest": {errorfs.OpFileWrite, "MANIFEST"},
		"create table":   {errorfs.OpCreate, ".sst"},
		"read table":     {errorfs.OpFileReadAt, ".sst"},
	} {
		for _, injected := range []error{syscall.EIO, syscall.EFBIG} {
			t.Run(fmt.Sprint(name, ": ", injected), func(t *testing.T) {
				t.Parallel()
				var isArmed atomic.Bool
				memory := vfs.NewCrashableMem()
				keys, hasFailed := writeUntilFailure(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == operation.kind && strings.Contains(op.Path, operation.pathPart) && isArmed.CompareAndSwap(true, false) {
						return injected
					}
					return nil
				})), &isArmed)
				require.False(t, isArmed.Load(), "no error was injected")
				isRetried := errors.Is(injected, syscall.EFBIG) && (operation.kind == errorfs.OpCreate || operation.kind == errorfs.OpFileWrite)
				require.Equal(t, !isRetried, hasFailed)
				require.Subset(t, listKeys(t, openTestDisk(t, memory.CrashClone(vfs.CrashCloneCfg{}), "store")), keys)
			})
		}
	}
}

func TestCorruptTableFailsTheLoad(t *testing.T) {
	directory := t.TempDir()
	disk, err := OpenPebble(directory, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, disk.Commit(newPutBatch("a", true)))
	require.NoError(t, disk.database.Flush())
	require.NoError(t, disk.Close())
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 0xff
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	require.ErrorContains(t, openTestDisk(t, vfs.Default, directory).Load(func(_, _ []byte) error { return nil }), "checksum")
}

func TestStoreOpensOnAFullVolumeAndWritesOnceThereIsSpace(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"no blocks": errorfs.OpFileWrite, "no inodes": errorfs.OpCreate} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			require.NoError(t, openTestDisk(t, memory, "store").Commit(newPutBatch("before", true)))
			var isFull atomic.Bool
			isFull.Store(true)
			volume := errorfs.Wrap(memory.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && isFull.Load() {
					return syscall.ENOSPC
				}
				return nil
			}))
			// A start that waits for space gets it after a while, and fails the test instead of hanging.
			defer time.AfterFunc(20*time.Second, func() { isFull.Store(false) }).Stop()
			disk := openTestDisk(t, volume, "store")
			require.True(t, isFull.Load(), "the start has waited for space")
			require.Equal(t, []string{"before"}, listKeys(t, disk))

			done := make(chan error, 1)
			disk.Write(newPutBatch("during", true), func(err error) { done <- err })
			require.Eventually(t, func() bool { return errors.Is(disk.Fault(), syscall.ENOSPC) }, 10*time.Second, time.Millisecond)
			require.Empty(t, done)
			isFull.Store(false)
			require.NoError(t, <-done)
			require.NoError(t, disk.Fault())
			require.Equal(t, []string{"before", "during"}, listKeys(t, disk))
		})
	}
}

func TestFailedWriteOfTheMarkerIsAFault(t *testing.T) {
	disk, path := openTestDisk(t, vfs.NewMem(), "store"), filepath.Join(t.TempDir(), "marker")
	require.NoError(t, disk.AttachMarker(Marker{Path: path}))
	require.NoError(t, disk.lineage.CloseMarker())
	require.Error(t, disk.Commit(newPutBatch("a", true)))
	require.Error(t, disk.Fault())
	require.NoError(t, disk.AttachMarker(Marker{Path: path}))
	require.NoError(t, disk.Commit(newPutBatch("a", true)))
	require.NoError(t, disk.Fault())
}
