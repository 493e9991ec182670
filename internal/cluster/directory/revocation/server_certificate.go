package revocation

import "ringtalk/internal/base/identity"

// GetServerMinIssuedAtS returns ServerRevocation.MinIssuedAtS for the named server, or zero if it was never revoked.
func (l *List) GetServerMinIssuedAtS(name string) int64 {
	return l.findRevocation(identity.Identity{Kind: identity.KindServer, Name: name}).GetMinIssuedAtS()
}
