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

// newBurstSaver is like newAlarmSaver for the bursts. Without a store, the saver must not be given a state.
func newBurstSaver(config Config, alarms AlarmStore, post func(func()) error) (saver *stateSaver, saved []byte) {
	saver = newStateSaver(selectBurstStore(config, alarms), "bursts", EventBurstStoreFailed, config, post)
	if saver.store == nil {
		return saver, nil
	}
	return saver, saver.load()
}
