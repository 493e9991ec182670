//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches every 64-byte cache line that holds one of the byteCount bytes at start.
//
//go:noescape
func loadRange(start unsafe.Pointer, byteCount uintptr)
