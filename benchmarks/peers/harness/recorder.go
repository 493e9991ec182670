package harness

import (
	"slices"
	"sync"
	"time"
)

// Recorder verifies the frames that one client receives. It is safe for concurrent use.
type Recorder struct {
	mutex         sync.Mutex
	expectedGroup uint32
	// firstSequence starts the current burst. Earlier frames are verified but not recorded.
	firstSequence uint32
	nextSequence  uint32
	// delays has an element for each delivered frame of the current burst.
	delays []time.Duration
	// invalidCount counts altered, misrouted, duplicated and reordered frames in all bursts.
	invalidCount int
}

// RecordFrames verifies and records one or more concatenated frames that were received now.
func (r *Recorder) RecordFrames(frames []byte) {
	now := time.Since(clockOrigin)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for frame := range slices.Chunk(frames, FrameSize) {
		header, isIntact := verifyFrame(frame)
		if !isIntact || header.group != r.expectedGroup || header.sequence < r.nextSequence {
			r.invalidCount++
			continue
		}
		r.nextSequence = header.sequence + 1
		if header.sequence >= r.firstSequence {
			r.delays = append(r.delays, now-header.captureTime)
		}
	}
}

// RecordInvalidMessage counts a message that the system's client could not accept.
func (r *Recorder) RecordInvalidMessage() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.invalidCount++
}

func (r *Recorder) startBurst(next burst) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstSequence = uint32(next.firstSequence)
	r.delays = make([]time.Duration, 0, next.frameCount)
}

func (r *Recorder) getRecords() (delays []time.Duration, invalidCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.delays, r.invalidCount
}
