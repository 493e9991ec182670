package eventloop

import "golang.org/x/sys/unix"

// On macOS this clock is mach_continuous_time.
const suspendAwareClockID = unix.CLOCK_MONOTONIC_RAW
