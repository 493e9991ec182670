package recordingclient

import "slices"

// HasUnsentReports reports whether a receipt or an answer about a burst is still to be made, or to be stored.
func (c *Client) HasUnsentReports() bool {
	for _, g := range c.groups {
		if slices.ContainsFunc(g.receipts, func(queued queuedReceipt) bool { return queued.Token != 0 }) ||
			slices.ContainsFunc(g.tokenRanges, func(open *tokenRange) bool { return open.lastArrival != 0 && open.receipt == nil }) {
			return true
		}
	}
	return false
}
