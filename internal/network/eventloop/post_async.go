package eventloop

// TryPost is Post for a caller that must not wait, such as another loop. It returns false if the queue is full.
// Like a datagram, call waits for the end of the CoalesceInterval.
func (l *Loop) TryPost(call func()) bool {
	select {
	case l.posted <- call:
		if !l.isCoalescing.Load() {
			l.wake()
		}
		return true
	default:
		return false
	}
}

// PostAsync is TryPost that does not fail. While the queue is full, later calls can overtake call.
func (l *Loop) PostAsync(call func()) {
	if !l.TryPost(call) {
		go func() { _ = l.Post(call) }() // It fails only after Stop.
	}
}

// CountEvents tells the pacer of count further events that one posted call has handled.
func (l *Loop) CountEvents(count int) { l.pacer.eventCount += count }
