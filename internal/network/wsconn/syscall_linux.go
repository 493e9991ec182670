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

// readAvailable is unix.Read for a non-blocking socket, and wakes no monitor thread either.
func readAvailable(descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM,
		descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// checkDelivery reports whether the peer has acknowledged all data. It fails unless the connection is established.
func checkDelivery(descriptor uintptr) (isDelivered bool, err error) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false, err
	}
	if info.State != unix.BPF_TCP_ESTABLISHED {
		return false, unix.ECONNRESET
	}
	return info.Unacked == 0 && info.Notsent_bytes == 0, nil
}
