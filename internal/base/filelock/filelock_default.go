//go:build !unix

package filelock

import (
	"errors"
	"os"
)

// TryLock takes no lock on a system without flock.
func TryLock(*os.File) error { return errors.ErrUnsupported }
