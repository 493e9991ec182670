package repair

import (
	"time"

	"ringtalk/internal/base/clock"
)

// The sizes on the link, in bytes. Every frame counts as one of 24 kbit/s, so that the budget is
// proportional to the bit rate of the audio.
const (
	probeSize      = 64
	copyHeaderSize = 108
	frameSize      = 68
	// maxFrameCount is the most frames that have not passed their deadline.
	maxFrameCount = 16
)

// LinkClass selects the size of a Budget. Every size repairs every kind of link: the wrong one costs a few
// frames of a burst that is missed anyway.
type LinkClass uint8

// The values of LinkClass.
const (
	// UnknownDownlink has shown neither stalls nor losses. Its reserve suffices for one final phase toward two parents,
	// and a recovery phase may follow.
	UnknownDownlink LinkClass = iota
	// UnknownBlind is such a link for a sender that repeats without a request: a talker, or a server at a burst's start.
	UnknownBlind
	// Dropping has lost datagrams. Its surplus also suffices for the attempts after a final phase, in several groups.
	Dropping
	// QueueingDownlink has recently stalled and lost little since, so its next long silence is probably a stall too.
	// Its reserve suffices for one final phase.
	QueueingDownlink
	// QueueingBlind is such a link for a sender that repeats without a request.
	QueueingBlind
)

// budgetSizes has the bytes that any attempt may use, and the further ones that only final phases may.
var budgetSizes = [...]struct{ surplus, reserve int }{
	UnknownDownlink:  {2500, 6500},
	UnknownBlind:     {2500, 4000},
	Dropping:         {50_000, 11_000},
	QueueingDownlink: {800, 5500},
	QueueingBlind:    {800, 1200},
}

// Budget bounds the bytes that attempts may add to the queue of one direction of a link. The zero value is full.
type Budget struct {
	Class      LinkClass
	spentBytes int
	// nextRecoveryTrainAt is when the latest recovery phase with a train ends.
	nextRecoveryTrainAt clock.Time
}

// Refill records that the link's queue is empty, because a datagram has crossed it in time.
func (b *Budget) Refill() { b.spentBytes = 0 }

// TryCharge counts a copy of frameCount frames, unless it returns false because the surplus is used up.
func (b *Budget) TryCharge(frameCount uint32) bool {
	if !b.HasSurplus() {
		return false
	}
	b.charge(0, frameCount)
	return true
}

func (b *Budget) charge(probeCount int, frameCount uint32) {
	b.spentBytes += probeCount * probeSize
	if frameCount > 0 {
		b.spentBytes += copyHeaderSize + int(min(frameCount, maxFrameCount))*frameSize
	}
}

func (b *Budget) getRemainingBytes() int {
	return budgetSizes[b.Class].surplus + budgetSizes[b.Class].reserve - b.spentBytes
}

// getMaxCopyLateness returns how long after the last useful instant attempts have copies. On a link that is known to
// drop, they also use a short interval between two outages.
func (b *Budget) getMaxCopyLateness() time.Duration {
	if b.Class == Dropping {
		return 2 * maxOutageLateness
	}
	return maxOutageLateness
}

func (b *Budget) isQueueing() bool { return b.Class == QueueingDownlink || b.Class == QueueingBlind }

// HasSurplus reports whether few bytes of attempts can be in the link's queue.
func (b *Budget) HasSurplus() bool { return b.spentBytes < budgetSizes[b.Class].surplus }
