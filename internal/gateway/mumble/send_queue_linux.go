package mumble

import (
	"net"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the length of the kernel's send queue, or zero for a closed socket.
func countUnacknowledgedBytes(socket *net.TCPConn) int64 {
	var count int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return int64(count)
}
