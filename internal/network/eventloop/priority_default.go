//go:build !linux

package eventloop

func prioritizeThread() {}
