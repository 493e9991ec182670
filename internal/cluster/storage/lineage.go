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

// lineageTracker proves that a store is not an old copy. Every synchronous write increments a
// counter in the store, and then copies it, with the kernel's boot ID, to a marker file outside the
// store. A store whose counter has reached the marker's has lost nothing. The marker is never
// synced: it is valid only until the next reboot, while the page cache is intact.
type lineageTracker struct {
	id        uint64
	syncCount uint64
	// marker is nil unless AttachMarker has succeeded.
	marker       *os.File
	kernelBootID []byte
}

func newLineageTracker() *lineageTracker { return &lineageTracker{id: rand.Uint64() | 1} }

// Lineage implements Disk. Without AttachMarker, every OpenPebble starts a new lineage.
func (d *PebbleDisk) Lineage() uint64 { return d.lineage.id }

// AttachMarker lets the store keep its lineage across restarts of the process, by means of a small
// file at path. It must directly follow OpenPebble. The file must belong to this store alone and
// must never be copied or restored with it: use a directory such as /run.
func (d *PebbleDisk) AttachMarker(path string) error {
	kernelBootID, err := readKernelBootID()
	if err != nil {
		return fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open lineage marker: %w", err)
	}
	marked, err := io.ReadAll(file)
	if err != nil {
		return errors.Join(fmt.Errorf("read lineage marker: %w", err), file.Close())
	}
	d.lineage.marker, d.lineage.kernelBootID = file, kernelBootID
	if stored, closer, err := d.database.Get([]byte(lineageKey)); err == nil {
		defer closer.Close()
		d.lineage.continueIfProven(stored, marked)
	}
	return nil
}

func (t *lineageTracker) continueIfProven(stored, marked []byte) {
	marked, isSameBoot := bytes.CutSuffix(marked, t.kernelBootID)
	if !isSameBoot || len(marked) != lineageRecordSize || len(stored) != lineageRecordSize {
		return
	}
	id, syncCount := binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[8:])
	if id == binary.BigEndian.Uint64(marked) && syncCount >= binary.BigEndian.Uint64(marked[8:]) {
		t.id, t.syncCount = id, syncCount
	}
}

// commitBatch commits batch synchronously. The marker is updated before the write is acknowledged.
func (t *lineageTracker) commitBatch(batch *pebble.Batch) error {
	t.syncCount++
	record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.id), t.syncCount)
	if err := batch.Set([]byte(lineageKey), record, nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil || t.marker == nil {
		return err
	}
	_, err := t.marker.WriteAt(append(record, t.kernelBootID...), 0)
	return err
}

func (t *lineageTracker) closeMarker() error {
	if t.marker == nil {
		return nil
	}
	return t.marker.Close()
}
