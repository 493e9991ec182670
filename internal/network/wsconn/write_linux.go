package wsconn

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeAvailable returns how much of content a non-blocking socket has accepted, or zero after any
// error. An ordinary system call would wake the runtime's monitor thread (journal/wake-up-cost.md).
func writeAvailable(descriptor uintptr, content []byte) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_SENDTO,
		descriptor, uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(count), 0)
}
