package client

import "context"

// loopShare is one Handset's use of a Loop, which can end before the loop does.
type loopShare struct {
	loop *Loop
	// lifetime ends with Close, or when the loop stops.
	lifetime context.Context
	stop     context.CancelFunc
	// isExclusive means that the loop was started for this handset, and stops with it.
	isExclusive bool
}

func newLoopShare(loop *Loop, isExclusive bool) *loopShare {
	lifetime, stop := context.WithCancel(loop.lifetime)
	return &loopShare{loop: loop, lifetime: lifetime, stop: stop, isExclusive: isExclusive}
}

// Call is Loop.Call until Close, and returns ErrClosed afterwards.
func (s *loopShare) Call(operation func() error) error {
	return s.loop.Call(func() error {
		if s.lifetime.Err() != nil {
			return ErrClosed
		}
		return operation()
	})
}

// Close removes handset, which may be nil, from the loop. It returns the socket error that stopped
// the loop earlier, if any.
func (s *loopShare) Close(handset *InlineHandset) error {
	err := s.loop.Call(func() error {
		if handset != nil {
			handset.leaveLoop()
			if s.loop.feed != nil {
				s.loop.feed.RemoveHandset(handset.core)
			}
		}
		s.stop()
		return nil
	})
	if err != nil || s.isExclusive {
		return s.loop.Close()
	}
	return nil
}
