package mumble

import (
	"net"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the length of the kernel's send queue. It is unknown for a closed socket.
func countUnacknowledgedBytes(socket *net.TCPConn) (count int64, isKnown bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			length, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			count, isKnown = int64(length), err == nil
		})
	}
	return count, isKnown
}
