//go:build !linux

package wsconn

import "golang.org/x/sys/unix"

// writeAvailable returns how much of content a non-blocking socket has accepted, or zero after any error.
func writeAvailable(descriptor uintptr, content []byte) int {
	count, _ := unix.Write(int(descriptor), content)
	return max(count, 0)
}

func readAvailable(descriptor uintptr, buffer []byte) (int, error) {
	return unix.Read(int(descriptor), buffer)
}

func checkDelivery(uintptr) (isDelivered bool, err error) { return true, nil }
