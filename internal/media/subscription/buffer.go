// Package subscription is the receiving side of a group's media tree: the subscription to its parents,
// the buffer of recent frames, and loss repair. Handsets and fan-out servers share it.
package subscription

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/repair"
)

const (
	// PlayoutDeadline is the age at which a frame is lost. It leaves 15 ms of the promised 400 ms
	// for the error of the estimated capture time.
	PlayoutDeadline = 385 * time.Millisecond
	// BurstTimeout ends a burst whose talker has disappeared.
	BurstTimeout = 3 * time.Second

	// minPause is the interruption of the capture from which a listener may probe its parents before the next batch
	// arrives. It would notice a failure after that probe only a second later.
	minPause = probeSilence - 4*wire.FrameDuration
	// slotCount also limits a talker's rate, to slotCount frames per PlayoutDeadline.
	slotCount = 32
	// minExpiryGain exceeds the difference between the clock uncertainties of two healthy paths.
	minExpiryGain = 60 * time.Millisecond
)

// Origin says how a frame reached this node. The values are bit flags.
type Origin uint8

// The origins of a frame.
const (
	FromTalker Origin = 1 << iota
	FromParent
	FromRelay
)

// Span is the sequence numbers from First up to, but not including, End. The end of a burst
// counts as one more frame after its last.
type Span struct{ First, End uint32 }

// SpanFrom returns the span of first and everything after it.
func SpanFrom(first uint32) Span { return Span{first, 2 * wire.SequenceLimit} }

// IsEmpty reports whether the span contains nothing.
func (s Span) IsEmpty() bool { return s.End <= s.First }

// SelectCopy returns the part of a span of missing frames that attempt copies.
func (s Span) SelectCopy(attempt repair.Attempt) Span {
	first := min(s.First+attempt.SkippedCount, s.End-1)
	return Span{first, min(first+attempt.FrameCount, s.End)}
}

// extend adds a sequence number that is above all those of the span.
func (s *Span) extend(sequence uint32) {
	if s.IsEmpty() {
		s.First = sequence
	}
	s.End = sequence + 1
}

// Slot is a buffered frame.
type Slot struct {
	wire.Frame
	Arrival  clock.Time
	Sequence uint32
	// Origin is that of the first copy.
	Origin     Origin
	allOrigins Origin
}

// GetDeadline returns the first instant at which frame may be neither forwarded nor played.
func GetDeadline(frame *wire.Frame) clock.Time {
	if mutation.IsRemoved(mutation.FrameExpiry) {
		return clock.Never
	}
	return min(frame.Expiry, frame.Capture.Add(PlayoutDeadline))
}

// Insertion says what a batch added to a Buffer.
type Insertion struct {
	// StartsBurst is set for the first batch of a higher token.
	StartsBurst bool
	// Resumes is set for the first new frames after the talker has paused, or after BurstTimeout.
	Resumes bool
	New     Span
	// NewFromOrigin also covers frames that had arrived only from other origins.
	NewFromOrigin Span
}

// Buffer orders and deduplicates the recent frames of a group, and is its token fence. One burst
// suffices, because a hold starts only after all frames of the previous one have expired.
// The zero value is an empty buffer.
type Buffer struct {
	// burst holds the fields that all batches of the burst share, and scratch space for encoding.
	burst        wire.FrameBatch
	slots        []Slot
	nextSequence uint32
	// lastCapture and lastDeadline are those of the frame before nextSequence.
	lastCapture, lastDeadline clock.Time
	lastArrival               clock.Time
	maxExpiry                 clock.Time
	endOrigins                Origin
	// hasPaused says that a frame was captured minPause late, and that none has been stored since.
	hasPaused bool
}

// Burst returns the token, talker, priority and packetization of the latest burst.
func (b *Buffer) Burst() *wire.FrameBatch { return &b.burst }

// NextSequence returns the sequence number after the highest one seen.
func (b *Buffer) NextSequence() uint32 { return b.nextSequence }

// HasEnded reports whether NextSequence is the burst's frame count.
func (b *Buffer) HasEnded() bool { return b.endOrigins != 0 }

// LastArrival returns when the burst last made progress.
func (b *Buffer) LastArrival() clock.Time { return b.lastArrival }

// MaxExpiry returns the latest expiry of any frame that has been stored.
func (b *Buffer) MaxExpiry() clock.Time { return b.maxExpiry }

// FindPlayable returns the first frame at or after sequence whose deadline has not passed, or nil.
func (b *Buffer) FindPlayable(now clock.Time, sequence uint32) *Slot {
	for sequence = max(sequence, b.nextSequence-min(b.nextSequence, slotCount)); sequence < b.nextSequence; sequence++ {
		slot := &b.slots[sequence%slotCount]
		if slot.allOrigins != 0 && slot.Sequence == sequence && now < GetDeadline(&slot.Frame) {
			return slot
		}
	}
	return nil
}

