package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// maxInputLag is how far a gateway's frames may lag before it counts as stalled.
const maxInputLag = 100 * time.Millisecond

// backlog is the speech of one hold that a gateway has received and not sent; see Handset.SetBacklog.
type backlog struct {
	firstSequence uint32
	frames        [][]byte
	// readUntil is the time up to which the gateway has read its input.
	readUntil clock.Time
}

// openBurst is the recording of a hold that ended while its gateway was stalled.
type openBurst struct {
	// frameLimit is the duration of the hold in frames.
	frameCount, frameLimit int
}

// SetBacklog declares the captured frames of the hold in group from firstSequence on, and retains frames. If the
// hold ends before SendFrame has taken them all, the others are added to its recording. After an event with
// IsBurstOpen it adds those that fit the hold's duration, until Release. Empty frames report a frame interval
// without input.
func (h *Handset) SetBacklog(group string, firstSequence uint32, frames [][]byte) {
	c, err := h.findJoinedCall(group)
	if err != nil {
		return
	}
	declared := &backlog{firstSequence: firstSequence, frames: frames, readUntil: c.getTime()}
	if open := c.getOpenPress(); open != nil {
		if open.backlog != nil {
			declared.readUntil = open.backlog.readUntil
		}
		if len(frames) == 0 {
			declared.observeFrame(c.getTime())
		}
		open.backlog = declared
		if open.phase == phaseHolding {
			h.recordings.SetBacklog(c.group, declared.listFramesFrom(c.sender.batch.FirstSequence))
		}
	} else if burst := c.openBurst; burst != nil {
		for _, payload := range declared.listFramesFrom(uint32(burst.frameCount)) {
			if burst.frameCount < burst.frameLimit {
				h.recordings.AddFrame(c.group, payload)
				burst.frameCount++
			}
		}
	}
}

// listFramesFrom returns nil unless b has the frame with sequence. b may be nil, as in the other methods.
func (b *backlog) listFramesFrom(sequence uint32) [][]byte {
	if b == nil || sequence-b.firstSequence >= uint32(len(b.frames)) {
		return nil
	}
	return b.frames[sequence-b.firstSequence:]
}

// observeFrame advances readUntil by two frames: the first frames after a stall do not show that all input has
// been read, and lost packets must not add up to a stall.
func (b *backlog) observeFrame(now clock.Time) {
	if b != nil {
		b.readUntil = min(now, b.readUntil.Add(2*wire.FrameDuration))
	}
}

// mayLackFrames reports whether the gateway may have unread input from before holdEnd.
func (b *backlog) mayLackFrames(holdEnd clock.Time) bool {
	return b != nil && holdEnd.Sub(b.readUntil) > maxInputLag
}

// endOpenBurst states the end of the open burst, if there is one.
func (c *call) endOpenBurst() {
	if c.openBurst != nil {
		c.openBurst = nil
		c.handset.recordings.EndHold(c.group, true)
	}
}
