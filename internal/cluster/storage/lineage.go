package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// lineageKey holds the lineage and the number of synchronous writes in it, both big-endian.
	lineageKey        = "\xfflineage"
	lineageRecordSize = 16
)

// Marker is a small file by which a store keeps its lineage across restarts of the process. It must belong to one
// store and must never be copied or restored with it: use a directory such as /run. The zero value is no marker.
type Marker struct {
	Path string
}

// PrepareDependentMarker returns the marker at path for another store of the server whose ranges are in d. If d has a
// new lineage, that store gets one too. The call must precede the first write to d.
func (d *PebbleDisk) PrepareDependentMarker(path string) (Marker, error) {
	if isNewLineage := d.lineage.syncCount == 0; isNewLineage {
		return Marker{Path: path}, os.WriteFile(path, nil, 0o600)
	}
	return Marker{Path: path}, nil
}

// LineageTracker proves that a store is not an old copy. Every synchronous write increments a
// counter in the store, and then copies it, with the kernel's boot ID, to a marker file outside the
// store. A store whose counter has reached the marker's has lost nothing. The marker is never
// synced: it is valid only until the next reboot, while the page cache is intact.
type LineageTracker struct {
	id        uint64
	syncCount uint64
	// marker is nil unless AttachMarker has succeeded.
	marker       *os.File
	kernelBootID []byte
}

// NewLineageTracker returns a tracker with a new lineage.
func NewLineageTracker() *LineageTracker { return &LineageTracker{id: rand.Uint64() | 1} }

// Lineage implements Disk. Without AttachMarker, every OpenPebble starts a new lineage.
func (d *PebbleDisk) Lineage() uint64 { return d.lineage.Lineage() }

// AttachMarker must directly follow OpenPebble.
func (d *PebbleDisk) AttachMarker(marker Marker) error {
	return d.lineage.AttachMarker(d.database, marker)
}

// Lineage is Disk.Lineage.
func (t *LineageTracker) Lineage() uint64 { return t.id }

// AttachMarker continues the lineage of database if marker proves it. It must precede CommitBatch.
func (t *LineageTracker) AttachMarker(database *pebble.DB, marker Marker) error {
	if marker.Path == "" {
		return nil
	}
	kernelBootID, err := readKernelBootID()
	if err != nil {
		return fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	file, err := os.OpenFile(marker.Path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open lineage marker: %w", err)
	}
	marked, err := io.ReadAll(file)
	if err != nil {
		return errors.Join(fmt.Errorf("read lineage marker: %w", err), file.Close())
	}
	t.marker, t.kernelBootID = file, kernelBootID
	if stored, closer, err := database.Get([]byte(lineageKey)); err == nil {
		defer closer.Close()
		t.continueIfProven(stored, marked)
	}
	return nil
}

func (t *LineageTracker) continueIfProven(stored, marked []byte) {
	marked, isSameBoot := bytes.CutSuffix(marked, t.kernelBootID)
	if !isSameBoot || len(marked) != lineageRecordSize || len(stored) != lineageRecordSize {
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
	if err := database.Apply(batch, pebble.Sync); err != nil || t.marker == nil {
		return err
	}
	_, err := t.marker.WriteAt(append(record, t.kernelBootID...), 0)
	return err
}

// CloseMarker closes the marker's file, if there is one.
func (t *LineageTracker) CloseMarker() error {
	if t.marker == nil {
		return nil
	}
	return t.marker.Close()
}
