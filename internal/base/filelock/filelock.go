// Package filelock takes advisory locks, which end with their process.
package filelock

import "errors"

// ErrContended means that another holder has the lock of a file, or has removed the file.
var ErrContended = errors.New("the file is locked or was removed")
