// Package archive is one server's durable store of recordings: audio in append-only segments, and an
// ordered index of bursts and reports. An Archive blocks, so it runs in the workers of its Volume.
// DiskVolume is the production implementation; MemoryVolume serves the simulator.
package archive

import "ringtalk/internal/base/wire"

// Volume is the storage under an Archive. RunWrite and RunRead belong to the machine's goroutine. The
// other methods may block, and are called from the work that those two run.
type Volume interface {
	// RunWrite runs work on the only writer, and then done on the machine's goroutine. The caller
	// starts no other write until done has run.
	RunWrite(work, done func())
	// RunRead is like RunWrite for work that changes nothing, and does not wait for the writer. It
	// reports false, and runs nothing, if too many reads are pending.
	RunRead(work, done func()) bool

	// Open makes the volume usable unless it is. After an error, the other methods return errors too.
	// It runs on the writer.
	Open() error
	// Lineage is storage.Disk.Lineage for the index. It runs on the writer, after Open has succeeded.
	Lineage() uint64
	// MergeConfirmedPeers adds peers to the servers that have replaced the copies of a volume which does not open, and
	// returns all of them. The set outlasts a restart, but neither a new lineage nor a successful Open. It runs on the
	// writer.
	MergeConfirmedPeers(peers []wire.ID) []wire.ID
	// Get returns a copy of the value of key, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// Scan visits the pairs with lower <= key < upper until visit returns false. The slices are valid
	// only during the call of visit.
	Scan(lower, upper []byte, order Order, visit func(key, value []byte) bool) error
	// Commit applies changes in order, atomically and durably. It does not retain them.
	Commit(changes []Change) error

	// AppendSegment durably appends parts to a segment, which it creates if necessary.
	AppendSegment(name string, parts [][]byte) (offset int64, err error)
	ReadSegment(name string, offset int64, size int) ([]byte, error)
	ListSegments() ([]string, error)
	RemoveSegment(name string) error
	// DiscardRanges replaces parts of a segment by zeros, and frees their space if the file system can.
	DiscardRanges(name string, ranges []ByteRange) error
	// MeasureFreeBytes returns the free space less that which the ranges need, or zero.
	MeasureFreeBytes() int64
}

// ByteRange is the offsets with Start <= offset < End.
type ByteRange struct{ Start, End int64 }

// Order is the direction of a scan.
type Order bool

// The directions of a scan.
const (
	Ascending  Order = false
	Descending Order = true
)

// Change sets Key to Value, or deletes it if Value is nil.
type Change struct{ Key, Value []byte }
