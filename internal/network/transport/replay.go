package transport

const (
	replayWordCount = 16
	// replayWindowSize is how far a counter may be behind the highest one and still be accepted.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow is the sliding bitmap of RFC 6479. The zero value has accepted nothing.
type replayWindow struct {
	highest uint32
	words   [replayWordCount]uint64
}

// countSkipped returns how many counters a new counter leaves out, or -1 if it was left out before.
func (w *replayWindow) countSkipped(counter uint32) int64 {
	if counter < w.highest && counter > 0 {
		return -1
	}
	return max(int64(counter)-int64(w.highest)-1, 0)
}

// accept records counter, and reports whether it is new and within the window.
func (w *replayWindow) accept(counter uint32) bool {
	if counter > w.highest {
		for offset := range min(counter/64-w.highest/64, replayWordCount) {
			w.words[(w.highest/64+1+offset)%replayWordCount] = 0
		}
		w.highest = counter
	} else if w.highest-counter > replayWindowSize {
		return false
	}
	word, bit := &w.words[counter/64%replayWordCount], uint64(1)<<(counter%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
