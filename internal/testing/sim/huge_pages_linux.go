package sim

import (
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ReserveHugePages asks the kernel to back the heap, up to GOMEMLIMIT, with huge pages. It has no
// effect without that limit. A large simulation touches its heap at random, so TLB misses dominate it.
func ReserveHugePages() {
	limit := debug.SetMemoryLimit(-1)
	var system unix.Sysinfo_t
	if limit == math.MaxInt64 || unix.Sysinfo(&system) != nil || limit > int64(system.Totalram)*int64(system.Unit) {
		return
	}
	// The advice outlasts the untouched slice, whose addresses the runtime reuses. A refusal costs only time.
	_ = unix.Madvise(make([]byte, limit), unix.MADV_HUGEPAGE)
	runtime.GC()
}
