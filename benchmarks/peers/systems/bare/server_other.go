//go:build !linux

package bare

import "errors"

// RunServer fails on this platform.
func RunServer() error { return errors.New("sendmmsg requires Linux") }
