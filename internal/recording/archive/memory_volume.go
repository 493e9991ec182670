package archive

import (
	"bytes"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/RaduBerinde/btreemap"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	btreeDegree           = 16
	memoryVolumeFreeBytes = 1 << 30
)

// MemoryVolume is a deterministic Volume that outlives the machines attached to it. It models latency,
// a stall, a full or failed disk, a restored copy, damaged audio, and a crash between the two steps of a write.
// It is not safe for concurrent use.
type MemoryVolume struct {
	index *btreemap.BTreeMap[[]byte, []byte]
	// segments has the data of each append by its offset.
	segments    map[string][]extent
	scheduler   *clock.Scheduler
	drawLatency func() time.Duration
	isStalled   bool
	isFull      bool
	isReadOnly  bool
	failure     error
	// unsynced is the commit of the write in progress. Its segment data is already durable.
	unsynced       []Change
	finishSync     func()
	syncTimer      *clock.Timer
	lineage        uint64
	confirmedPeers []wire.ID
	// lastLineage is shared by a volume and its clones.
	lastLineage *uint64
}

type extent struct {
	offset int64
	data   []byte
}

// NewMemoryVolume returns an empty volume. Attach must precede its use.
func NewMemoryVolume() *MemoryVolume {
	return &MemoryVolume{
		index: btreemap.New[[]byte, []byte](btreeDegree, bytes.Compare), segments: map[string][]extent{},
		lineage: 1, lastLineage: new(uint64(1)),
	}
}

// Attach binds the volume to the scheduler of a starting machine, which drops the write in progress.
// Each read and each of the two steps of a write takes drawLatency().
func (v *MemoryVolume) Attach(scheduler *clock.Scheduler, drawLatency func() time.Duration) {
	v.scheduler, v.drawLatency, v.unsynced, v.finishSync = scheduler, drawLatency, nil, nil
	v.syncTimer = scheduler.NewTimer(v.completeWrite)
}

// Clone returns a detached copy of the durable contents.
func (v *MemoryVolume) Clone() *MemoryVolume {
	clone := &MemoryVolume{index: v.index.Clone(), segments: map[string][]extent{}, lastLineage: v.lastLineage}
	clone.ResetLineage()
	for name, extents := range v.segments {
		clone.segments[name] = slices.Clone(extents)
	}
	return clone
}

// ResetLineage models a reboot between two runs of a server.
func (v *MemoryVolume) ResetLineage() {
	*v.lastLineage++
	v.lineage, v.confirmedPeers = *v.lastLineage, nil
}

// RemoveLineage models the first start after an upgrade from a release that stores no lineage.
func (v *MemoryVolume) RemoveLineage() {
	v.index.Delete([]byte{lineagePrefix})
	v.index.Delete([]byte{failedPrefix})
	v.ResetLineage()
}

// Lineage implements Volume.
func (v *MemoryVolume) Lineage() uint64 { return v.lineage }

// SetStalled suspends or resumes the completion of writes. Resuming arms a timer of the machine.
func (v *MemoryVolume) SetStalled(isStalled bool) {
	if v.isStalled = isStalled; !isStalled && v.finishSync != nil {
		v.syncTimer.ResetAfter(0)
	}
}

// SetFailure sets the result of Open.
func (v *MemoryVolume) SetFailure(err error) { v.failure = err }

// Open implements Volume.
func (v *MemoryVolume) Open() error {
	if v.failure == nil {
		v.confirmedPeers = nil
	}
	return v.failure
}

// SetFull sets whether the volume has no free space.
func (v *MemoryVolume) SetFull(isFull bool) { v.isFull = isFull }

// SetReadOnly is SetFull for a volume whose index has no space either.
func (v *MemoryVolume) SetReadOnly(isReadOnly bool) { v.isFull, v.isReadOnly = isReadOnly, isReadOnly }

// DamageSegments replaces all audio by zeros.
func (v *MemoryVolume) DamageSegments() {
	for _, extents := range v.segments {
		for index := range extents {
			extents[index].data = make([]byte, len(extents[index].data))
		}
	}
}

// HasNoAudio reports whether the volume has no segment.
func (v *MemoryVolume) HasNoAudio() bool { return len(v.segments) == 0 }

