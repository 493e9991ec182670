package eventloop

// PostAsync is Post for a caller that must not wait, such as another loop. While the queue is full, later calls
// can overtake call.
func (l *Loop) PostAsync(call func()) {
	select {
	case l.posted <- call:
		l.wake()
	default:
		go func() { _ = l.Post(call) }() // It fails only after Stop.
	}
}
