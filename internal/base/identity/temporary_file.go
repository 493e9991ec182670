package identity

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"ringtalk/internal/base/filelock"
)

// A file with temporarySuffix is locked by its writer. One without a lock is left over from a crash.
// It is short because the longest file names of an export must stay within NAME_MAX.
const temporarySuffix = ".rt-tmp"

// cleanedDirectories is the set of directories that this process has listed. An export writes too many files for a listing per write.
var cleanedDirectories sync.Map

// createTemporaryFile returns a new file in the directory of path. isLocked is false on a file system without locks.
func createTemporaryFile(path string) (file *os.File, isLocked bool, err error) {
	directory := filepath.Dir(path)
	if _, isCleaned := cleanedDirectories.LoadOrStore(directory, nil); !isCleaned {
		removeAbandonedFiles(directory)
	}
	for {
		if file, err = os.CreateTemp(directory, "."+filepath.Base(path)+"-*"+temporarySuffix); err != nil {
			return nil, false, err
		}
		if lockErr := filelock.TryLock(file); !errors.Is(lockErr, filelock.ErrContended) {
			return file, lockErr == nil, nil
		}
		_ = file.Close() // A concurrent removeAbandonedFiles has locked it first.
	}
}

// removeAbandonedFiles ignores errors, which must not prevent a write.
func removeAbandonedFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !strings.HasSuffix(entry.Name(), temporarySuffix) {
			continue
		}
		if file, err := os.OpenFile(filepath.Join(directory, entry.Name()), os.O_RDWR, 0); err == nil {
			if filelock.TryLock(file) == nil {
				_ = os.Remove(file.Name())
			}
			_ = file.Close()
		}
	}
}
