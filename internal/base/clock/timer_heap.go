package clock

// heapArity of 4 halves the depth of a binary heap, and so the number of timers that a move touches.
const heapArity = 4

// heapEntry repeats the sort key, so that comparisons do not load thousands of scattered timers.
type heapEntry struct {
	deadline Time
	armOrder uint64
	timer    *Timer
}

func (e heapEntry) precedes(other heapEntry) bool {
	return e.deadline < other.deadline || (e.deadline == other.deadline && e.armOrder < other.armOrder)
}

// timerHeap is a min-heap that keeps each timer's heapIndex current.
type timerHeap []heapEntry

func (h *timerHeap) remove(index int) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = heapEntry{}
	if *h = (*h)[:lastIndex]; index < lastIndex {
		h.replace(index, last)
	}
}

// replace overwrites the entry at index and restores the heap order.
func (h timerHeap) replace(index int, entry heapEntry) {
	for parent := (index - 1) / heapArity; index > 0 && entry.precedes(h[parent]); parent = (index - 1) / heapArity {
		h.store(index, h[parent])
		index = parent
	}
	for child := h.findEarliestChild(index); child < len(h) &&
		h[child].precedes(entry); child = h.findEarliestChild(index) {
		h.store(index, h[child])
		index = child
	}
	h.store(index, entry)
}

// findEarliestChild returns an index of at least len(h) for a leaf.
func (h timerHeap) findEarliestChild(index int) int {
	earliest := index*heapArity + 1
	for child, end := earliest+1, min(earliest+heapArity, len(h)); child < end; child++ {
		if h[child].precedes(h[earliest]) {
			earliest = child
		}
	}
	return earliest
}

func (h timerHeap) store(index int, entry heapEntry) {
	h[index], entry.timer.heapIndex = entry, index
}