// RunWrite implements Volume.
func (v *MemoryVolume) RunWrite(work, done func()) {
	v.scheduler.AfterFunc(v.drawLatency(), func() {
		work()
		v.finishSync = done
		v.syncTimer.ResetAfter(v.drawLatency())
	})
}

func (v *MemoryVolume) completeWrite() {
	if v.isStalled {
		return
	}
	for _, change := range v.unsynced {
		if change.Value == nil {
			v.index.Delete(change.Key)
		} else {
			v.index.ReplaceOrInsert(change.Key, change.Value)
		}
	}
	done := v.finishSync
	v.unsynced, v.finishSync = nil, nil
	done()
}

// RunRead implements Volume.
func (v *MemoryVolume) RunRead(work, done func()) bool {
	v.scheduler.AfterFunc(v.drawLatency(), func() {
		work()
		done()
	})
	return true
}

// Get implements Volume.
func (v *MemoryVolume) Get(key []byte) ([]byte, error) {
	_, value, _ := v.index.Get(key)
	return value, v.failure
}

// Scan implements Volume.
func (v *MemoryVolume) Scan(lower, upper []byte, order Order, visit func(key, value []byte) bool) error {
	if order == Descending {
		v.index.DescendFunc(btreemap.LT(upper), btreemap.GE(lower), visit)
	} else {
		v.index.AscendFunc(btreemap.GE(lower), btreemap.LT(upper), visit)
	}
	return v.failure
}

// Commit implements Volume. The changes take effect just before the write's done runs.
func (v *MemoryVolume) Commit(changes []Change) error {
	if v.isReadOnly {
		return ErrFull
	}
	for _, change := range changes {
		v.unsynced = append(v.unsynced, Change{bytes.Clone(change.Key), bytes.Clone(change.Value)})
	}
	return nil
}

// AppendSegment implements Volume.
func (v *MemoryVolume) AppendSegment(name string, parts [][]byte) (offset int64, _ error) {
	if v.isFull {
		return 0, syscall.ENOSPC
	}
	if extents := v.segments[name]; len(extents) > 0 {
		offset = extents[len(extents)-1].offset + int64(len(extents[len(extents)-1].data))
	}
	v.segments[name] = append(v.segments[name], extent{offset, slices.Concat(parts...)})
	return offset, nil
}

// ReadSegment implements Volume.
func (v *MemoryVolume) ReadSegment(name string, offset int64, size int) ([]byte, error) {
	extents := v.segments[name]
	index, _ := slices.BinarySearchFunc(extents, offset+1, func(e extent, end int64) int { return int(e.offset - end) })
	if index == 0 || offset+int64(size) > extents[index-1].offset+int64(len(extents[index-1].data)) {
		return nil, ErrDamaged
	}
	return extents[index-1].data[offset-extents[index-1].offset:][:size], nil
}

// ListSegments implements Volume.
func (v *MemoryVolume) ListSegments() ([]string, error) {
	return slices.Sorted(maps.Keys(v.segments)), nil
}

// RemoveSegment implements Volume.
func (v *MemoryVolume) RemoveSegment(name string) error {
	delete(v.segments, name)
	return nil
}

// DiscardRanges implements Volume. It copies the data that it changes, which a clone may share.
func (v *MemoryVolume) DiscardRanges(name string, ranges []ByteRange) error {
	for _, discarded := range ranges {
		for index := range v.segments[name] {
			e := &v.segments[name][index]
			if start, end := max(discarded.Start-e.offset, 0), min(discarded.End-e.offset, int64(len(e.data))); start < end {
				e.data = bytes.Clone(e.data)
				clear(e.data[start:end])
			}
		}
	}
	return nil
}

// RemoveSegmentsBefore removes the segments whose names sort before name.
func (v *MemoryVolume) RemoveSegmentsBefore(name string) error {
	maps.DeleteFunc(v.segments, func(candidate string, _ []extent) bool { return candidate < name })
	return nil
}

// MeasureFreeBytes implements Volume.
func (v *MemoryVolume) MeasureFreeBytes() int64 {
	if v.isFull {
		return 0
	}
	return memoryVolumeFreeBytes
}
