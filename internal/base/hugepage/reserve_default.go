//go:build !linux

package hugepage

// Reserve has no effect, because only Linux has transparent huge pages.
func Reserve(int64) {}
