package storage

import (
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

	"ringtalk/internal/base/clock"
)

func openTestDisk(t *testing.T, fileSystem vfs.FS, directory string) *PebbleDisk {
	disk, err := openPebbleOn(fileSystem, directory, func(callback func()) { callback() }, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

func newPutBatch(key string, isSync bool) *Batch {
	batch := &Batch{Sync: isSync}
	batch.Put([]byte(key), []byte("value"))
	return batch
}

func listKeys(t *testing.T, disk Disk) (keys []string) {
	require.NoError(t, disk.Load(func(key, _ []byte) error {
		keys = append(keys, string(key))
		return nil
	}))
	return keys
}

func TestBatchAppliesInOrder(t *testing.T) {
	for _, disk := range []Disk{NewMemoryDisk(), openTestDisk(t, vfs.Default, t.TempDir())} {
		batch := newPutBatch("c", true)
		batch.Put([]byte("b"), nil)
		batch.Delete([]byte("b"))
		batch.Delete([]byte("a"))
		batch.Put([]byte("a"), nil)
		require.NoError(t, disk.Commit(batch))
		require.Equal(t, []string{"a", "c"}, listKeys(t, disk))
	}
}

func TestPowerLossKeepsEverythingUpToTheLastSync(t *testing.T) {
	fileSystem, memory := vfs.NewCrashableMem(), NewMemoryDisk()
	for _, disk := range []Disk{memory, openTestDisk(t, fileSystem, "store")} {
		require.NoError(t, disk.Commit(newPutBatch("a", false)))
		require.NoError(t, disk.Commit(newPutBatch("b", true)))
		require.NoError(t, disk.Commit(newPutBatch("c", false)))
	}
	memory.Crash()
	require.Equal(t, []string{"a", "b"}, listKeys(t, memory))
	require.Equal(t, []string{"a", "b"}, listKeys(t, openTestDisk(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "store")))
}

func TestFullDiskDelaysAWriteUntilSpaceIsAvailable(t *testing.T) {
	var failuresLeft atomic.Int32
	disk := openTestDisk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && failuresLeft.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	})), "store")
	failuresLeft.Store(2)
	done := make(chan error)
	disk.Write(newPutBatch("a", true), func(err error) { done <- err })
	require.NoError(t, <-done)
	require.Negative(t, failuresLeft.Load())
	require.Equal(t, []string{"a"}, listKeys(t, disk))
}

func TestCompactionsContinueWithoutAPeriodicScheduler(t *testing.T) {
	disk := openTestDisk(t, vfs.NewMem(), "store")
	for range 100 {
		batch := &Batch{Sync: true}
		batch.Put([]byte("a"), make([]byte, memTableBytes))
		require.NoError(t, disk.Commit(batch))
	}
	require.Eventually(t, func() bool {
		metrics := disk.database.Metrics()
		return metrics.Compact.Count > 1 && metrics.Levels[0].Sublevels < 4
	}, time.Minute, 10*time.Millisecond)
}

func TestLineageContinuesOnlyWithProof(t *testing.T) {
	fileSystem, markerPath := vfs.NewCrashableMem(), filepath.Join(t.TempDir(), "marker")
	disk := openTestDisk(t, fileSystem, "store")
	require.NoError(t, disk.AttachMarker(Marker{Path: markerPath}))
	commitAndCopy := func(key string) (store *vfs.MemFS, marker []byte) {
		require.NoError(t, disk.Commit(newPutBatch(key, true)))
		marker, err := os.ReadFile(markerPath)
		require.NoError(t, err)
		return fileSystem.CrashClone(vfs.CrashCloneCfg{}), marker
	}
	oldStore, oldMarker := commitAndCopy("a")
	store, marker := commitAndCopy("b")

	for name, test := range map[string]struct {
		store       *vfs.MemFS
		marker      []byte
		isContinued bool
	}{
		"restart":                          {store, marker, true},
		"crash before the marker's update": {store, oldMarker, true},
		"old copy":                         {oldStore, marker, false},
		"empty store":                      {vfs.NewCrashableMem(), marker, false},
		"no marker":                        {store, nil, false},
		"reboot":                           {store, append(marker[:lineageRecordSize:lineageRecordSize], "another boot"...), false},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.WriteFile(markerPath, test.marker, 0o600))
			restarted := openTestDisk(t, test.store.CrashClone(vfs.CrashCloneCfg{}), "store")
			require.NoError(t, restarted.AttachMarker(Marker{Path: markerPath}))
			require.Equal(t, test.isContinued, restarted.Lineage() == disk.Lineage())
		})
	}
}

