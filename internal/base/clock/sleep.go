package clock

import (
	"context"
	"time"
)

// Sleep waits for duration in real time, and reports whether ctx is still active. It is not for protocol code.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
