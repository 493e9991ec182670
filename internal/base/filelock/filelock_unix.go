//go:build unix

package filelock

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// TryLock locks file until it is closed, and never waits. An error other than ErrContended means that the file system has no locks.
func TryLock(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) || isUnlinked(file) {
		return ErrContended
	}
	return err
}

func isUnlinked(file *os.File) bool {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	return openedErr == nil && (currentErr != nil || !os.SameFile(opened, current))
}
