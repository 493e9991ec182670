//go:build !linux

package archive

import "errors"

func punchHole(uintptr, int64, int64) error { return errors.ErrUnsupported }
