package storage

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"ringtalk/internal/base/clock"
)

// MemoryDisk is a deterministic Disk that outlives the machines attached to it and models a power
// loss, a stall, a full disk and a restored copy. It is not safe for concurrent use.
type MemoryDisk struct {
	durable map[string][]byte
	// unsynced holds the latest change to each key since the last synchronous write.
	unsynced map[string]operation
	lineage  uint64
	// lastLineage is shared by a disk and its clones.
	lastLineage *uint64
	isStalled   bool
	isFull      bool
	drawLatency func() time.Duration
	timer       *clock.Timer
	pending     *writeRequest
	scheduler   *clock.Scheduler
	volumes     []volume
}

type writeRequest struct {
	batch *Batch
	done  func(error)
}

// NewMemoryDisk returns an empty disk. Attach must precede the first Write.
func NewMemoryDisk() *MemoryDisk {
	return &MemoryDisk{
		durable: map[string][]byte{}, unsynced: map[string]operation{}, lineage: 1, lastLineage: new(uint64(1)),
	}
}

// Attach binds the disk to the scheduler of a starting machine. Each Write takes drawLatency().
func (d *MemoryDisk) Attach(scheduler *clock.Scheduler, drawLatency func() time.Duration) {
	d.drawLatency, d.pending = drawLatency, nil
	d.scheduler, d.timer = scheduler, scheduler.NewTimer(d.completeWrite)
}

// Crash drops the write in progress and every unsynced write. A power loss is Crash and ResetLineage.
func (d *MemoryDisk) Crash() {
	d.pending = nil
	clear(d.unsynced)
	d.visitVolumes((*MemoryDisk).Crash)
}

// Clone returns a detached copy of the durable contents, on which a server can later restart.
func (d *MemoryDisk) Clone() *MemoryDisk {
	clone := &MemoryDisk{durable: maps.Clone(d.durable), unsynced: map[string]operation{}, lastLineage: d.lastLineage}
	clone.ResetLineage()
	clone.volumes = d.cloneVolumes()
	return clone
}

// ResetLineage models a reboot between two runs of a server: it loses the proof that the disk is
// not an old copy.
func (d *MemoryDisk) ResetLineage() {
	*d.lastLineage++
	d.lineage = *d.lastLineage
}

// Lineage implements Disk.
func (d *MemoryDisk) Lineage() uint64 { return d.lineage }

// SetStalled suspends or resumes the completion of writes. Resuming arms a timer of the machine.
func (d *MemoryDisk) SetStalled(isStalled bool) {
	d.isStalled = isStalled
	d.visitVolumes(func(other *MemoryDisk) { other.SetStalled(isStalled) })
	if !isStalled && d.pending != nil {
		d.timer.ResetAfter(0)
	}
}

// SetFull makes writes fail with ENOSPC, or succeed again.
func (d *MemoryDisk) SetFull(isFull bool) {
	d.isFull = isFull
	d.visitVolumes(func(other *MemoryDisk) { other.SetFull(isFull) })
}

// ByteCount returns the total size of the durable keys and values.
func (d *MemoryDisk) ByteCount() int {
	total := 0
	for key, value := range d.durable {
		total += len(key) + len(value)
	}
	return total
}

// Load implements Disk. Unsynced writes that no Crash has dropped become durable, as they do when
// Pebble replays its write-ahead log.
func (d *MemoryDisk) Load(visit func(key, value []byte) error) error {
	d.syncChanges()
	for _, key := range slices.Sorted(maps.Keys(d.durable)) {
		if err := visit([]byte(key), d.durable[key]); err != nil {
			return err
		}
	}
	return nil
}

// Commit implements Disk.
func (d *MemoryDisk) Commit(batch *Batch) error {
	if d.isFull {
		return syscall.ENOSPC
	}
	for _, change := range batch.operations {
		d.unsynced[string(change.key)] = change
	}
	if batch.Sync {
		d.syncChanges()
	}
	return nil
}

// Write implements Disk.
func (d *MemoryDisk) Write(batch *Batch, done func(error)) {
	d.pending = &writeRequest{batch, done}
	d.timer.ResetAfter(d.drawLatency())
}

func (d *MemoryDisk) completeWrite() {
	request := d.pending
	if request == nil || d.isStalled {
		return
	}
	d.pending = nil
	request.done(d.Commit(request.batch))
}

func (d *MemoryDisk) syncChanges() {
	for key, change := range d.unsynced {
		if change.isDeletion {
			delete(d.durable, key)
		} else {
			d.durable[key] = change.value
		}
	}
	clear(d.unsynced)
}
