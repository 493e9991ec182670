package eventloop

import "golang.org/x/sys/unix"

// readClock reads mach_continuous_time.
func readClock(reading *unix.Timespec) error {
	return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, reading)
}
