package revocation

import (
	"cmp"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// callPolicyEntryName is like retentionEntryName for the directory.CallPolicy.
const callPolicyEntryName = ";calls"

var callPolicyEntryID = wire.HandsetID(callPolicyEntryName)

// GetCallPolicy returns the overlay's setting. It needs no majority.
func (l *List) GetCallPolicy() directory.CallPolicy {
	return cmp.Or(directory.CallPolicy(l.entries[callPolicyEntryID].GetCallPolicy()), directory.CallsWithDispatchers)
}

// FetchCallPolicy reads the overlay's setting from range 0.
func (l *List) FetchCallPolicy(done func(directory.CallPolicy, error)) {
	l.fetchRevocation(state.RevocationRange, callPolicyEntryName, func(err error) { done(l.GetCallPolicy(), err) })
}

// GetCallPolicyVersion is like GetRetentionVersion.
func (l *List) GetCallPolicyVersion() uint64 { return l.entries[callPolicyEntryID].GetVersion() }

// StoreCallPolicy is like StoreDefaultRetention. It must follow FetchCallPolicy.
func (l *List) StoreCallPolicy(policy directory.CallPolicy, store SettingStore, done func(error)) {
	version := max(l.GetCallPolicyVersion()+1, uint64(l.Env.WallClock().UnixMicro()))
	l.storeSetting([]*wire.Revocation{{Handset: callPolicyEntryName, Version: version, CallPolicy: string(policy)}}, store, done)
}
