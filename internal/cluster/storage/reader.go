package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Table is an ordered key-value store with blocking calls, for data that is too large to load.
// Its writes must be synchronous.
type Table interface {
	// Get returns the value of key, or nil if there is none.
	Get(key []byte) ([]byte, error)
	// Scan visits the pairs in bounds until visit returns false. The slices are valid only during the call.
	Scan(bounds Bounds, visit func(key, value []byte) bool) error
	Commit(batch *Batch) error
	// Lineage is Disk.Lineage.
	Lineage() uint64
	// Fault is Disk.Fault. Any goroutine may call it.
	Fault() error
}

// Bounds selects the keys from Lower up to, but excluding, Upper.
type Bounds struct {
	Lower, Upper []byte
	IsDescending bool
}

// Get implements Table.
func (d *PebbleDisk) Get(key []byte) ([]byte, error) {
	value, closer, err := d.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// Scan implements Table.
func (d *PebbleDisk) Scan(bounds Bounds, visit func(key, value []byte) bool) error {
	return ScanDatabase(d.database, bounds, visit)
}

// ScanDatabase is Table.Scan for any Pebble store. It visits no pair whose value could not be read.
func ScanDatabase(database pebble.Reader, bounds Bounds, visit func(key, value []byte) bool) error {
	if bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
		return nil
	}
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: bounds.Lower, UpperBound: bounds.Upper})
	if err != nil {
		return err
	}
	seekStart, advance := iterator.First, iterator.Next
	if bounds.IsDescending {
		seekStart, advance = iterator.Last, iterator.Prev
	}
	for isValid := seekStart(); isValid; isValid = advance() {
		// Close returns the error.
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return iterator.Close()
}

// Get implements Table.
func (d *MemoryDisk) Get(key []byte) ([]byte, error) { return d.durable[string(key)], nil }

// Scan implements Table.
func (d *MemoryDisk) Scan(bounds Bounds, visit func(key, value []byte) bool) error {
	var keys []string
	for key := range d.durable {
		if key >= string(bounds.Lower) && key < string(bounds.Upper) {
			keys = append(keys, key)
		}
	}
	if slices.Sort(keys); bounds.IsDescending {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if !visit([]byte(key), d.durable[key]) {
			break
		}
	}
	return nil
}
