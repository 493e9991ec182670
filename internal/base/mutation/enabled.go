//go:build mutation

package mutation

var removed Mechanism

// Remove removes mechanism from the whole process and restores any other. The empty Mechanism
// restores all. It must not be called while protocol code runs.
func Remove(mechanism Mechanism) { removed = mechanism }

// IsRemoved reports whether mechanism is removed.
func IsRemoved(mechanism Mechanism) bool { return removed == mechanism }
