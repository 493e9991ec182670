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

// RunUntilDone returns the result of run, or the error of ctx if that ends first. run then continues in the background.
func RunUntilDone[Value any](ctx context.Context, run func() (Value, error)) (Value, error) {
	var value, zero Value
	finished := make(chan error, 1)
	go func() {
		var err error
		value, err = run()
		finished <- err
	}()
	select {
	case err := <-finished:
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
