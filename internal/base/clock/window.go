package clock

import "time"

// WindowLimit bounds the sum of some amounts within any one second. The zero value has counted none.
type WindowLimit struct {
	entries []windowEntry
	sum     int
}

type windowEntry struct {
	addedAt Time
	amount  int
}

// TryAdd counts amount and reports true, unless the sum of the last second would then exceed limit.
func (w *WindowLimit) TryAdd(now Time, amount, limit int) bool {
	for len(w.entries) > 0 && now.Sub(w.entries[0].addedAt) > time.Second {
		w.sum, w.entries = w.sum-w.entries[0].amount, w.entries[1:]
	}
	if w.sum+amount > limit {
		return false
	}
	w.sum += amount
	if lastIndex := len(w.entries) - 1; lastIndex >= 0 && w.entries[lastIndex].addedAt == now {
		w.entries[lastIndex].amount += amount
	} else {
		w.entries = append(w.entries, windowEntry{now, amount})
	}
	return true
}
