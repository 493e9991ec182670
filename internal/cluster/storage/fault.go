package storage

import (
	"errors"
	"syscall"
	"time"
)

// stallTimeout is the duration of one write from which Fault reports it.
const stallTimeout = 2 * time.Second

var errStalled = errors.New("a write does not complete")

// Fault implements Disk. It also covers the store's background work.
func (d *PebbleDisk) Fault() error {
	if err := d.fileSystem.getFault(); err != nil {
		return err
	}
	if err := d.markerErr.Load(); err != nil {
		return *err
	}
	if startedAt := d.commitStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > stallTimeout {
		return errStalled
	}
	return nil
}

// Fault implements Disk.
func (d *MemoryDisk) Fault() error {
	switch {
	case d.isFull:
		return syscall.ENOSPC
	case d.isStalled:
		return errStalled
	default:
		return nil
	}
}

// Store is an open Disk or Table.
type Store interface {
	Disk
	Table
	Close() error
}

// FailedStore stands in for a store that did not open. It is empty, and refuses every write with Err.
type FailedStore struct{ Err error }

// Load implements Disk.
func (FailedStore) Load(func(key, value []byte) error) error { return nil }

// Commit implements Disk.
func (s FailedStore) Commit(*Batch) error { return s.Err }

// Write implements Disk.
func (s FailedStore) Write(_ *Batch, done func(error)) { done(s.Err) }

// Lineage implements Disk. No write ever completes, so none can be lost.
func (FailedStore) Lineage() uint64 { return 1 }

// Fault implements Disk.
func (s FailedStore) Fault() error { return s.Err }

// Get implements Table.
func (FailedStore) Get([]byte) ([]byte, error) { return nil, nil }

// Scan implements Table.
func (FailedStore) Scan(Bounds, func(key, value []byte) bool) error { return nil }

// Close implements Store.
func (FailedStore) Close() error { return nil }
