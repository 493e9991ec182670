//go:build unix

package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ringtalk/internal/base/filelock"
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
	if errors.Is(filelock.TryLock(lock), filelock.ErrContended) {
		return nil, errors.Join(fmt.Errorf("another instance of the handset is writing %s", f), lock.Close())
	}
	return func() { _, _ = os.Remove(path), lock.Close() }, nil
}
