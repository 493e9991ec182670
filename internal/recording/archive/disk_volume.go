package archive

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ringtalk/internal/cluster/storage"
)

const (
	readerCount      = 4
	maxPendingReads  = 1024
	blockCacheBytes  = 8 << 20
	memTableBytes    = 2 << 20
	writeBufferBytes = 128 << 10
	maxOpenFiles     = 256
	bloomBitsPerKey  = 10
	// By default recordings leave a tenth of the file system free, within these limits.
	minDefaultReserve = 32 << 20
	maxDefaultReserve = 2 << 30
	// closeTimeout bounds how long Close waits for a stalled disk.
	closeTimeout = 3 * time.Second

	indexName = "index"
	probeName = "probe"
)

var errNotOpen = errors.New("the index of the recordings is not open")

// DiskConfig describes a DiskVolume.
type DiskConfig struct {
	Directory string
	// MinFreeBytes is the space of the file system that recordings never take. Zero selects the default.
	MinFreeBytes uint64
	Marker       storage.Marker
	// Confirmations is the file of MergeConfirmedPeers, or zero. A new lineage of the server must remove it.
	Confirmations storage.Marker
	// Post runs its argument on the machine's goroutine.
	Post   func(func())
	Logger *slog.Logger
	// FileSystem is nil except in tests.
	FileSystem vfs.FS
}

// DiskVolume is a Volume in one directory: segments are files, and the index is a Pebble store.
type DiskVolume struct {
	config DiskConfig
	// index is nil until Open has succeeded.
	index atomic.Pointer[storage.Database]
	// isReadOnly says that the volume was too full to open index for writing. Readers hold indexMutex, which
	// excludes the replacement of such an index.
	isReadOnly    atomic.Bool
	indexMutex    sync.RWMutex
	writes, reads chan func()
	workers       sync.WaitGroup
	// linkedSegments has the segments whose directory entries this process has synced.
	linkedSegments map[string]bool
	// lineage is nil until the index has opened.
	lineage                 *storage.LineageTracker
	areConfirmationsCleared bool
	// The writer reuses these for each commit.
	segmentWriter *bufio.Writer
	batch         pebble.Batch
}

// NewDiskVolume returns a volume that has not touched the disk yet, so that no fault of the disk can
// delay the start of the server.
func NewDiskVolume(config DiskConfig) *DiskVolume {
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	v := &DiskVolume{
		config: config, linkedSegments: map[string]bool{}, segmentWriter: bufio.NewWriterSize(nil, writeBufferBytes),
		writes: make(chan func(), 1), reads: make(chan func(), maxPendingReads),
	}
	v.startWorker(v.writes)
	for range readerCount {
		v.startWorker(v.reads)
	}
	return v
}

// Open implements Volume. It creates the directory if necessary. A full volume is read-only until a later call finds space.
func (v *DiskVolume) Open() error {
	if err := v.ensureIndex(); err != nil {
		return err
	}
	return v.clearConfirmedPeers()
}

func (v *DiskVolume) ensureIndex() error {
	if v.index.Load() != nil {
		_, err := v.getIndex()
		if err = cmp.Or(err, v.checkIndexExists()); err != nil || !v.isReadOnly.Load() {
			return err
		}
		return v.reopenForWriting()
	}
	err := markFullDisk(v.probeDirectory())
	switch {
	case err == nil:
		return v.openIndex(false)
	case errors.Is(err, ErrFull) && v.openIndex(true) == nil:
		return nil
	}
	return err
}

// reopenForWriting replaces the read-only index if the volume has space and no read is in progress.
func (v *DiskVolume) reopenForWriting() error {
	// Lock would deadlock with a Scan whose visit calls Get.
	if hasSpace := v.probeDirectory() == nil; !hasSpace || !v.indexMutex.TryLock() {
		return nil
	}
	defer v.indexMutex.Unlock()
	if err := v.index.Swap(nil).Close(); err != nil {
		return err
	}
	return v.openIndex(false)
}

