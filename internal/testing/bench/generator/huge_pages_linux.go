package generator

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// heapBytesPerHandset includes the garbage between two collections.
	heapBytesPerHandset = 256 << 10
	maxHugePageBytes    = 4 << 30
)

// reserveHugePages marks a part of the heap for transparent huge pages and frees it untouched, so
// that the handsets are allocated there. Each frame visits a handset whose memory is cold, and in
// a virtual machine the TLB misses of 4 KiB pages cost a tenth of the CPU (journal/load-generator.md).
func reserveHugePages(handsetCount int) {
	region := make([]byte, min(int64(handsetCount)*heapBytesPerHandset, maxHugePageBytes))
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // Without huge pages the generator is only slower.
	runtime.GC()
}
