package server

import "golang.org/x/sys/unix"

// hugePageHeapBytes covers the heap of a server with about 8,000 sessions.
const hugePageHeapBytes = 48 << 20

// reserveHugePages marks the next part of the heap's address range for transparent huge pages, which
// save address translations after each wake-up. The allocation is never written, so it uses no
// memory, and the heap reuses its addresses after the next collection.
func reserveHugePages() {
	_ = unix.Madvise(make([]byte, hugePageHeapBytes), unix.MADV_HUGEPAGE) // A kernel without them refuses.
}
