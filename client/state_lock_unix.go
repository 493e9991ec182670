//go:build unix

package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// tryLock excludes other instances from f. It never waits, and fails only if another instance has the
// lock: a file system without locks must not prevent a write.
func (f AlarmFile) tryLock() (unlock func(), err error) {
	if createStateDirectory(filepath.Dir(string(f))) != nil {
		return func() {}, nil //nolint:nilerr // Save reports the error.
	}
	path := string(f) + ".lock"
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return func() {}, nil //nolint:nilerr // Save reports the error, if it is affected.
	}
	if errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) || isUnlinked(lock) {
		return nil, errors.Join(fmt.Errorf("another instance of the handset is writing %s", f), lock.Close())
	}
	return func() { _, _ = os.Remove(path), lock.Close() }, nil
}

func isUnlinked(file *os.File) bool {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	return openedErr == nil && (currentErr != nil || !os.SameFile(opened, current))
}