// ExtendRun widens span by the adjacent frames that have arrived from origin.
func (b *Buffer) ExtendRun(span Span, origin Origin) Span {
	hasFrame := func(sequence uint32) bool {
		slot := &b.slots[sequence%slotCount]
		isEnd := sequence == b.nextSequence && b.endOrigins&origin != 0
		return isEnd || slot.Sequence == sequence && slot.allOrigins&origin != 0
	}
	for span.First > 0 && hasFrame(span.First-1) {
		span.First--
	}
	for hasFrame(span.End) {
		span.End++
	}
	return span
}

// HasCapacity reports whether a frame can be stored without displacing one that is still needed.
func (b *Buffer) HasCapacity(now clock.Time, sequence uint32) bool {
	if b.slots == nil {
		return true
	}
	slot := &b.slots[sequence%slotCount]
	return slot.allOrigins == 0 || slot.Sequence == sequence ||
		slot.Sequence < sequence && now.Sub(slot.Capture) >= PlayoutDeadline
}

// Insert copies the frames of batch, whose times must be on the local clock. It ignores batches of
// a lower token, duplicates, and frames past their deadline.
func (b *Buffer) Insert(now clock.Time, batch *wire.FrameBatch, origin Origin) (insertion Insertion) {
	if batch.Token < max(b.burst.Token, 1) {
		return insertion
	}
	if batch.Token > b.burst.Token {
		b.startBurst(now, batch)
		insertion.StartsBurst = true
	}
	for index := range batch.Frames {
		b.insertFrame(now, batch.FirstSequence+uint32(index), &batch.Frames[index], origin, &insertion)
	}
	if batch.Flags&wire.BatchEndsBurst != 0 && batch.EndSequence() >= b.nextSequence {
		if !b.HasEnded() {
			b.nextSequence = batch.EndSequence()
		}
		insertion.record(b.nextSequence, &b.endOrigins, origin)
	}
	if !insertion.New.IsEmpty() {
		insertion.Resumes = b.hasPaused || now.Sub(b.lastArrival) >= BurstTimeout
		b.lastArrival, b.hasPaused = now, false
		b.burst.FramesPerDatagram = batch.FramesPerDatagram
	}
	return insertion
}

func (b *Buffer) startBurst(now clock.Time, batch *wire.FrameBatch) {
	b.burst.Group, b.burst.Token, b.burst.Priority = batch.Group, batch.Token, batch.Priority
	b.burst.Talker, b.burst.Flags = append(b.burst.Talker[:0], batch.Talker...), batch.Flags&wire.BatchIsOrder
	b.nextSequence, b.endOrigins, b.lastArrival, b.hasPaused = 0, 0, now, false
	b.lastCapture, b.lastDeadline = now, now.Add(PlayoutDeadline)
	if b.slots == nil {
		b.slots = make([]Slot, slotCount)
	}
	for index := range b.slots {
		b.slots[index].allOrigins = 0
	}
}

func (b *Buffer) insertFrame(now clock.Time, sequence uint32, frame *wire.Frame, origin Origin, insertion *Insertion) {
	if !b.HasCapacity(now, sequence) || b.HasEnded() && sequence >= b.nextSequence {
		return
	}
	if sequence >= b.nextSequence {
		expectedCapture := b.lastCapture.Add(time.Duration(sequence+1-b.nextSequence) * wire.FrameDuration)
		b.hasPaused = b.hasPaused || frame.Capture.Sub(expectedCapture) >= minPause
		b.nextSequence, b.lastCapture = sequence+1, frame.Capture
		b.lastDeadline = min(frame.Expiry, frame.Capture.Add(PlayoutDeadline))
	}
	if now >= GetDeadline(frame) {
		return
	}
	slot := &b.slots[sequence%slotCount]
	// A session with an imprecise clock offset shortens the lifetime of its copy. A more precise copy
	// replaces it and counts as new, so that the subscribers receive it too.
	hasLaterExpiry := frame.Expiry.Sub(slot.Expiry) > minExpiryGain &&
		GetDeadline(frame).Sub(GetDeadline(&slot.Frame)) > minExpiryGain
	if slot.allOrigins == 0 || slot.Sequence != sequence || hasLaterExpiry {
		copied := wire.Frame{
			Capture: frame.Capture, Expiry: frame.Expiry, Payload: append(slot.Payload[:0], frame.Payload...),
		}
		*slot = Slot{Frame: copied, Arrival: now, Sequence: sequence, Origin: origin}
		b.maxExpiry = max(b.maxExpiry, frame.Expiry)
	}
	insertion.record(sequence, &slot.allOrigins, origin)
}

func (i *Insertion) record(sequence uint32, seenOrigins *Origin, origin Origin) {
	if *seenOrigins == 0 {
		i.New.extend(sequence)
	}
	if *seenOrigins&origin == 0 {
		i.NewFromOrigin.extend(sequence)
	}
	*seenOrigins |= origin
}
