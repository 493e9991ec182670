package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// lineageKey holds the lineage and the number of synchronous writes in it, both big-endian.
	lineageKey        = "\xfflineage"
	lineageRecordSize = 16
	// markerPathKey holds the path of the marker that the latest synchronous write has updated.
	markerPathKey = lineageKey + "_marker"
)

// durableScope takes the position of the kernel's boot ID in a durable marker.
const durableScope = "every boot"

// Marker is a small file by which a store keeps its lineage. It must belong to one store and must never be copied
// or restored with it. The zero value is no marker.
type Marker struct {
	Path string
	// IsDurable syncs every change, so that the marker is valid after a reboot. Otherwise use a directory such as /run.
	IsDurable bool
	// fileSystem is nil except in tests.
	fileSystem vfs.FS
}

func (m Marker) getFileSystem() vfs.FS { return cmp.Or(m.fileSystem, vfs.Default) }

// Remove deletes the marker, if it exists. Its store then starts a new lineage.
func (m Marker) Remove() error {
	if m.Path == "" {
		return nil
	}
	if err := m.getFileSystem().Remove(m.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return m.syncDirectory()
}

// Replace sets the content of a marker that no LineageTracker uses. A crash may leave it empty.
func (m Marker) Replace(content []byte) error {
	file, err := m.getFileSystem().Create(m.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil && m.IsDurable {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), m.syncDirectory())
}

func (m Marker) syncDirectory() error {
	if !m.IsDurable {
		return nil
	}
	directory, err := m.getFileSystem().OpenDir(filepath.Dir(m.Path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// readScope returns what the marker's content must end with to be valid now.
func (m Marker) readScope() ([]byte, error) {
	if m.IsDurable {
		return []byte(durableScope), nil
	}
	return readKernelBootID()
}

// PrepareDependentMarker returns the marker for another store of the server whose ranges are in d. Its path is that
// of d's marker with suffix. If d has a new lineage, that store gets one too. The call must follow AttachMarker, and
// precede the first write to d.
func (d *PebbleDisk) PrepareDependentMarker(suffix string) (Marker, error) {
	dependent := d.lineage.marker
	dependent.Path += suffix
	if isNewLineage := d.lineage.syncCount == 0; isNewLineage {
		return dependent, dependent.Remove()
	}
	return dependent, nil
}

// LineageTracker proves that a store is not an old copy. Every synchronous write increments a counter in the store,
// and then copies it to a marker file outside the store. A store whose counter has reached the marker's has lost
// nothing. Unless the marker is durable, it is not synced, and is valid only in the boot of the kernel that wrote it.
// spec/marker.pml is the model.
type LineageTracker struct {
	id        uint64
	syncCount uint64
	marker    Marker
	// markerFile is nil unless AttachMarker has succeeded.
	markerFile vfs.File
	scope      []byte
	// unstoredPath, unless nil, is the next value of markerPathKey.
	unstoredPath []byte
}

// NewLineageTracker returns a tracker with a new lineage.
func NewLineageTracker() *LineageTracker { return &LineageTracker{id: rand.Uint64() | 1} }

// Lineage implements Disk. Without AttachMarker, every OpenPebble starts a new lineage.
func (d *PebbleDisk) Lineage() uint64 { return d.lineage.Lineage() }

// AttachMarker must directly follow OpenPebble. It removes the store's previous marker, if that is another. No write
// would update it, so it would later prove a copy from before this run.
func (d *PebbleDisk) AttachMarker(marker Marker) (err error) {
	if marker.Path != "" {
		if marker.Path, err = filepath.Abs(marker.Path); err != nil {
			return err
		}
	}
	previous := Marker{IsDurable: true, fileSystem: marker.fileSystem}
	if stored, closer, err := d.database.Get([]byte(markerPathKey)); err == nil {
		previous.Path = string(stored)
		_ = closer.Close() // It only releases the value.
	}
	if previous.Path != marker.Path {
		d.lineage.unstoredPath = append([]byte{}, marker.Path...)
	}
	if d.lineage.unstoredPath != nil && !isSameFile(previous.Path, marker.Path) {
		if err := previous.Remove(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove the previous lineage marker: %w", err)
		}
	}
	return d.lineage.AttachMarker(d.database, marker)
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// Lineage is Disk.Lineage.
func (t *LineageTracker) Lineage() uint64 { return t.id }

// AttachMarker continues the lineage of database if marker proves it. It must precede CommitBatch.
func (t *LineageTracker) AttachMarker(database *pebble.DB, marker Marker) error {
	if marker.Path == "" {
		return nil
	}
	scope, err := marker.readScope()
	if err != nil {
		return fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	file, err := marker.getFileSystem().OpenReadWrite(marker.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open lineage marker: %w", err)
	}
	marked, err := io.ReadAll(file)
	if err = cmp.Or(err, marker.syncDirectory()); err != nil {
		return errors.Join(fmt.Errorf("read lineage marker: %w", err), file.Close())
	}
	t.marker, t.markerFile, t.scope = marker, file, scope
	if stored, closer, err := database.Get([]byte(lineageKey)); err == nil {
		defer closer.Close()
		t.continueIfProven(stored, marked)
	}
	return nil
}

func (t *LineageTracker) continueIfProven(stored, marked []byte) {
	marked, isInScope := bytes.CutSuffix(marked, t.scope)
	if !isInScope || len(marked) != lineageRecordSize || len(stored) != lineageRecordSize {
		return
	}
	id, syncCount := binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[8:])
	if id == binary.BigEndian.Uint64(marked) && syncCount >= binary.BigEndian.Uint64(marked[8:]) {
		t.id, t.syncCount = id, syncCount
	}
}

// CommitBatch applies batch to database synchronously. It updates the marker before it returns.
func (t *LineageTracker) CommitBatch(database *pebble.DB, batch *pebble.Batch) error {
	t.syncCount++
	record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.id), t.syncCount)
	if err := batch.Set([]byte(lineageKey), record, nil); err != nil {
		return err
	}
	if t.unstoredPath != nil {
		if err := batch.Set([]byte(markerPathKey), t.unstoredPath, nil); err != nil {
			return err
		}
	}
	if err := database.Apply(batch, pebble.Sync); err != nil {
		return err
	}
	if t.unstoredPath = nil; t.markerFile == nil {
		return nil
	}
	// The two syncs cannot overlap: after a power loss, a marker that is ahead would make the store an old copy.
	if _, err := t.markerFile.WriteAt(append(record, t.scope...), 0); err != nil || !t.marker.IsDurable {
		return err
	}
	return t.markerFile.SyncData()
}

// CloseMarker closes the marker's file, if there is one.
func (t *LineageTracker) CloseMarker() error {
	if t.markerFile == nil {
		return nil
	}
	return t.markerFile.Close()
}
