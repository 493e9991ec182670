//go:build !mutation

package mutation

// IsRemoved reports whether the mechanism is removed, which it never is in this build.
func IsRemoved(Mechanism) bool { return false }
