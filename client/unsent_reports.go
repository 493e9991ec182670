package client

// HasUnsentReports reports whether the servers have yet to store what the user has heard of a burst, or its answer to an
// order. After Close, only the handset's next run sends those.
func (h *Handset) HasUnsentReports() (hasReports bool) {
	h.runOnLoop(func() { hasReports = h.inline.core.Recordings().HasUnsentReports() })
	return hasReports
}
