package revocation

import "strings"

// ServerRevocation is the latest revocation of one server's certificates.
type ServerRevocation struct {
	// Version is comparable with GetServerRevocationVersion.
	Version uint64
	// MinIssuedAtS is the earliest valid issue date, in Unix seconds.
	MinIssuedAtS int64
}

// ListServerRevocations returns this server's copy of the servers' revocations, by name.
func (l *List) ListServerRevocations() map[string]ServerRevocation {
	revocations := map[string]ServerRevocation{}
	for _, entry := range l.entries {
		if name, isServer := strings.CutPrefix(entry.Handset, serverEntryPrefix); isServer {
			revocations[name] = ServerRevocation{Version: entry.Version, MinIssuedAtS: entry.MinIssuedAtS}
		}
	}
	return revocations
}
