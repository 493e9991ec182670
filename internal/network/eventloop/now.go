package eventloop

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
)

// Now reads a monotonic clock that, unlike the one of package time, continues while the computer is
// suspended. All processes of one computer read the same clock. It is safe for concurrent use.
func Now() clock.Time { return clock.Time(readSuspendAwareClock()) }

func readClock(clockID int32) time.Duration {
	var reading unix.Timespec
	if err := callClockGettime(clockID, &reading); err != nil {
		panic(fmt.Errorf("eventloop: read clock %d: %w", clockID, err))
	}
	return time.Duration(reading.Nano())
}
