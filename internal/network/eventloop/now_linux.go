package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const suspendAwareClockID = unix.CLOCK_BOOTTIME

// readClock avoids unix.ClockGettime, which wakes the runtime's monitor thread; see waiter.
func readClock(reading *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, suspendAwareClockID, uintptr(unsafe.Pointer(reading)), 0); errno != 0 {
		return errno
	}
	return nil
}