func TestOnlyADurableMarkerKeepsTheLineageAfterAPowerLoss(t *testing.T) {
	for _, isDurable := range []bool{false, true} {
		stores, markers := vfs.NewCrashableMem(), vfs.NewCrashableMem()
		bootAndCommit := func(store *vfs.MemFS) (lineage uint64, copied *vfs.MemFS) {
			stores, markers = store.CrashClone(vfs.CrashCloneCfg{}), markers.CrashClone(vfs.CrashCloneCfg{})
			disk := openTestDisk(t, stores, "store")
			require.NoError(t, disk.AttachMarker(Marker{Path: "/marker", IsDurable: isDurable, fileSystem: markers}))
			require.NoError(t, disk.Commit(newPutBatch("a", true)))
			copied = stores.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, disk.Commit(newPutBatch("b", true)))
			return disk.Lineage(), copied
		}
		first, _ := bootAndCommit(stores)
		second, lacksOneWrite := bootAndCommit(stores)
		require.Equal(t, isDurable, first == second)
		restored, _ := bootAndCommit(lacksOneWrite)
		require.NotEqual(t, second, restored)
		require.NoError(t, Marker{Path: "/marker", IsDurable: isDurable, fileSystem: markers}.Remove())
		unproven, _ := bootAndCommit(stores)
		require.NotEqual(t, restored, unproven)
	}
}

func TestMarkerThatARunHasNotUpdatedProvesNoEarlierCopy(t *testing.T) {
	for name, otherPath := range map[string]string{"another marker": filepath.Join(t.TempDir(), "other"), "none": ""} {
		marker := Marker{Path: filepath.Join(t.TempDir(), "marker"), IsDurable: true}
		runStore := func(store *vfs.MemFS, marker Marker) (lineage uint64, copied *vfs.MemFS) {
			store = store.CrashClone(vfs.CrashCloneCfg{})
			disk := openTestDisk(t, store, "store")
			require.NoError(t, disk.AttachMarker(marker))
			require.NoError(t, disk.Commit(newPutBatch("a", true)))
			require.Equal(t, []string{"a"}, listKeys(t, disk))
			return disk.Lineage(), store
		}
		original, snapshot := runStore(vfs.NewCrashableMem(), marker)
		runStore(snapshot, Marker{Path: otherPath})
		restored, _ := runStore(snapshot, marker)
		require.NotEqual(t, original, restored, name)
	}
}

func TestDependentMarkerFollowsTheLineageOfTheRanges(t *testing.T) {
	fileSystem, path := vfs.NewCrashableMem(), filepath.Join(t.TempDir(), "marker")
	restartStore := func(name string, marker Marker) *PebbleDisk {
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		disk := openTestDisk(t, fileSystem, name)
		require.NoError(t, disk.AttachMarker(marker))
		return disk
	}
	restartServer := func() (dependentLineage uint64) {
		ranges := restartStore("ranges", Marker{Path: path})
		marker, err := ranges.PrepareDependentMarker(".audit")
		require.NoError(t, err)
		require.NoError(t, ranges.Commit(newPutBatch("a", true)))
		dependent := restartStore("audit", marker)
		require.NoError(t, dependent.Commit(newPutBatch("a", true)))
		return dependent.Lineage()
	}
	require.NoError(t, restartStore("ranges", Marker{Path: path}).Commit(newPutBatch("a", true))) // An earlier release.
	firstLineage := restartServer()
	require.Equal(t, firstLineage, restartServer())
	require.NoError(t, os.Remove(path))
	newLineage := restartServer()
	require.NotEqual(t, firstLineage, newLineage)
	require.Equal(t, newLineage, restartServer())
}

func TestMemoryDiskFaults(t *testing.T) {
	scheduler, disk := clock.NewScheduler(1), NewMemoryDisk()
	disk.Attach(scheduler, func() time.Duration { return time.Millisecond })
	clone := disk.Clone()
	var outcomes []error
	writeAndAdvance := func(key string) {
		disk.Write(newPutBatch(key, true), func(err error) { outcomes = append(outcomes, err) })
		scheduler.Advance(scheduler.Now().Add(time.Second))
	}
	disk.SetFull(true)
	writeAndAdvance("a")
	disk.SetFull(false)
	disk.SetStalled(true)
	writeAndAdvance("b")
	require.Equal(t, []error{syscall.ENOSPC}, outcomes)
	disk.SetStalled(false)
	scheduler.Advance(scheduler.Now())
	require.Equal(t, []error{syscall.ENOSPC, nil}, outcomes)
	require.Equal(t, []string{"b"}, listKeys(t, disk))
	require.Empty(t, listKeys(t, clone))
	require.NotEqual(t, disk.Lineage(), clone.Lineage())
}

func TestCreationOnAFullDiskReturnsAnError(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := openPebbleOn(fileSystem, "store", nil, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, syscall.ENOSPC.Error())
}
