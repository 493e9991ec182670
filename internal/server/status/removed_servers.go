package status

import (
	"time"

	"ringtalk/internal/cluster/overlay"
)

func (s *Service) listRemovedServers() map[string]time.Time {
	removed := map[string]time.Time{}
	for name, revocation := range s.Directory.ListServerRevocations() {
		member, err := s.Methods.FindServer(name)
		if err != nil || member.LossNumber != 0 || s.HasRevokedCertificate(member) {
			removed[name] = time.Unix(revocation.MinIssuedAtS, 0).UTC()
		}
	}
	return removed
}

// HasRevokedCertificate reports whether member has announced its record with a certificate that is revoked now.
// It is false for a server of protocol version 3 that has not left, whose record has no date.
func (s *Service) HasRevokedCertificate(member overlay.Member) bool {
	return (member.CertificateIssuedAtS != 0 || member.State == overlay.StateLeft) &&
		member.CertificateIssuedAtS < s.Directory.GetServerMinIssuedAtS(member.Name)
}
