package hugepage

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Reserve marks the next byteCount bytes of the heap's address range for huge pages. It uses no
// memory: the allocation is never written, and the heap reuses its addresses after a collection.
// It has no effect if byteCount exceeds the host's memory.
func Reserve(byteCount int64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil || byteCount > int64(system.Totalram)*int64(system.Unit) {
		return
	}
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // A refusal costs only time.
	runtime.GC()
}
