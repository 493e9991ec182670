package repair

// The sizes on the link, in bytes. Every frame counts as one of 24 kbit/s, so that the budget is
// proportional to the bit rate of the audio.
const (
	probeSize      = 64
	copyHeaderSize = 108
	frameSize      = 68
	// maxFrameCount is the most frames that have not passed their deadline.
	maxFrameCount = 16
)

const (
	// reserveSize is the part of a budget that only final phases may use. It suffices for two of them,
	// in two groups or toward two parents.
	reserveSize = 11_000
	// smallUplinkReserveSize replaces it on an uplink that may queue, where each byte delays every listener.
	smallUplinkReserveSize = 3000
	// smallSurplusSize suffices for the attempts before a final phase, and largeSurplusSize also for those after it.
	smallSurplusSize = 2500
	largeSurplusSize = 20_000
)

// Budget bounds the bytes that attempts may add to the queue of one direction of a link. The zero
// value is a full, small budget.
type Budget struct {
	// IsLarge suits a link whose latest long silence was a loss. Either size repairs both kinds of link:
	// the wrong one costs a few frames of a burst that is missed anyway.
	IsLarge    bool
	IsUplink   bool
	spentBytes int
}

// Refill records that the link's queue is empty, because a datagram has crossed it in time.
func (b *Budget) Refill() { b.spentBytes = 0 }

// TryCharge counts a copy of frameCount frames, unless it returns false because the surplus is used up.
func (b *Budget) TryCharge(frameCount uint32) bool {
	if !b.hasSurplus() {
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
	if b.IsLarge {
		return reserveSize + largeSurplusSize - b.spentBytes
	}
	if b.IsUplink {
		return smallUplinkReserveSize + smallSurplusSize - b.spentBytes
	}
	return reserveSize + smallSurplusSize - b.spentBytes
}

func (b *Budget) hasSurplus() bool {
	return b.spentBytes < smallSurplusSize || b.IsLarge && b.spentBytes < largeSurplusSize
}
