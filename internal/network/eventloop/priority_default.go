//go:build !linux

package eventloop

func prioritizeThread() (restore func()) { return nil }
