package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A Disk is read only at startup, so the block cache is nearly useless.
	blockCacheBytes = 256 << 10
	memTableBytes   = 1 << 20
	// maxUncompactedFlushes is high because they slow only reads, and a blocked write costs the server its leadership.
	maxUncompactedFlushes = 256
	// defaultMaxSublevelCount is Pebble's default of L0StopWritesThreshold.
	defaultMaxSublevelCount = 12
	compactionPollInterval  = 5 * time.Millisecond
	// A Table is read before each write. Its cache and memtables take memory only as they fill.
	tableCacheBytes    = 24 << 20
	tableMemTableBytes = 4 << 20
	bloomBitsPerKey    = 10
	maxOpenFiles       = 64
	// closeTimeout bounds how long Close waits for a stalled or full disk.
	closeTimeout = 3 * time.Second
)

// ErrCloseTimeout means that Close abandoned a store whose disk is stalled or full.
var ErrCloseTimeout = errors.New("storage: timeout while closing the store")

// PebbleDisk is a Disk in one Pebble store. One goroutine performs the writes.
type PebbleDisk struct {
	// database is read-only until the first Commit if options say so.
	database   *pebble.DB
	options    *pebble.Options
	directory  string
	fileSystem *guardedFS
	lineage    *LineageTracker
	post       func(func())
	// requests has capacity for the one outstanding Write.
	requests chan writeRequest
	closed   chan error
	// commitStartedAt is nil unless a Commit is in progress.
	commitStartedAt atomic.Pointer[time.Time]
	// markerErr is nil unless the latest synchronous Commit has failed, as it does if the marker's volume is full.
	markerErr atomic.Pointer[error]
}

// OpenPebble opens the store in directory, and creates it if necessary. post must run its argument
// on the machine's goroutine; it may be nil if Write is never called.
func OpenPebble(directory string, post func(func()), logger *slog.Logger) (*PebbleDisk, error) {
	return openPebbleOn(vfs.Default, directory, post, logger)
}

// OpenPebbleTable is OpenPebble for a store that is used as a Table.
func OpenPebbleTable(directory string, logger *slog.Logger) (*PebbleDisk, error) {
	options := &pebble.Options{CacheSize: tableCacheBytes, MemTableSize: tableMemTableBytes, MaxOpenFiles: maxOpenFiles}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	return (&guardedFS{FS: vfs.Default, logger: logger}).openDisk(directory, options, nil)
}

func openPebbleOn(fileSystem vfs.FS, directory string, post func(func()), logger *slog.Logger) (*PebbleDisk, error) {
	return (&guardedFS{FS: fileSystem, logger: logger}).openDisk(directory, &pebble.Options{
		CacheSize: blockCacheBytes, MemTableSize: memTableBytes,
		MaxOpenFiles: maxOpenFiles, L0StopWritesThreshold: maxUncompactedFlushes,
	}, post)
}

func (f *guardedFS) openDisk(directory string, options *pebble.Options, post func(func())) (*PebbleDisk, error) {
	var err error
	if options.ReadOnly, err = prepareToOpen(f.FS, directory); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", directory, err)
	}
	database, err := f.openDatabase(directory, options)
	if err != nil {
		return nil, err
	}
	disk := &PebbleDisk{
		database: database, options: options, directory: directory, fileSystem: f, lineage: NewLineageTracker(), post: post,
		requests: make(chan writeRequest, 1), closed: make(chan error, 1),
	}
	go disk.serveWrites()
	return disk, nil
}

// OpenDatabase opens a Pebble store with the sizes and ReadOnly of options, whose other fields it sets. As in a
// PebbleDisk, a failed write blocks the store instead of ending the process. A failed read, also by a compaction,
// blocks no operation in progress, so the caller must check GetFailure before each read and WaitForCompactions before each write.
func OpenDatabase(
	fileSystem vfs.FS, directory string, options *pebble.Options, logger *slog.Logger,
) (*Database, error) {
	if options.ReadOnly {
		logPaths, _ := listLogs(fileSystem, directory)
		if err := syncFiles(fileSystem, logPaths); err != nil {
			return nil, fmt.Errorf("open store in %s: %w", directory, err)
		}
	}
	guarded := &guardedFS{FS: fileSystem, logger: logger, ownerChecksFailure: true}
	// No compaction follows a failure, so Pebble's own wait for one would never end.
	maxSublevelCount := cmp.Or(options.L0StopWritesThreshold, defaultMaxSublevelCount)
	options.L0StopWritesThreshold = math.MaxInt32
	database, err := guarded.openDatabase(directory, options)
	if err != nil {
		return nil, err
	}
	return &Database{DB: database, fileSystem: guarded, maxSublevelCount: maxSublevelCount}, nil
}

