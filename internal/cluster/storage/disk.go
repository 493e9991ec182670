// Package storage is a server's durable key-value store behind an asynchronous interface, so that
// disk I/O never blocks the event loop. PebbleDisk is the production implementation; MemoryDisk
// serves the simulator.
package storage

// Disk is an ordered key-value store. All calls and callbacks run on the machine's goroutine.
// Keys that start with the byte 0xff are reserved.
type Disk interface {
	// Load visits every pair in key order, and blocks. It is for startup, before any Write.
	// The slices are valid only during the call of visit.
	Load(visit func(key, value []byte) error) error
	// Commit applies batch and blocks until it is done. It is for startup, before any Write.
	Commit(batch *Batch) error
	// Write starts to apply batch and returns at once. The caller starts no other Write and does
	// not modify batch until done has run. After an error the batch may or may not have been
	// applied, and the caller repeats it.
	Write(batch *Batch, done func(error))
	// Lineage returns a nonzero number that stays the same across restarts only as long as the
	// store provably holds every synchronous write that completed on it. A restored copy, and any
	// store for which there is no proof, has a new lineage.
	Lineage() uint64
	// Fault returns why the store takes no writes, or nil. It does not block.
	Fault() error
}

// Batch is a list of changes that are applied in order and atomically. The zero value is empty.
type Batch struct {
	// Sync makes this batch and all earlier ones durable before the write completes.
	Sync       bool
	operations []operation
	byteCount  int
}

type operation struct {
	key, value []byte
	isDeletion bool
}

// Put sets key to value. The batch retains both slices.
func (b *Batch) Put(key, value []byte) {
	b.operations = append(b.operations, operation{key: key, value: value})
	b.byteCount += len(key) + len(value)
}

// Delete removes key, which need not exist. The batch retains the slice.
func (b *Batch) Delete(key []byte) {
	b.operations = append(b.operations, operation{key: key, isDeletion: true})
	b.byteCount += len(key)
}

// Recycle returns an empty batch that reuses the memory of b, unless that is large. b must not be used again.
func (b *Batch) Recycle() Batch {
	const maxRecycledOperations = 1024
	if cap(b.operations) > maxRecycledOperations {
		return Batch{}
	}
	clear(b.operations)
	return Batch{operations: b.operations[:0]}
}

// IsEmpty reports whether the batch has no changes.
func (b *Batch) IsEmpty() bool { return len(b.operations) == 0 }

// ByteCount returns the total size of the batch's keys and values.
func (b *Batch) ByteCount() int { return b.byteCount }
