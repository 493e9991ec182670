package revocation

import (
	"cmp"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Entries is the revocation list of a backup.
type Entries map[wire.ID]*wire.Revocation

// RevokesServer reports whether e refuses a certificate of the named server that was issued at issuedAt.
func (e Entries) RevokesServer(name string, issuedAt time.Time) bool {
	return issuedAt.Unix() < e[wire.HandsetID(serverEntryPrefix+name)].GetMinIssuedAtS()
}

// RevokesFirstOperator is like RevokesServer. A restore spares a certificate that is later than the entry.
func (e Entries) RevokesFirstOperator(issuedAt time.Time) bool {
	entry := e[wire.HandsetID(directory.FirstOperatorName)]
	return issuedAt.Unix() < entry.GetMinIssuedAtS() && entry.GetVersion() >= uint64(issuedAt.Truncate(time.Second).UnixMicro())
}

// GetSettings returns the overlay's retention and call policy.
func (e Entries) GetSettings() (directory.Retention, directory.CallPolicy) {
	return directory.NewRetention(directory.RetentionDefault.Resolve(directory.ResolveDefault(e[retentionEntryID].GetDefaultRetention()))),
		cmp.Or(directory.CallPolicy(e[callPolicyEntryID].GetCallPolicy()), directory.CallsWithDispatchers)
}