func (v *DiskVolume) openIndex(isReadOnly bool) error {
	options := &pebble.Options{
		CacheSize: blockCacheBytes, MemTableSize: memTableBytes, MaxOpenFiles: maxOpenFiles, ReadOnly: isReadOnly,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	index, err := storage.OpenDatabase(v.config.FileSystem, v.getPath(indexName), options, v.config.Logger)
	if err != nil {
		return fmt.Errorf("%w; if %s is damaged, move it away, and other servers restore its recordings",
			markFullDisk(err), v.config.Directory)
	}
	if err = upgradeFormat(index.DB); err == nil && isReadOnly {
		err = checkMigrated(index.DB)
	}
	if err == nil && v.lineage == nil {
		err = v.attachMarker(index.DB)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", v.config.Directory, err), index.Close())
	}
	v.isReadOnly.Store(isReadOnly)
	v.index.Store(index)
	return nil
}

func (v *DiskVolume) attachMarker(index *pebble.DB) error {
	lineage := storage.NewLineageTracker()
	err := lineage.AttachMarker(index, v.config.Marker)
	if err == nil {
		v.lineage = lineage
	}
	return err
}

// Lineage implements Volume.
func (v *DiskVolume) Lineage() uint64 { return v.lineage.Lineage() }

// checkMigrated returns an error unless the conversion from format 1, which must write, has finished.
func checkMigrated(index *pebble.DB) error {
	_, closer, err := index.Get([]byte{migrationPrefix})
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	return errors.Join(ErrFull, closer.Close())
}

// getIndex returns an error for an index that is not open or has failed.
func (v *DiskVolume) getIndex() (*storage.Database, error) {
	index := v.index.Load()
	if index == nil {
		return nil, errNotOpen
	}
	if err := index.GetFailure(); err != nil {
		return nil, fmt.Errorf("the index has failed: %w; move %s away and restart the server, "+
			"and other servers restore its recordings", err, v.config.Directory)
	}
	return index, nil
}

// probeDirectory checks that the index can write its recovered log. Pebble would retry that forever.
func (v *DiskVolume) probeDirectory() error {
	fileSystem, path := v.config.FileSystem, v.getPath(probeName)
	if _, err := fileSystem.Stat(v.config.Directory); err != nil {
		err := fileSystem.MkdirAll(v.config.Directory, 0o700)
		if err = cmp.Or(err, v.syncDirectory(fileSystem.PathDir(v.config.Directory))); err != nil {
			return err
		}
	}
	if fileSystem == vfs.Default {
		_ = os.Chmod(v.config.Directory, 0o700) // A mount point may belong to another user.
	}
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 2*memTableBytes))
	return errors.Join(err, file.Close(), fileSystem.Remove(path))
}

// checkIndexExists detects a directory that was deleted or moved. Writes to its open files would succeed.
func (v *DiskVolume) checkIndexExists() error {
	if _, err := v.config.FileSystem.Stat(v.config.FileSystem.PathJoin(v.getPath(indexName), "LOCK")); err != nil {
		return fmt.Errorf("the index was removed while it was open; restart the server: %w", err)
	}
	return nil
}

func markFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (v *DiskVolume) startWorker(jobs chan func()) {
	v.workers.Go(func() {
		for job := range jobs {
			job()
		}
	})
}

// Close finishes the pending work and closes the index. The machine must have stopped.
func (v *DiskVolume) Close() error {
	close(v.writes)
	close(v.reads)
	closed := make(chan error, 1)
	go func() {
		defer close(closed)
		v.workers.Wait()
		if index := v.index.Load(); index != nil {
			closed <- errors.Join(index.Close(), v.lineage.CloseMarker())
		}
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(closeTimeout):
		return storage.ErrCloseTimeout
	}
}

func (v *DiskVolume) buildJob(work, done func()) func() {
	return func() {
		work()
		v.config.Post(done)
	}
}

// RunWrite implements Volume.
func (v *DiskVolume) RunWrite(work, done func()) { v.writes <- v.buildJob(work, done) }

// RunRead implements Volume.
func (v *DiskVolume) RunRead(work, done func()) bool {
	select {
	case v.reads <- v.buildJob(work, done):
		return true
	default:
		return false
	}
}

