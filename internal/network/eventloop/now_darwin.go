package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspendAwareClockID reads mach_continuous_time.
const suspendAwareClockID = unix.CLOCK_MONOTONIC_RAW

func readSuspendAwareClock() time.Duration { return readClock(suspendAwareClockID) }

func callClockGettime(clockID int32, reading *unix.Timespec) error {
	return unix.ClockGettime(clockID, reading)
}
