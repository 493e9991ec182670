package status

import (
	"time"

	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/overlay"
)

func (s *Service) listRemovedServers() map[string]time.Time {
	removed := map[string]time.Time{}
	for name, revocation := range s.Directory.ListServerRevocations() {
		member, err := s.Methods.FindServer(name)
		if err != nil || member.State == overlay.StateLeft && !isDrainedReplacement(member, revocation) {
			removed[name] = time.Unix(revocation.MinIssuedAtS, 0).UTC()
		}
	}
	return removed
}

// isDrainedReplacement reports whether member, which has left, did so with a certificate from after revocation.
func isDrainedReplacement(member overlay.Member, revocation revocation.ServerRevocation) bool {
	if member.LossNumber != 0 {
		return false
	}
	if member.CertificateIssuedAtS != 0 {
		return member.CertificateIssuedAtS >= revocation.MinIssuedAtS
	}
	// A record's version is at least the start of its process in Unix milliseconds.
	return member.Version > revocation.Version/1000
}