// Get implements Volume.
func (v *DiskVolume) Get(key []byte) ([]byte, error) {
	v.indexMutex.RLock()
	defer v.indexMutex.RUnlock()
	index, err := v.getIndex()
	if err != nil {
		return nil, err
	}
	value, closer, err := index.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// Scan implements Volume.
func (v *DiskVolume) Scan(lower, upper []byte, order Order, visit func(key, value []byte) bool) error {
	v.indexMutex.RLock()
	defer v.indexMutex.RUnlock()
	index, err := v.getIndex()
	if err != nil {
		return err
	}
	bounds := storage.Bounds{Lower: lower, Upper: upper, IsDescending: order == Descending}
	return storage.ScanDatabase(index, bounds, visit)
}

// Commit implements Volume.
func (v *DiskVolume) Commit(changes []Change) error {
	index, err := v.getIndex()
	if err != nil {
		return err
	}
	if v.isReadOnly.Load() {
		return ErrFull
	}
	if index.WaitForCompactions() != nil {
		_, err = v.getIndex()
		return err
	}
	batch := &v.batch
	defer batch.Reset()
	for _, change := range changes {
		if change.Value == nil {
			err = batch.Delete(change.Key, nil)
		} else {
			err = batch.Set(change.Key, change.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := v.lineage.CommitBatch(index.DB, batch); err != nil {
		return err
	}
	return v.checkIndexExists()
}

func (v *DiskVolume) getPath(name string) string {
	return v.config.FileSystem.PathJoin(v.config.Directory, name)
}

// AppendSegment implements Volume. What a crash or an error left at the end of the file stays there,
// unreferenced.
func (v *DiskVolume) AppendSegment(name string, parts [][]byte) (offset int64, err error) {
	file, err := v.config.FileSystem.OpenReadWrite(v.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, markFullDisk(err)
	}
	defer func() { err = markFullDisk(errors.Join(err, file.Close())) }()
	status, err := file.Stat()
	if err != nil {
		return 0, err
	}
	offset = status.Size()
	v.segmentWriter.Reset(io.NewOffsetWriter(file, offset))
	for _, part := range parts {
		_, _ = v.segmentWriter.Write(part) // Flush returns the error.
	}
	if err := v.segmentWriter.Flush(); err != nil {
		return 0, err
	}
	if err := file.SyncData(); err != nil || v.linkedSegments[name] && offset > 0 {
		return offset, err
	}
	err = v.syncDirectory(v.config.Directory)
	v.linkedSegments[name] = err == nil
	return offset, err
}

func (v *DiskVolume) syncDirectory(path string) error {
	directory, err := v.config.FileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadSegment implements Volume.
func (v *DiskVolume) ReadSegment(name string, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	file, err := v.config.FileSystem.Open(v.getPath(name))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(data, offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = errors.Join(ErrDamaged, err)
	}
	return data, err
}

// ListSegments implements Volume.
func (v *DiskVolume) ListSegments() ([]string, error) {
	names, err := v.config.FileSystem.List(v.config.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, segmentNamePrefix) }), err
}

// RemoveSegment implements Volume.
func (v *DiskVolume) RemoveSegment(name string) error {
	return v.config.FileSystem.Remove(v.getPath(name))
}

// DiscardRanges implements Volume.
func (v *DiskVolume) DiscardRanges(name string, ranges []ByteRange) error {
	file, err := v.config.FileSystem.OpenReadWrite(v.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	status, err := file.Stat()
	zeros := make([]byte, writeBufferBytes)
	for index := 0; index < len(ranges) && err == nil; index++ {
		start, end := ranges[index].Start, min(ranges[index].End, status.Size())
		if start >= end || punchHole(file.Fd(), start, end-start) == nil {
			continue
		}
		for ; start < end && err == nil; start += writeBufferBytes {
			_, err = file.WriteAt(zeros[:min(end-start, writeBufferBytes)], start)
		}
	}
	return errors.Join(err, file.Close())
}

// MeasureFreeBytes implements Volume.
func (v *DiskVolume) MeasureFreeBytes() int64 {
	if v.isReadOnly.Load() {
		return 0
	}
	usage, _ := v.config.FileSystem.GetDiskUsage(v.config.Directory) // After an error, nothing is available.
	reserve := v.config.MinFreeBytes
	if reserve == 0 {
		reserve = min(max(usage.TotalBytes/10, minDefaultReserve), maxDefaultReserve)
	}
	return int64(usage.AvailBytes - min(reserve, usage.AvailBytes))
}
