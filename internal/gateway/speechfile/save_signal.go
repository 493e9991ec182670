package speechfile

import (
	"context"
	"time"
)

// SaveSignal requests a save before the next periodic one, so that a crash neither loses nor repeats a whole burst.
type SaveSignal chan struct{}

// NewSaveSignal returns a signal with room for one request.
func NewSaveSignal() SaveSignal { return make(SaveSignal, 1) }

// RequestSave never blocks.
func (s SaveSignal) RequestSave() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// ServeRequests calls save for the requests of the next duration. It returns false once ctx has ended.
func (s SaveSignal) ServeRequests(ctx context.Context, duration time.Duration, save func()) bool {
	for deadline := time.After(duration); ; save() {
		select {
		case <-s:
		case <-deadline:
			return true
		case <-ctx.Done():
			return false
		}
	}
}
