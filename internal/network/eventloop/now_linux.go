package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const suspendAwareClockID = unix.CLOCK_BOOTTIME

var (
	processStart      = time.Now()
	suspendAwareClock = bootClock{
		readRuntimeClocks: func() (monotonic, wall time.Duration) {
			now := time.Now()
			return now.Sub(processStart), time.Duration(now.UnixNano())
		},
		readBootTime: func() time.Duration { return readClock(suspendAwareClockID) },
	}
)

func readSuspendAwareClock() time.Duration { return suspendAwareClock.readTime() }

// callClockGettime avoids unix.ClockGettime, which wakes the runtime's monitor thread; see waiter.
func callClockGettime(clockID int32, reading *unix.Timespec) error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(reading)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
