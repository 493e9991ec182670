package client

import (
	"strings"
)

// BurstStore keeps a handset's unconfirmed bursts across restarts. Its state has up to 64 MiB.
type BurstStore = AlarmStore

// BurstFile is a BurstStore in the file with this path. It creates the file when a burst is first at risk.
type BurstFile = AlarmFile

// selectBurstStore returns the store that Config.BurstStore documents, or nil.
func selectBurstStore(config Config, alarms AlarmStore) BurstStore {
	if file, isFile := alarms.(AlarmFile); isFile && config.BurstStore == nil {
		return BurstFile(strings.TrimSuffix(string(file), ".alarms") + ".bursts")
	}
	return config.BurstStore
}

// HasUnconfirmedBursts reports whether the handset talks, or still uploads a burst of this run or an earlier one.
func (h *Handset) HasUnconfirmedBursts() (hasBursts bool) {
	h.runOnLoop(func() { hasBursts = h.inline.core.Recordings().HasUnconfirmedBursts() })
	return hasBursts
}
