package archive

import "golang.org/x/sys/unix"

// punchHole frees a range of a file, which then reads as zeros.
func punchHole(descriptor uintptr, offset, size int64) error {
	return unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}