// Database is an open Pebble store.
type Database struct {
	*pebble.DB
	fileSystem       *guardedFS
	maxSublevelCount int
	// checkedFlushCount is guardedFS.flushCount when WaitForCompactions last returned nil.
	checkedFlushCount uint64
}

// WaitForCompactions must precede each write. It blocks while too many flushes await their compaction, and returns
// the result of GetFailure. Only one goroutine may call it.
func (d *Database) WaitForCompactions() error {
	for flushCount := d.fileSystem.flushCount.Load(); flushCount != d.checkedFlushCount && d.GetFailure() == nil; {
		if int(d.Metrics().Levels[0].Sublevels) < d.maxSublevelCount {
			d.checkedFlushCount = flushCount
		} else {
			time.Sleep(compactionPollInterval)
		}
	}
	return d.GetFailure()
}

// GetFailure returns the I/O error or corruption after which any further operation may block, or nil.
func (d *Database) GetFailure() error { return d.fileSystem.getFailure() }

func (f *guardedFS) openDatabase(directory string, options *pebble.Options) (_ *pebble.DB, err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			fatal, isFatal := recovered.(fatalError)
			if !isFatal {
				panic(recovered)
			}
			err = fmt.Errorf("open store in %s: %w", directory, fatal.error)
		}
	}()
	options.FS, options.FormatMajorVersion, options.Logger = f, pebble.FormatWALSyncChunks, pebbleLogger{f}
	// The operation that finds corruption also returns it as an error.
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { f.recordFailure(info.Details) },
		FlushEnd:        func(pebble.FlushInfo) { f.flushCount.Add(1) },
		BackgroundError: f.delayBackgroundRetry,
	}
	// With small memtables, the default of 2 blocks writes whenever one flush is slow.
	options.MemTableStopWritesThreshold = 16
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = &guardedScheduler{fileSystem: f}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", directory, err)
	}
	f.isServing.Store(true)
	return database, nil
}

// Load implements Disk.
func (d *PebbleDisk) Load(visit func(key, value []byte) error) error {
	return d.ReadAtStartup(func() error { return d.visitAll(visit) })
}

// ReadAtStartup runs read, during which corruption or an I/O error is returned instead of halting the store.
func (d *PebbleDisk) ReadAtStartup(read func() error) error {
	d.fileSystem.isServing.Store(false)
	defer d.fileSystem.isServing.Store(true)
	return read()
}

func (d *PebbleDisk) visitAll(visit func(key, value []byte) error) error {
	var visitErr error
	scanErr := ScanDatabase(d.database, Bounds{Upper: []byte(lineageKey)}, func(key, value []byte) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	})
	return errors.Join(visitErr, scanErr)
}

// Commit implements Disk.
func (d *PebbleDisk) Commit(batch *Batch) error {
	d.commitStartedAt.Store(new(time.Now()))
	defer d.commitStartedAt.Store(nil)
	d.openForWriting()
	pebbleBatch := d.database.NewBatch()
	defer pebbleBatch.Close()
	for _, change := range batch.operations {
		var err error
		if change.isDeletion {
			err = pebbleBatch.Delete(change.key, nil)
		} else {
			err = pebbleBatch.Set(change.key, change.value, nil)
		}
		if err != nil {
			return err
		}
	}
	if !batch.Sync {
		return pebbleBatch.Commit(pebble.NoSync)
	}
	if err := d.lineage.CommitBatch(d.database, pebbleBatch); err != nil {
		d.markerErr.Store(&err)
		return err
	}
	d.markerErr.Store(nil)
	return nil
}

// Write implements Disk.
func (d *PebbleDisk) Write(batch *Batch, done func(error)) { d.requests <- writeRequest{batch, done} }

// Close finishes the outstanding Write and closes the store. The machine must have stopped.
func (d *PebbleDisk) Close() error {
	close(d.requests)
	select {
	case err := <-d.closed:
		return err
	case <-time.After(closeTimeout):
		return ErrCloseTimeout
	}
}

func (d *PebbleDisk) serveWrites() {
	for request := range d.requests {
		err := d.Commit(request.batch)
		d.post(func() { request.done(err) })
	}
	d.closed <- errors.Join(d.database.Close(), d.lineage.CloseMarker())
}

// pebbleLogger sends Pebble's messages to a structured logger.
type pebbleLogger struct{ fileSystem *guardedFS }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.fileSystem.logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.fileSystem.logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// fatalError is the value of a panic of Fatalf.
type fatalError struct{ error }

// Fatalf reports a state in which Pebble must not continue.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fatalError{l.fileSystem.haltOnError(fmt.Errorf(format, arguments...))})
}
