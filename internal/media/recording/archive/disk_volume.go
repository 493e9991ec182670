package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ringtalk/internal/cluster/storage"
)

const (
	readerCount     = 4
	maxPendingReads = 1024
	blockCacheBytes = 8 << 20
	memTableBytes   = 2 << 20
	maxOpenFiles    = 256
	bloomBitsPerKey = 10
	// By default recordings leave a tenth of the file system free, within these limits.
	minDefaultReserve = 32 << 20
	maxDefaultReserve = 2 << 30
	// closeTimeout bounds how long Close waits for a stalled disk.
	closeTimeout = 3 * time.Second
)

// DiskConfig describes a DiskVolume.
type DiskConfig struct {
	Directory string
	// MinFreeBytes is the space of the file system that recordings never take. Zero selects the default.
	MinFreeBytes uint64
	// Post runs its argument on the machine's goroutine.
	Post   func(func())
	Logger *slog.Logger
	// FileSystem is nil except in tests.
	FileSystem vfs.FS
}

// DiskVolume is a Volume in one directory: segments are files, and the index is a Pebble store.
type DiskVolume struct {
	config        DiskConfig
	index         *pebble.DB
	writes, reads chan func()
	workers       sync.WaitGroup
	// linkedSegments has the segments whose directory entries this process has synced.
	linkedSegments map[string]bool
}

// OpenDiskVolume opens the volume, and creates it if necessary.
func OpenDiskVolume(config DiskConfig) (*DiskVolume, error) {
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	options := &pebble.Options{CacheSize: blockCacheBytes, MemTableSize: memTableBytes, MaxOpenFiles: maxOpenFiles}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	indexPath := config.FileSystem.PathJoin(config.Directory, "index")
	index, err := storage.OpenDatabase(config.FileSystem, indexPath, options, config.Logger)
	if err != nil {
		return nil, err
	}
	v := &DiskVolume{
		config: config, index: index, linkedSegments: map[string]bool{},
		writes: make(chan func(), 1), reads: make(chan func(), maxPendingReads),
	}
	if err := v.checkFormat(); err != nil {
		return nil, errors.Join(err, index.Close())
	}
	v.startWorker(v.writes)
	for range readerCount {
		v.startWorker(v.reads)
	}
	return v, nil
}

func (v *DiskVolume) checkFormat() error {
	key, expected := []byte{formatPrefix}, []byte{formatVersion}
	switch stored, err := v.Get(key); {
	case err != nil:
		return err
	case stored == nil:
		return v.Commit([]Change{{key, expected}})
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("the recordings in %s have format version %d, expected %d", v.config.Directory, stored, expected)
	}
	return nil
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
		v.workers.Wait()
		closed <- v.index.Close()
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
	value, closer, err := v.index.Get(key)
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
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := v.index.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	start, step := iterator.First, iterator.Next
	if order == Descending {
		start, step = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = step()
	}
	return iterator.Close()
}

// Commit implements Volume.
func (v *DiskVolume) Commit(changes []Change) error {
	batch := v.index.NewBatch()
	defer batch.Close()
	for _, change := range changes {
		var err error
		if change.Value == nil {
			err = batch.Delete(change.Key, nil)
		} else {
			err = batch.Set(change.Key, change.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

func (v *DiskVolume) getPath(name string) string {
	return v.config.FileSystem.PathJoin(v.config.Directory, name)
}

// AppendSegment implements Volume. What a crash or an error left at the end of the file stays there,
// unreferenced.
func (v *DiskVolume) AppendSegment(name string, data []byte) (offset int64, err error) {
	file, err := v.config.FileSystem.OpenReadWrite(v.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = errors.Join(ErrFull, err)
		}
	}()
	status, err := file.Stat()
	if err != nil {
		return 0, err
	}
	offset = status.Size()
	if _, err := file.WriteAt(data, offset); err != nil {
		return 0, err
	}
	if err := file.SyncData(); err != nil || v.linkedSegments[name] && offset > 0 {
		return offset, err
	}
	err = v.syncDirectory()
	v.linkedSegments[name] = err == nil
	return offset, err
}

func (v *DiskVolume) syncDirectory() error {
	directory, err := v.config.FileSystem.OpenDir(v.config.Directory)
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

// RemoveSegmentsBefore implements Volume.
func (v *DiskVolume) RemoveSegmentsBefore(name string) error {
	names, err := v.config.FileSystem.List(v.config.Directory)
	for _, candidate := range names {
		if strings.HasPrefix(candidate, segmentNamePrefix) && candidate < name {
			delete(v.linkedSegments, candidate)
			err = errors.Join(err, v.config.FileSystem.Remove(v.getPath(candidate)))
		}
	}
	return err
}

// HasCapacity implements Volume.
func (v *DiskVolume) HasCapacity(byteCount int) bool {
	usage, err := v.config.FileSystem.GetDiskUsage(v.config.Directory)
	reserve := v.config.MinFreeBytes
	if reserve == 0 {
		reserve = min(max(usage.TotalBytes/10, minDefaultReserve), maxDefaultReserve)
	}
	return err == nil && usage.AvailBytes >= reserve+uint64(byteCount)
}
