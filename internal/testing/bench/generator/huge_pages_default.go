//go:build !linux

package generator

// reserveHugePages has no effect, because only Linux has transparent huge pages.
func reserveHugePages(int) {}
