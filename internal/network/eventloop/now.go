package eventloop

import (
	"fmt"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
)

// Now reads a monotonic clock that, unlike the one of package time, continues while the computer is
// suspended. All processes of one computer read the same clock. It is safe for concurrent use.
func Now() clock.Time {
	var reading unix.Timespec
	if err := readClock(&reading); err != nil {
		panic(fmt.Errorf("eventloop: read clock: %w", err))
	}
	return clock.Time(reading.Nano())
}
