package client

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// stateSaver writes the latest state to a store without blocking the loop.
type stateSaver struct {
	store AlarmStore
	// content names the state in errors.
	content     string
	reportError func(error)
	// pending is the state that no call of flush has taken yet, or nil.
	pending    atomic.Pointer[[]byte]
	writeMutex sync.Mutex
}

func (s *stateSaver) scheduleSave(state []byte) {
	if s.pending.Swap(&state) == nil {
		go s.flush()
	}
}

// flush returns once every state that was scheduled before the call has been written.
func (s *stateSaver) flush() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if state := s.pending.Swap(nil); state != nil {
		if err := s.store.Save(*state); err != nil {
			s.reportError(fmt.Errorf("save the %s: %w", s.content, err))
		}
	}
}

// newStateSaver returns a saver that reports errors as events of type failure. post runs a function on the
// handset's goroutine.
func newStateSaver(
	store AlarmStore, content string, failure EventType, config Config, post func(func()) error,
) *stateSaver {
	return &stateSaver{store: store, content: content, reportError: func(err error) {
		config.Logger.Error("a store of the handset failed", "error", err)
		// The post fails only after Close. The loop itself may be the caller, and must not wait for it.
		go func() { _ = post(func() { config.OnEvent(Event{Type: failure, Err: err}) }) }()
	}}
}

// load returns the state of the previous run.
func (s *stateSaver) load() []byte {
	saved, err := s.store.Load()
	if err != nil {
		s.reportError(fmt.Errorf("load the %s: %w", s.content, err))
	}
	return saved
}
