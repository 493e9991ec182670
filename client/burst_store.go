package client

import (
	"strings"
)

// BurstStore keeps a handset's unconfirmed bursts across restarts. Its state has up to 64 MiB.
type BurstStore = AlarmStore

// BurstFile is a BurstStore in the file with this path. It creates the file when a burst is first at risk.
type BurstFile = AlarmFile

// ReceiptStore keeps what a handset has played until the servers have stored that. Its state has a few hundred bytes.
type ReceiptStore = AlarmStore

// ReceiptFile is a ReceiptStore in the file with this path.
type ReceiptFile = AlarmFile

// selectStore returns configured, or else the file with suffix beside alarms if that is a file, or else nil.
func selectStore(configured, alarms AlarmStore, suffix string) AlarmStore {
	if file, isFile := alarms.(AlarmFile); isFile && configured == nil {
		return AlarmFile(strings.TrimSuffix(string(file), ".alarms") + suffix)
	}
	return configured
}

// IsReportingCrash reports whether the servers have yet to store the receipts of an earlier run that was not closed.
func (h *Handset) IsReportingCrash() (isReporting bool) {
	h.runOnLoop(func() { isReporting = h.inline.core.Recordings().IsReportingCrash() })
	return isReporting
}

// HasUnconfirmedBursts reports whether the handset talks, or still uploads a burst of this run or an earlier one.
func (h *Handset) HasUnconfirmedBursts() (hasBursts bool) {
	h.runOnLoop(func() { hasBursts = h.inline.core.Recordings().HasUnconfirmedBursts() })
	return hasBursts
}

// FlushBursts returns after an attempt to write the earlier changes of bursts to Config.BurstStore, and reports whether
// it succeeded.
func (h *Handset) FlushBursts() (isSaved bool) { return h.inline.burstSaver.flush() == nil }
