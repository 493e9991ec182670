//go:build !linux

package affinity

import "errors"

// ListCores returns no core, since this system pins no thread.
func ListCores() ([]int, error) { return nil, nil }

// PinThread returns an error.
func PinThread(...int) error { return errors.New("pinning a thread to cores requires Linux") }
