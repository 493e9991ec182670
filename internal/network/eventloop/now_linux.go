package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const suspendAwareClockID = unix.CLOCK_BOOTTIME

// callClockGettime avoids unix.ClockGettime, which wakes the runtime's monitor thread; see waiter.
func callClockGettime(clockID int32, reading *unix.Timespec) error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(reading)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
